//! The encoding of a change to a result. Engines write it once per view, and gateways paste it into messages.
//!
//! The encoding is the client's JSON members, followed by a binary *outline*: the lengths of the keys, names and values in
//! that text. A gateway that merges changes slices the text by the outline, and never parses it.
//!
//! The outline is a sequence of varints. For `insert`, `update`, `delete` and `index` in turn, it has the entry count and then
//! each entry's key length, followed by:
//!
//! | Member | Rest of an entry |
//! | --- | --- |
//! | `insert` | The length of each value, and 0 |
//! | `update` | For each column its value's length, its index and its name's length, and 0 |
//! | `index` | The index |
//!
//! The rest of the outline is the removed indexes.

use bytes::Bytes;
use integer_encoding::VarInt;
use serde::{Deserialize, Serialize};

use crate::view::Handle;

/// A writer keeps a buffer up to this size for its next change, and gives a larger one to the finished change.
const RETAINED_BUFFER_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultChange {
    /// The handle after the change.
    pub handle: Handle,
    /// The number of rows after the change.
    pub row_count: u32,
    pub body: ChangeBody,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeBody {
    /// The members, and then the outline. Empty if nothing has changed.
    encoding: Bytes,
    outline_bytes: u32,
}

/// Keys, and values as JSON, borrow from the change.
#[derive(Debug, PartialEq, Eq)]
pub enum ChangeEntry<'a, 'reader> {
    Insert {
        key: &'a [u8],
        values: &'reader [&'a [u8]],
    },
    Update {
        key: &'a [u8],
        column_indexes: &'reader [usize],
        values: &'reader [&'a [u8]],
    },
    Delete {
        key: &'a [u8],
    },
    Index {
        key: &'a [u8],
        index: u32,
    },
    /// For an ordered result, the index before the change of a deleted or moved row. These ascend. Clients do not get them,
    /// but a merge needs them to renumber the earlier change's `index`.
    RemovedIndex(u32),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the outline of a change does not match its text")]
pub struct OutlineError;

/// The name of each column of a query, as a JSON string.
#[derive(Clone, Debug, Default)]
pub struct ColumnNames(Vec<String>);

impl ColumnNames {
    pub fn new<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(names.map(|name| serde_json::Value::from(name).to_string()).collect())
    }

    pub fn get_column_count(&self) -> usize {
        self.0.len()
    }
}

impl ChangeBody {
    /// Returns the non-empty JSON members among `insert`, `update`, `delete` and `index`, each preceded by a comma.
    pub fn get_members(&self) -> &[u8] {
        &self.encoding[..self.encoding.len().saturating_sub(self.outline_bytes as usize)]
    }

    /// Returns the members without copying them.
    pub fn share_members(&self) -> Bytes {
        self.encoding.slice_ref(self.get_members())
    }

    /// Returns the whole encoding, which starts with the members, without copying it.
    pub fn share_buffer(&self) -> Bytes {
        self.encoding.clone()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.encoding.len()
    }

    /// Replaces the buffer by one with the same content, so that its new owner can count it.
    pub fn wrap_buffer(&mut self, wrap: impl FnOnce(Bytes) -> Bytes) {
        self.encoding = wrap(std::mem::take(&mut self.encoding));
    }

    /// Removes and returns the first `chunk_bytes` of the encoding. The body is unusable until `prepend_chunks`.
    pub fn split_chunk(&mut self, chunk_bytes: usize) -> Bytes {
        self.encoding.split_to(chunk_bytes)
    }

    pub fn prepend_chunks(&mut self, mut chunks: Vec<u8>) {
        chunks.extend_from_slice(&self.encoding);
        self.encoding = chunks.into();
    }

    /// Calls `visit` for each entry, in the order of the variants of `ChangeEntry`.
    pub fn visit_entries<'a, Error: From<OutlineError>>(
        &'a self,
        mut visit: impl FnMut(ChangeEntry<'a, '_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.encoding.is_empty() {
            return Ok(());
        }
        let (text, outline) = self.encoding.split_at(self.get_members().len());
        let mut reader = Reader { text, outline, column_indexes: Vec::new(), values: Vec::new() };
        for member in Member::ALL {
            let entry_count = reader.read_number()?;
            if entry_count > 0 {
                reader.read_text(member.get_opening().len())?;
            }
            for _ in 0..entry_count {
                visit(reader.read_entry(member)?)?;
            }
        }
        while !reader.outline.is_empty() {
            visit(ChangeEntry::RemovedIndex(reader.read_index()?))?;
        }
        Ok(())
    }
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
    fn get_opening(self) -> &'static [u8] {
        match self {
            Self::Insert => br#","insert":{"#,
            Self::Update => br#","update":{"#,
            Self::Delete => br#","delete":["#,
            Self::Index => br#","index":{"#,
        }
    }

    fn get_closing(self) -> u8 {
        if matches!(self, Self::Delete) { b']' } else { b'}' }
    }
}

/// Takes the entries of one change in any order. A key must need no escaping in JSON.
#[derive(Default)]
pub struct ChangeWriter {
    /// In the order of `Member::ALL`.
    members: [MemberWriter; 4],
}

