//! The manifest's records and their encoding.
//!
//! The file is a magic number, the format version and the log's identity, followed by frames. A frame is its length and
//! its checksum, both as little-endian u64, and records in postcard's format. Each checksum is seeded with the previous
//! one, so no frame is valid without all those before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::InputId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::BaseVersion;
use crate::catalog::Base;
use crate::file::{BlockPointer, READABLE_FORMAT_VERSIONS, RunFile};
use crate::layer::{IndexRun, Layer, RunKind};
use crate::layout::RowFormat;
use crate::run::Run;

const MAGIC: &[u8; 4] = b"LJSM";

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Put(InputId, InputRecord),
    Remove(InputId),
    /// An input whose only base has no rows.
    PutEmpty(InputId, BaseVersion),
    /// Follows a `Put`, with the `BaseRecord::retention_s` of its bases.
    Retentions(InputId, Vec<Option<u32>>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InputRecord {
    pub(super) format: RowFormat,
    /// Those of all bases, each once.
    pub(super) layers: Vec<LayerRecord>,
    /// Oldest first. The last is current.
    pub(super) bases: Vec<BaseRecord>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct BaseRecord {
    pub version: BaseVersion,
    pub layer_indexes: Vec<usize>,
    /// For how long an old base was still due when it was recorded.
    #[serde(skip)]
    pub retention_s: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LayerRecord {
    runs: Vec<IndexRunRecord>,
    replaced_id_run: Option<RunRecord>,
    row_id_run: Option<RunRecord>,
}

#[derive(Serialize, Deserialize)]
struct IndexRunRecord {
    fingerprint: u64,
    kind: RunKind,
    run: RunRecord,
}

#[derive(Serialize, Deserialize)]
struct RunRecord {
    file_number: u64,
    root: BlockPointer,
    height: u8,
    entry_count: u64,
}

impl RunRecord {
    fn new(run: &Run) -> Self {
        Self { file_number: run.file.number, root: run.root, height: run.height, entry_count: run.entry_count }
    }

    /// Returns `None` if the file is missing or ends before the root, which is the run's last block.
    fn restore_run(&self, files: &BTreeMap<u64, Arc<RunFile>>) -> Option<Run> {
        let end = self.root.offset.checked_add(self.root.length.into())?;
        let file = files.get(&self.file_number).filter(|file| end <= file.get_length())?.clone();
        Some(Run { file, root: self.root, height: self.height, entry_count: self.entry_count })
    }
}

impl LayerRecord {
    fn new(layer: &Layer) -> Self {
        let describe_run = |IndexRun { fingerprint, kind, run }: &IndexRun| IndexRunRecord {
            fingerprint: *fingerprint,
            kind: *kind,
            run: RunRecord::new(run),
        };
        let runs = layer.lock_runs().iter().map(describe_run).collect();
        Self {
            runs,
            replaced_id_run: layer.replaced_id_run.as_ref().map(RunRecord::new),
            row_id_run: layer.row_id_run.as_ref().map(RunRecord::new),
        }
    }

    /// Omits the runs that `files` lack. Returns `None` if the others are not enough to build them again.
    pub fn restore_layer(&self, files: &BTreeMap<u64, Arc<RunFile>>) -> Option<Layer> {
        let restore_run = |IndexRunRecord { fingerprint, kind, run }: &IndexRunRecord| {
            Some(IndexRun { fingerprint: *fingerprint, kind: *kind, run: run.restore_run(files)? })
        };
        let replaced_id_run = match &self.replaced_id_run {
            Some(run) => Some(run.restore_run(files)?),
            None => None,
        };
        let row_id_run = self.row_id_run.as_ref().and_then(|run| run.restore_run(files));
        Layer::new(self.runs.iter().filter_map(restore_run).collect(), replaced_id_run, row_id_run)
    }
}

impl InputRecord {
    /// Each of `bases` has its `BaseRecord::retention_s`.
    pub fn new<'a>(format: &RowFormat, bases: impl Iterator<Item = (&'a Base, Option<u32>)>) -> Self {
        let mut layers: Vec<&Arc<Layer>> = Vec::new();
        let mut find_index = |layer: &'a Arc<Layer>| {
            layers.iter().position(|known| Arc::ptr_eq(known, layer)).unwrap_or_else(|| {
                layers.push(layer);
                layers.len() - 1
            })
        };
        let describe_base = |(base, retention_s): (&'a Base, _)| BaseRecord {
            retention_s,
            version: base.version,
            layer_indexes: base.layers.iter().map(&mut find_index).collect(),
        };
        let bases = bases.map(describe_base).collect();
        let layers = layers.into_iter().map(|layer| LayerRecord::new(layer)).collect();
        Self { format: format.clone(), layers, bases }
    }
}

