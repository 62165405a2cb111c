//! The backup file: a magic, a format version, and checksummed frames.
//!
//! A frame is the payload's length (`u32`) and XXH3 checksum (`u64`), both little-endian, and the payload: an
//! LZ4-compressed, postcard-encoded value. The first frame is a `Header`, and all others are `Entry` values.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use livejoin_data::{ChangeReader, StreamId};
use livejoin_progress::{TimelineHistory, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: [u8; 4] = *b"LJBK";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub version: Version,
    pub timelines: TimelineHistory,
    pub application: Bytes,
}

/// Puts of one stream. A key may recur in another chunk, with the same row.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub stream: StreamId,
    pub rows: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Chunk(Chunk),
    End { chunk_count: u64 },
}

/// Writes to a temporary file with mode 0600, so the path never holds an incomplete backup.
pub(crate) struct BackupWriter {
    file: BufWriter<NamedTempFile>,
    path: PathBuf,
    chunk_count: u64,
}

impl BackupWriter {
    pub fn create_file(path: &Path) -> anyhow::Result<Self> {
        ensure!(!path.try_exists()?, "the file exists");
        let path = std::path::absolute(path)?;
        let mut file = BufWriter::new(NamedTempFile::new_in(path.parent().context("the path has no file name")?)?);
        file.write_all(&[MAGIC, FORMAT_VERSION.to_le_bytes()].concat())?;
        Ok(Self { file, path, chunk_count: 0 })
    }

    /// Must precede the first chunk.
    pub fn write_header(&mut self, header: &Header) -> anyhow::Result<()> {
        self.write_frame(header)
    }

    pub fn write_chunk(&mut self, chunk: Chunk) -> anyhow::Result<()> {
        self.chunk_count += 1;
        self.write_frame(&Entry::Chunk(chunk))
    }

    /// Makes the file durable under its final name, and returns its size in bytes.
    pub fn finish_file(mut self) -> anyhow::Result<u64> {
        self.write_frame(&Entry::End { chunk_count: self.chunk_count })?;
        let file = self.file.into_inner().map_err(|error| error.into_error())?;
        file.as_file().sync_all()?;
        let file = file.persist_noclobber(&self.path)?;
        File::open(self.path.parent().expect("the file was created in a directory"))?.sync_all()?;
        Ok(file.metadata()?.len())
    }

    fn write_frame(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        let payload = lz4_flex::block::compress_prepend_size(&postcard::to_vec(value)?);
        self.file.write_all(&u32::try_from(payload.len())?.to_le_bytes())?;
        self.file.write_all(&xxh3_64(&payload).to_le_bytes())?;
        Ok(self.file.write_all(&payload)?)
    }
}

pub(crate) struct BackupReader {
    file: BufReader<File>,
    offset: u64,
    chunk_count: u64,
}

impl BackupReader {
    pub fn open_file(path: &Path) -> anyhow::Result<(Self, Header)> {
        let mut reader = Self { file: BufReader::new(File::open(path)?), offset: 0, chunk_count: 0 };
        ensure!(reader.read_array()? == MAGIC, "the file is not a livejoin backup");
        let version = u32::from_le_bytes(reader.read_array()?);
        ensure!(version == FORMAT_VERSION, "the file has format version {version}, expected {FORMAT_VERSION}");
        let header = reader.read_frame()?;
        Ok((reader, header))
    }

    /// Returns two independent readers. A pipe can be read only once, so it is copied to a temporary file without a name.
    pub fn open_twice(path: &Path) -> anyhow::Result<([Self; 2], Header)> {
        let mut file = File::open(path)?;
        if !file.metadata()?.is_file() {
            let describe_copy = || format!("cannot copy it to {} (TMPDIR)", std::env::temp_dir().display());
            let mut copy = tempfile::tempfile().with_context(describe_copy)?;
            std::io::copy(&mut file, &mut copy).with_context(describe_copy)?;
            return Self::open_twice(Path::new(&format!("/proc/self/fd/{}", copy.as_raw_fd())));
        }
        let (reader, header) = Self::open_file(path)?;
        Ok(([reader, Self::open_file(path)?.0], header))
    }

    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Returns `None` at the end of a complete backup.
    pub fn read_chunk(&mut self) -> anyhow::Result<Option<Chunk>> {
        match self.read_frame()? {
            Entry::Chunk(chunk) => {
                ChangeReader::new(&chunk.rows).validate()?;
                self.chunk_count += 1;
                Ok(Some(chunk))
            }
            Entry::End { chunk_count } => {
                ensure!(
                    chunk_count == self.chunk_count,
                    "the file has {} chunks, expected {chunk_count}",
                    self.chunk_count
                );
                Ok(None)
            }
        }
    }

    fn read_frame<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        let offset = self.offset;
        let (length, checksum) = (u32::from_le_bytes(self.read_array()?), u64::from_le_bytes(self.read_array()?));
        let payload = self.read_bytes(length.into())?;
        ensure!(xxh3_64(&payload) == checksum, "the frame at offset {offset} is corrupt");
        Ok(postcard::from_bytes_exact(&lz4_flex::block::decompress_size_prepended(&payload)?)?)
    }

    fn read_array<const N: usize>(&mut self) -> anyhow::Result<[u8; N]> {
        Ok(self.read_bytes(N as u64)?.try_into().expect("the length is checked"))
    }

    /// Allocates only what the file holds, since `length` may be corrupt.
    fn read_bytes(&mut self, length: u64) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.offset += self.file.by_ref().take(length).read_to_end(&mut bytes)? as u64;
        ensure!(bytes.len() as u64 == length, "the file is truncated at offset {}", self.offset);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{Change, PartitionId, TableId, append_change};

    use super::*;

    fn read_backup(path: &Path) -> anyhow::Result<(Header, Vec<Chunk>)> {
        let (mut reader, header) = BackupReader::open_file(path)?;
        Ok((header, std::iter::from_fn(|| reader.read_chunk().transpose()).collect::<anyhow::Result<_>>()?))
    }

    #[test]
    fn refuse_every_truncation_and_every_corrupt_byte() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let header = Header { version: Version::new(1, 9), timelines: Default::default(), application: "app".into() };
        let mut rows = Vec::new();
        append_change(&mut rows, Change { position: 1, key: b"key", row: Some(b"row") });
        let create_chunk =
            || Chunk { stream: StreamId { table: TableId(1), partition: PartitionId(2) }, rows: rows.clone().into() };
        let mut writer = BackupWriter::create_file(&path).unwrap();
        writer.write_header(&header).unwrap();
        writer.write_chunk(create_chunk()).unwrap();
        assert!(!path.exists());
        writer.finish_file().unwrap();
        assert_eq!(read_backup(&path).unwrap(), (header, vec![create_chunk()]));
        assert!(BackupWriter::create_file(&path).is_err());

        let bytes = std::fs::read(&path).unwrap();
        for offset in 0..bytes.len() {
            let mut corrupt_bytes = bytes.clone();
            corrupt_bytes[offset] ^= 0x10;
            for contents in [&bytes[..offset], &corrupt_bytes] {
                std::fs::write(&path, contents).unwrap();
                assert!(read_backup(&path).is_err(), "offset {offset}");
            }
        }
    }
}