#[derive(Default)]
struct MemberWriter {
    /// Each entry is followed by a comma, and the last comma becomes the closing bracket.
    text: Vec<u8>,
    outline: Vec<u8>,
    entry_count: usize,
}

impl ChangeWriter {
    #[inline]
    pub fn append_insert<Value>(
        &mut self,
        key: &[u8],
        values: impl Iterator<Item = Value>,
        mut append_json: impl FnMut(&mut Vec<u8>, Value),
    ) {
        let member = self.start_entry(Member::Insert, key);
        member.text.extend_from_slice(b":[");
        values.for_each(|value| member.append_value(|text| append_json(text, value)));
        member.finish_values(b']');
    }

    /// `columns` has the index and the new value of each changed column.
    #[inline]
    pub fn append_update<Value>(
        &mut self,
        key: &[u8],
        columns: impl Iterator<Item = (usize, Value)>,
        column_names: &ColumnNames,
        mut append_json: impl FnMut(&mut Vec<u8>, Value),
    ) {
        let member = self.start_entry(Member::Update, key);
        member.text.extend_from_slice(b":{");
        for (column_index, value) in columns {
            let name = column_names.0[column_index].as_bytes();
            member.text.extend_from_slice(name);
            member.text.push(b':');
            member.append_value(|text| append_json(text, value));
            append_number(&mut member.outline, column_index);
            append_number(&mut member.outline, name.len());
        }
        member.finish_values(b'}');
    }

    #[inline]
    pub fn append_delete(&mut self, key: &[u8]) {
        self.start_entry(Member::Delete, key).text.push(b',');
    }

    #[inline]
    pub fn append_index(&mut self, key: &[u8], index: u32) {
        let member = self.start_entry(Member::Index, key);
        member.text.push(b':');
        member.text.extend_from_slice(itoa::Buffer::new().format(index).as_bytes());
        member.text.push(b',');
        append_number(&mut member.outline, index as usize);
    }

    /// Returns the entries since the last call as one change.
    pub fn finish_body(&mut self, removed_indexes: &[u32]) -> ChangeBody {
        let text_bytes: usize = self.members.iter().map(|member| member.text.len()).sum();
        if text_bytes == 0 {
            return ChangeBody::default();
        }
        for (member, writer) in Member::ALL.into_iter().zip(&mut self.members) {
            if let Some(comma) = writer.text.last_mut() {
                *comma = member.get_closing();
            }
        }
        // The first member is usually the largest, so the others are appended to its buffer.
        let first_index = self.members.iter().position(|member| member.entry_count > 0).expect("there is text");
        let mut encoding = std::mem::take(&mut self.members[first_index].text);
        self.members.iter().for_each(|member| encoding.extend_from_slice(&member.text));
        for member in &self.members {
            append_number(&mut encoding, member.entry_count);
            encoding.extend_from_slice(&member.outline);
        }
        removed_indexes.iter().for_each(|&index| append_number(&mut encoding, index as usize));
        let outline_bytes = (encoding.len() - text_bytes) as u32;
        if encoding.len() > RETAINED_BUFFER_BYTES_MAX {
            *self = Self::default();
            return ChangeBody { encoding: encoding.into(), outline_bytes };
        }
        let body = ChangeBody { encoding: Bytes::copy_from_slice(&encoding), outline_bytes };
        self.members[first_index].text = encoding;
        self.members.iter_mut().for_each(MemberWriter::clear);
        body
    }

    #[inline]
    fn start_entry(&mut self, member: Member, key: &[u8]) -> &mut MemberWriter {
        let writer = &mut self.members[member as usize];
        if writer.entry_count == 0 {
            writer.text.extend_from_slice(member.get_opening());
        }
        writer.entry_count += 1;
        writer.text.push(b'"');
        writer.text.extend_from_slice(key);
        writer.text.push(b'"');
        append_number(&mut writer.outline, key.len());
        writer
    }
}

impl MemberWriter {
    #[inline]
    fn append_value(&mut self, append_json: impl FnOnce(&mut Vec<u8>)) {
        let start = self.text.len();
        append_json(&mut self.text);
        append_number(&mut self.outline, self.text.len() - start);
        self.text.push(b',');
    }

    #[inline]
    fn finish_values(&mut self, closing: u8) {
        self.text.pop_if(|byte| *byte == b',');
        self.text.extend_from_slice(&[closing, b',']);
        self.outline.push(0);
    }

    fn clear(&mut self) {
        self.text.clear();
        self.outline.clear();
        self.entry_count = 0;
    }
}

#[inline]
fn append_number(outline: &mut Vec<u8>, number: usize) {
    if number < 0x80 {
        return outline.push(number as u8);
    }
    let mut buffer = [0; 10];
    let length = number.encode_var(&mut buffer);
    outline.extend_from_slice(&buffer[..length]);
}

struct Reader<'a> {
    text: &'a [u8],
    outline: &'a [u8],
    /// Of the current entry.
    column_indexes: Vec<usize>,
    values: Vec<&'a [u8]>,
}