/// Encoded records.
#[derive(Default)]
pub(crate) struct RecordBuffer(pub(super) Vec<u8>);

impl RecordBuffer {
    pub fn push_record(&mut self, record: &Record) {
        self.0.extend(postcard::to_vec(record).expect("a record is serializable"));
        if let Record::Put(input, InputRecord { bases, .. }) = record
            && bases.len() > 1
        {
            self.push_record(&Record::Retentions(*input, bases.iter().map(|base| base.retention_s).collect()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The end of the valid frames.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ManifestEnd {
    pub(super) offset: u64,
    checksum: u64,
}

impl ManifestEnd {
    pub(super) fn from_header(header: &[u8]) -> Self {
        Self { offset: header.len() as u64, checksum: xxh3_64(header) }
    }

    /// Returns the frame that follows, and moves past it.
    pub(super) fn encode_frame(&mut self, records: &RecordBuffer) -> Vec<u8> {
        self.checksum = xxh3_64_with_seed(&records.0, self.checksum);
        let frame = [&(records.0.len() as u64).to_le_bytes()[..], &self.checksum.to_le_bytes(), &records.0].concat();
        self.offset += frame.len() as u64;
        frame
    }

    /// Returns the records of the frame that follows in `file`, if it is valid, and moves past it.
    fn decode_frame<'a>(&mut self, file: &'a [u8]) -> Option<&'a [u8]> {
        let (length, remainder) = file[self.offset as usize..].split_first_chunk()?;
        let (checksum, remainder) = remainder.split_first_chunk()?;
        let records = remainder.get(..u64::from_le_bytes(*length) as usize)?;
        if xxh3_64_with_seed(records, self.checksum) != u64::from_le_bytes(*checksum) {
            return None;
        }
        self.checksum = u64::from_le_bytes(*checksum);
        self.offset += (length.len() + checksum.len() + records.len()) as u64;
        Some(records)
    }
}

pub(super) fn encode_header(format_version: u32, identity: [u8; 16]) -> Vec<u8> {
    [&MAGIC[..], &format_version.to_le_bytes(), &identity].concat()
}

/// The result of all records of a manifest.
#[derive(Default)]
pub(super) struct ManifestContent {
    pub inputs: BTreeMap<InputId, InputRecord>,
    pub empty_inputs: BTreeMap<InputId, BaseVersion>,
    /// `None` if the header is not the expected one, or a verified record is malformed.
    pub end: Option<ManifestEnd>,
}

impl ManifestContent {
    /// Applies the frames of `file` up to the first invalid one.
    pub fn decode(file: &[u8], identity: [u8; 16]) -> Self {
        let mut content = Self::default();
        let headers = READABLE_FORMAT_VERSIONS.map(|format_version| encode_header(format_version, identity));
        let Some(header) = headers.into_iter().find(|header| file.starts_with(header)) else { return content };
        let mut end = ManifestEnd::from_header(&header);
        while let Some(mut records) = end.decode_frame(file) {
            while !records.is_empty() {
                let Ok((record, remainder)) = postcard::take_from_bytes(records) else { return Self::default() };
                content.apply_record(record);
                records = remainder;
            }
        }
        content.end = Some(end);
        content
    }

    pub fn encode(self) -> RecordBuffer {
        let mut records = RecordBuffer::default();
        self.inputs.into_iter().for_each(|(input, record)| records.push_record(&Record::Put(input, record)));
        self.empty_inputs.into_iter().for_each(|(input, it)| records.push_record(&Record::PutEmpty(input, it)));
        records
    }

    fn apply_record(&mut self, record: Record) {
        if let Record::Put(input, _) | Record::PutEmpty(input, _) | Record::Remove(input) = record {
            self.inputs.remove(&input);
            self.empty_inputs.remove(&input);
        }
        match record {
            Record::Put(input, record) => _ = self.inputs.insert(input, record),
            Record::PutEmpty(input, version) => _ = self.empty_inputs.insert(input, version),
            Record::Remove(_) => {}
            Record::Retentions(input, retentions_s) => {
                let bases = self.inputs.get_mut(&input).into_iter().flat_map(|record| &mut record.bases);
                bases.zip(retentions_s).for_each(|(base, retention_s)| base.retention_s = retention_s);
            }
        }
    }
}
