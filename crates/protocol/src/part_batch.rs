//! The form in which a writer sends parts, and in which log servers journal them.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use livejoin_data::StreamId;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::frame::PAYLOAD_BYTES_MAX;
use crate::record::Part;

/// One byte of an LZ4 block decodes to at most this many.
const COMPRESSION_RATIO_MAX: usize = 255;

/// Parts of one record in one buffer, so that copying or decoding them takes no allocation per part.
#[derive(Clone, Debug)]
pub struct PartBatch {
    record_index: u64,
    /// Invariant: the sizes add up to the length of `changes`.
    spans: Arc<[PartSpan]>,
    changes: Bytes,
    /// Present if `changes` are encoded as an LZ4 block. Clones share it, so a batch is compressed at most once, by
    /// the first thread that encodes it. A decoded batch keeps the block that it came from.
    compressed_changes: Option<Arc<OnceLock<Bytes>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSpan {
    pub stream: StreamId,
    pub byte_count: usize,
}

#[derive(Serialize, Deserialize)]
struct EncodedBatch<Spans> {
    record_index: u64,
    spans: Spans,
    is_compressed: bool,
    bytes: Bytes,
}

fn sum_spans(spans: &[PartSpan]) -> usize {
    spans.iter().fold(0, |sum, span| sum.saturating_add(span.byte_count))
}

impl PartBatch {
    /// `changes` is the concatenation of the parts that `spans` describe.
    pub fn new(record_index: u64, spans: &[PartSpan], changes: Bytes) -> Self {
        assert_eq!(sum_spans(spans), changes.len(), "the spans must cover the changes");
        Self { record_index, spans: spans.into(), changes, compressed_changes: None }
    }

    /// Copies `parts`, which must belong to record `record_index`.
    pub fn from_parts<'a>(record_index: u64, parts: impl IntoIterator<Item = &'a Part>) -> Self {
        let (mut spans, mut changes) = (Vec::new(), Vec::new());
        for part in parts {
            assert_eq!(part.record_index, record_index, "the part of stream {} is of another record", part.stream);
            spans.push(PartSpan { stream: part.stream, byte_count: part.changes.len() });
            changes.extend_from_slice(&part.changes);
        }
        Self::new(record_index, &spans, changes.into())
    }

    /// Compresses the encoding of this batch, and of the clones that are made from now on.
    pub fn enable_compression(&mut self) {
        self.compressed_changes.get_or_insert_default();
    }

    pub fn get_record_index(&self) -> u64 {
        self.record_index
    }

    /// Returns the uncompressed size. It includes the spans, so that many small parts also fill a buffer.
    pub fn get_byte_count(&self) -> usize {
        self.changes.len() + size_of_val(&self.spans[..])
    }

    /// Lists the parts, whose changes share the batch's buffer.
    pub fn iterate_parts(&self) -> impl Iterator<Item = Part> {
        let mut remainder = self.changes.clone();
        self.spans.iter().map(move |span| Part {
            record_index: self.record_index,
            stream: span.stream,
            changes: remainder.split_to(span.byte_count),
        })
    }
}

impl PartialEq for PartBatch {
    fn eq(&self, other: &Self) -> bool {
        self.record_index == other.record_index && self.spans == other.spans && self.changes == other.changes
    }
}

impl Serialize for PartBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let compress_changes = || lz4_flex::block::compress(&self.changes).into();
        let block = self.compressed_changes.as_ref().map(|block| block.get_or_init(compress_changes));
        let block = block.filter(|block| block.len() < self.changes.len());
        let encoded = EncodedBatch {
            record_index: self.record_index,
            spans: &self.spans[..],
            is_compressed: block.is_some(),
            bytes: block.unwrap_or(&self.changes).clone(),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PartBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedBatch::<Vec<PartSpan>> { record_index, spans, is_compressed, bytes } =
            EncodedBatch::deserialize(deserializer)?;
        let byte_count = sum_spans(&spans);
        let create_error = || D::Error::custom(format!("the changes of a batch do not have {byte_count} bytes"));
        let compressed_changes = is_compressed.then(|| Arc::new(OnceLock::from(bytes.clone())));
        let changes = if !is_compressed {
            bytes
        } else if byte_count <= PAYLOAD_BYTES_MAX.min(bytes.len().saturating_mul(COMPRESSION_RATIO_MAX)) {
            lz4_flex::block::decompress(&bytes, byte_count).map_err(D::Error::custom)?.into()
        } else {
            return Err(create_error());
        };
        if changes.len() != byte_count {
            return Err(create_error());
        }
        Ok(Self { record_index, spans: spans.into(), changes, compressed_changes })
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{PartitionId, TableId};

    use super::*;
    use crate::frame::append_value;

    fn create_parts() -> Vec<Part> {
        let create_part = |partition: u32| Part {
            record_index: 7,
            stream: StreamId { table: TableId(1), partition: PartitionId(partition) },
            changes: vec![partition as u8; 1000 + partition as usize].into(),
        };
        (0..3).map(create_part).collect()
    }

    fn encode_batch(batch: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        append_value(batch, &mut bytes);
        bytes
    }

    #[test]
    fn restore_the_parts_and_keep_the_encoding_with_and_without_compression() {
        for is_compressed in [false, true] {
            let mut batch = PartBatch::from_parts(7, &create_parts());
            if is_compressed {
                batch.enable_compression();
            }
            let bytes = encode_batch(&batch);
            assert_eq!(bytes.len() < 100, is_compressed, "{} bytes", bytes.len());
            let decoded: PartBatch = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(decoded.iterate_parts().collect::<Vec<_>>(), create_parts());
            assert_eq!(encode_batch(&decoded), bytes);
        }
    }

    #[test]
    fn share_the_compressed_changes_between_clones() {
        let mut batch = PartBatch::from_parts(7, &create_parts());
        batch.enable_compression();
        encode_batch(&batch.clone());
        assert!(batch.compressed_changes.unwrap().get().is_some());
    }

    #[test]
    fn refuse_spans_that_do_not_cover_the_changes() {
        let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
        for byte_count in [0, 99, 101, usize::MAX] {
            for (is_compressed, bytes) in [(false, vec![0; 100]), (true, lz4_flex::block::compress(&[0; 100]))] {
                let spans = vec![PartSpan { stream, byte_count }];
                let encoded =
                    encode_batch(&EncodedBatch { record_index: 1, spans, is_compressed, bytes: bytes.into() });
                assert!(postcard::from_bytes::<PartBatch>(&encoded).is_err(), "byte_count {byte_count}");
            }
        }
    }
}