impl<'a> Reader<'a> {
    /// Also skips the comma or bracket after the entry.
    fn read_entry(&mut self, member: Member) -> Result<ChangeEntry<'a, '_>, OutlineError> {
        let key_length = self.read_number()?;
        self.read_text(1)?;
        let key = self.read_text(key_length)?;
        // The closing quote, and the colon or the byte after the entry.
        self.read_text(2)?;
        Ok(match member {
            Member::Insert => {
                self.read_values(false)?;
                ChangeEntry::Insert { key, values: &self.values }
            }
            Member::Update => {
                self.read_values(true)?;
                ChangeEntry::Update { key, column_indexes: &self.column_indexes, values: &self.values }
            }
            Member::Delete => ChangeEntry::Delete { key },
            Member::Index => {
                let index = self.read_index()?;
                self.read_text(itoa::Buffer::new().format(index).len() + 1)?;
                ChangeEntry::Index { key, index }
            }
        })
    }

    fn read_values(&mut self, has_names: bool) -> Result<(), OutlineError> {
        self.column_indexes.clear();
        self.values.clear();
        while let value_length @ 1.. = self.read_number()? {
            // The opening bracket or a comma.
            self.read_text(1)?;
            if has_names {
                let column_index = self.read_number()?;
                self.column_indexes.push(column_index);
                let name_length = self.read_number()?;
                self.read_text(name_length.saturating_add(1))?;
            }
            let value = self.read_text(value_length)?;
            self.values.push(value);
        }
        // The brackets that remain, and the byte after the entry.
        self.read_text(if self.values.is_empty() { 3 } else { 2 }).map(drop)
    }

    fn read_number(&mut self) -> Result<usize, OutlineError> {
        let (number, length) = usize::decode_var(self.outline).ok_or(OutlineError)?;
        self.outline = &self.outline[length..];
        Ok(number)
    }

    fn read_index(&mut self) -> Result<u32, OutlineError> {
        self.read_number()?.try_into().map_err(|_| OutlineError)
    }

    fn read_text(&mut self, length: usize) -> Result<&'a [u8], OutlineError> {
        self.text.split_off(..length).ok_or(OutlineError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_text(output: &mut Vec<u8>, text: &str) {
        output.extend_from_slice(text.as_bytes());
    }

    fn write_body(writer: &mut ChangeWriter, long_value: &str) -> ChangeBody {
        let column_names = ColumnNames::new(["id", "a \"b\""].into_iter());
        writer.append_index(b"k1", 1000);
        writer.append_insert(b"k1", ["1", long_value].into_iter(), append_text);
        writer.append_delete(b"k4");
        writer.append_update(b"k3", [(1, r#"",]""#), (0, "null")].into_iter(), &column_names, append_text);
        writer.append_insert(b"k2", [].into_iter(), append_text);
        writer.append_delete(b"k5");
        writer.append_index(b"k2", 0);
        writer.finish_body(&[3, 300])
    }

    #[test]
    fn write_json_and_read_it_back_by_its_outline() {
        let writer = &mut ChangeWriter::default();
        for digit_count in [1, 200, RETAINED_BUFFER_BYTES_MAX, 2] {
            let value = "7".repeat(digit_count);
            let body = write_body(writer, &value);
            let expected_members = format!(
                r#","insert":{{"k1":[1,{value}],"k2":[]}},"update":{{"k3":{{"a \"b\"":",]","id":null}}}},{}"#,
                r#""delete":["k4","k5"],"index":{"k1":1000,"k2":0}"#
            );
            assert_eq!(body.get_members(), expected_members.as_bytes());
            let inserted_values = [b"1", value.as_bytes()];
            let mut expected_entries = [
                ChangeEntry::Insert { key: b"k1", values: &inserted_values },
                ChangeEntry::Insert { key: b"k2", values: &[] },
                ChangeEntry::Update { key: b"k3", column_indexes: &[1, 0], values: &[br#"",]""#, b"null"] },
                ChangeEntry::Delete { key: b"k4" },
                ChangeEntry::Delete { key: b"k5" },
                ChangeEntry::Index { key: b"k1", index: 1000 },
                ChangeEntry::Index { key: b"k2", index: 0 },
                ChangeEntry::RemovedIndex(3),
                ChangeEntry::RemovedIndex(300),
            ]
            .into_iter();
            let outcome = body.visit_entries(|entry| {
                assert_eq!(Some(entry), expected_entries.next());
                Ok::<_, OutlineError>(())
            });
            assert_eq!((outcome, expected_entries.next()), (Ok(()), None));
        }
        assert_eq!(writer.finish_body(&[]).get_size_bytes(), 0);
    }

    #[test]
    fn report_an_outline_that_exceeds_its_text() {
        let body = write_body(&mut ChangeWriter::default(), "2");
        let truncated = ChangeBody { encoding: body.encoding.slice(1..), ..body };
        assert_eq!(truncated.visit_entries(|_| Ok(())), Err(OutlineError));
    }
}
