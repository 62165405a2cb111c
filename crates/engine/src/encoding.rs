//! Encodes a delta in the client's JSON format, once for all of a view's subscriptions.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use livejoin_data::append_json;
use livejoin_dataflow::{Delta, RowKey};
use livejoin_protocol::record::LogId;
use livejoin_protocol::view::{Handle, ResultChange};
use livejoin_sql::Query;
use xxhash_rust::xxh3::xxh3_64;

/// Returns the tag in every handle of this log. Its 32 bits are too few to reveal the 128-bit identity.
pub(crate) fn compute_log_tag(log_id: LogId) -> u32 {
    xxh3_64(&log_id.0) as u32
}

pub(crate) struct ChangeEncoder {
    log_tag: u32,
    query_tag: u32,
    /// Each column's name as a JSON string.
    column_names: Vec<String>,
    buffer: Vec<u8>,
}

impl ChangeEncoder {
    pub fn new(log_tag: u32, query: &Query) -> Self {
        let column_names = query.columns.iter().map(|column| serde_json::Value::from(&*column.name).to_string());
        Self { log_tag, query_tag: query.fingerprint as u32, column_names: column_names.collect(), buffer: Vec::new() }
    }

    pub fn create_handle(&self, checksum: u64) -> Handle {
        Handle { log_tag: self.log_tag, query_tag: self.query_tag, checksum }
    }

    pub fn encode_change(&mut self, delta: &Delta) -> ResultChange {
        let mut output = std::mem::take(&mut self.buffer);
        for member in Member::ALL.into_iter().filter(|member| member.has_items(delta)) {
            let (opening, closing) = member.get_delimiters();
            output.extend_from_slice(opening);
            self.append_items(&mut output, member, delta);
            output.push(closing);
        }
        let members = Bytes::copy_from_slice(&output);
        output.clear();
        output.shrink_to(BUFFER_BYTES_KEPT);
        self.buffer = output;
        self.create_change(members, delta)
    }

    pub fn append_slice(&self, partial: &mut PartialChange, slice: &Delta) {
        for (member, output) in Member::ALL.into_iter().zip(&mut partial.members) {
            if member.has_items(slice) {
                output.extend_from_slice(if output.is_empty() { member.get_delimiters().0 } else { b"," });
                self.append_items(output, member, slice);
            }
        }
    }

    /// Takes the row count, the checksum and the removed indexes from `delta`, and all rows from `partial`.
    pub fn finish_change(&self, partial: PartialChange, delta: &Delta) -> ResultChange {
        let members = Member::ALL.into_iter().zip(partial.members).filter(|(_, output)| !output.is_empty());
        let closed_members = members.map(|(member, mut output)| {
            output.push(member.get_delimiters().1);
            output
        });
        // The first member is usually the largest, and is not copied.
        let output = closed_members.reduce(|mut output, member| {
            output.extend_from_slice(&member);
            output
        });
        self.create_change(output.unwrap_or_default().into(), delta)
    }

    #[inline]
    fn create_change(&self, members: Bytes, delta: &Delta) -> ResultChange {
        let (handle, removed_indexes) = (self.create_handle(delta.checksum), delta.removed_indexes.clone());
        ResultChange { handle, row_count: delta.row_count, members, removed_indexes }
    }

    #[inline]
    fn append_items(&self, output: &mut Vec<u8>, member: Member, delta: &Delta) {
        match member {
            Member::Insert => append_separated(output, delta.iter_inserted(), |output, (key, row)| {
                append_row_key(output, key);
                output.push(b':');
                append_list(output, *b"[]", row.iter(), append_json);
            }),
            Member::Update => append_separated(output, delta.iter_updated(), |output, (key, columns)| {
                append_row_key(output, key);
                output.push(b':');
                append_list(output, *b"{}", columns, |output, (column_index, datum)| {
                    output.extend_from_slice(self.column_names[column_index].as_bytes());
                    output.push(b':');
                    append_json(output, datum);
                });
            }),
            Member::Delete => append_separated(output, delta.deleted_keys.iter().copied(), append_row_key),
            Member::Index => append_separated(output, delta.indexes.iter(), |output, (key, index)| {
                append_row_key(output, *key);
                output.push(b':');
                output.extend_from_slice(itoa::Buffer::new().format(*index).as_bytes());
            }),
        }
    }
}

const BUFFER_BYTES_KEPT: usize = 256 << 10;

/// The slices of a large change that are encoded so far.
#[derive(Default)]
pub(crate) struct PartialChange {
    /// In the order of `Member::ALL`, without their closing brackets.
    members: [Vec<u8>; 4],
}

#[derive(Clone, Copy)]
enum Member {
    Insert,
    Update,
    Delete,
    Index,
}

impl Member {
    const ALL: [Self; 4] = [Self::Insert, Self::Update, Self::Delete, Self::Index];

    #[inline]
    fn get_delimiters(self) -> (&'static [u8], u8) {
        match self {
            Self::Insert => (br#","insert":{"#, b'}'),
            Self::Update => (br#","update":{"#, b'}'),
            Self::Delete => (br#","delete":["#, b']'),
            Self::Index => (br#","index":{"#, b'}'),
        }
    }

    #[inline]
    fn has_items(self, delta: &Delta) -> bool {
        match self {
            Self::Insert => delta.iter_inserted().len() > 0,
            Self::Update => delta.iter_updated().len() > 0,
            Self::Delete => !delta.deleted_keys.is_empty(),
            Self::Index => !delta.indexes.is_empty(),
        }
    }
}

fn append_list<Item>(
    output: &mut Vec<u8>,
    [open, close]: [u8; 2],
    items: impl Iterator<Item = Item>,
    append_item: impl FnMut(&mut Vec<u8>, Item),
) {
    output.push(open);
    append_separated(output, items, append_item);
    output.push(close);
}

fn append_separated<Item>(
    output: &mut Vec<u8>,
    items: impl Iterator<Item = Item>,
    mut append_item: impl FnMut(&mut Vec<u8>, Item),
) {
    for (index, item) in items.enumerate() {
        if index > 0 {
            output.push(b',');
        }
        append_item(output, item);
    }
}

fn append_row_key(output: &mut Vec<u8>, key: RowKey) {
    let mut text = [b'"'; 13];
    URL_SAFE_NO_PAD.encode_slice(key.to_le_bytes(), &mut text[1..12]).expect("8 bytes take 11 characters");
    output.extend_from_slice(&text);
}
