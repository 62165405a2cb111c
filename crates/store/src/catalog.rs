//! Which bases exist. Every change is also recorded for the manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_data::InputId;
use livejoin_progress::{Version, VersionProof};
use serde::{Deserialize, Serialize};

use crate::StoreConfig;
use crate::layer::Layers;
use crate::layout::{Layout, RowFormat};
use crate::manifest::{InputRecord, Record, RecordBuffer};
use crate::replaced_bases::{ReplacedBases, ReplacedInput};

/// A base holds the rows of every position from `last_change_position` through `version`, in the history of `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseVersion {
    pub version: Version,
    pub last_change_position: u64,
    /// Without it, no later process can continue from the base.
    pub proof: Option<VersionProof>,
}

#[derive(Clone)]
pub(crate) struct Base {
    pub version: BaseVersion,
    pub layers: Layers,
}

struct OldBase {
    base: Base,
    replaced_at: Instant,
    expires_at: Instant,
}

/// An input from the manifest of an earlier process.
pub(crate) struct FoundInput {
    pub input: InputId,
    pub format: Arc<RowFormat>,
    /// Each with the seconds for which it was still due, if the manifest has them.
    pub old_bases: Vec<(Base, Option<u32>)>,
    pub base: Base,
}

impl FoundInput {
    pub fn without_rows(input: InputId, format: Arc<RowFormat>, version: BaseVersion) -> Self {
        Self { input, format, old_bases: Vec::new(), base: Base { version, layers: Layers::default() } }
    }
}

enum Schema {
    Found(Arc<RowFormat>),
    Adopted(Arc<Layout>),
}

struct Input {
    /// The id of the load that created the input, or 0 if an earlier process did.
    load_id: u64,
    schema: Schema,
    base: Base,
    /// Oldest first.
    old_bases: Vec<OldBase>,
}

impl Input {
    fn get_format(&self) -> &RowFormat {
        match &self.schema {
            Schema::Found(format) => format,
            Schema::Adopted(layout) => &layout.format,
        }
    }
}

/// An input that has had no rows since its load. Most streams of a large schema are such, so it is kept small.
struct EmptyInput {
    load_id: u64,
    /// `None` until an input of an earlier process is adopted.
    layout: Option<Arc<Layout>>,
    version: BaseVersion,
}

#[derive(Default)]
pub(crate) struct Catalog {
    inputs: BTreeMap<InputId, Input>,
    empty_inputs: BTreeMap<InputId, EmptyInput>,
    no_layers: Layers,
    /// For each input with old bases, a time at or before the expiration of the first.
    expirations: BTreeSet<(Instant, InputId)>,
    /// Of the last start or merge. The manifest counts the retention of old bases from it.
    change_time: Option<Instant>,
    pub replaced_bases: ReplacedBases,
    pub records: RecordBuffer,
}

impl Catalog {
    /// The time since the manifest's record is unknown, so it does not count toward the retention of old bases.
    pub fn add_found_input(&mut self, found: FoundInput, now: Instant, config: &StoreConfig) {
        self.change_time = Some(now);
        let create_old_base = |(base, retention_s): (Base, Option<u32>)| {
            let retention = retention_s.map_or(config.retention, |seconds| Duration::from_secs(seconds.into()));
            OldBase { base, replaced_at: now, expires_at: now + retention }
        };
        let old_bases = Vec::from_iter(found.old_bases.into_iter().map(create_old_base));
        self.expirations.extend(old_bases.first().map(|old| (old.expires_at, found.input)));
        let entry = Input { load_id: 0, schema: Schema::Found(found.format), base: found.base, old_bases };
        self.inputs.insert(found.input, entry);
    }

    pub fn add_found_empty_inputs(&mut self, inputs: impl Iterator<Item = (InputId, BaseVersion)>) {
        let create_entry = |(input, version)| (input, EmptyInput { load_id: 0, layout: None, version });
        self.empty_inputs = inputs.map(create_entry).collect();
    }

    pub fn add_loaded_input(&mut self, input: InputId, load_id: u64, layout: Arc<Layout>, base: Base) {
        if base.layers.is_empty() {
            self.empty_inputs.insert(input, EmptyInput { load_id, layout: Some(layout), version: base.version });
            return self.record_input(input);
        }
        let entry = Input { load_id, schema: Schema::Adopted(layout), base, old_bases: Vec::new() };
        self.inputs.insert(input, entry);
        self.record_input(input);
    }

    /// Returns `None`, and changes nothing, unless `input` has a base with the columns of `layout`.
    pub fn set_layout(&mut self, input: InputId, layout: Arc<Layout>) -> Option<BaseVersion> {
        if let Some(entry) = self.empty_inputs.get_mut(&input) {
            // Its queued merges may lack the columns.
            return entry.layout.as_ref().is_none_or(|old| old.format.is_superset(&layout.format)).then(|| {
                entry.layout = Some(layout);
                entry.version
            });
        }
        let entry = self.inputs.get_mut(&input).filter(|entry| entry.get_format().is_superset(&layout.format))?;
        let has_fewer_columns = *entry.get_format() != layout.format;
        entry.schema = Schema::Adopted(layout);
        let version = entry.base.version;
        if has_fewer_columns {
            self.record_input(input);
        }
        Some(version)
    }

    /// Returns all bases of an adopted input with rows, which a replacement with the rows from `end_position` on supersedes.
    pub fn copy_bases(&self, input: InputId, end_position: u64, expires_at: Instant) -> Option<ReplacedInput> {
        let bases = self.iter_bases(input)?.1.cloned().collect();
        Some(ReplacedInput { layout: self.find_layout(input)?.clone(), bases, end_position, expires_at })
    }

    pub fn remove_input(&mut self, input: InputId) {
        self.replaced_bases.remove_input(input);
        if self.inputs.remove(&input).is_some() || self.empty_inputs.remove(&input).is_some() {
            self.records.push_record(&Record::Remove(input));
        }
    }

    pub fn remove_unadopted_inputs(&mut self) {
        let found = self.inputs.iter().filter(|(_, entry)| matches!(entry.schema, Schema::Found(_)));
        let found_empty = self.empty_inputs.iter().filter(|(_, entry)| entry.layout.is_none());
        let inputs: Vec<_> = found.map(|(input, _)| *input).chain(found_empty.map(|(input, _)| *input)).collect();
        inputs.into_iter().for_each(|input| self.remove_input(input));
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = InputId> {
        self.inputs.keys().chain(self.empty_inputs.keys()).copied()
    }

    pub fn find_layout(&self, input: InputId) -> Option<&Arc<Layout>> {
        match self.inputs.get(&input).map(|entry| &entry.schema) {
            Some(Schema::Found(_)) => None,
            Some(Schema::Adopted(layout)) => Some(layout),
            None => self.empty_inputs.get(&input)?.layout.as_ref(),
        }
    }

    pub fn find_load_id(&self, input: InputId) -> Option<u64> {
        self.inputs.get(&input).map(|entry| entry.load_id).or_else(|| Some(self.empty_inputs.get(&input)?.load_id))
    }

    pub fn find_layers(&self, input: InputId) -> Option<&Layers> {
        let layers = self.inputs.get(&input).map(|entry| &entry.base.layers);
        layers.or_else(|| self.empty_inputs.contains_key(&input).then_some(&self.no_layers))
    }

    /// Returns the old bases of an adopted input with rows, and then its current one.
    fn iter_bases(&self, input: InputId) -> Option<(&RowFormat, impl DoubleEndedIterator<Item = &Base>)> {
        let entry = self.inputs.get(&input).filter(|entry| matches!(entry.schema, Schema::Adopted(_)))?;
        Some((entry.get_format(), entry.old_bases.iter().map(|old| &old.base).chain([&entry.base])))
    }

    /// Returns the newest base of an adopted input with `columns` for which `is_usable` holds.
    pub fn find_base(
        &self,
        input: InputId,
        columns: &[usize],
        is_usable: impl Fn(&BaseVersion) -> bool,
    ) -> Option<Base> {
        if let Some(entry) = self.empty_inputs.get(&input) {
            let is_usable = entry.layout.is_some() && is_usable(&entry.version);
            return is_usable.then(|| Base { version: entry.version, layers: Layers::default() });
        }
        let (_, bases) = self.iter_bases(input).filter(|(format, _)| format.has_columns(columns))?;
        bases.rev().find(|base| is_usable(&base.version)).cloned()
    }

    /// Makes the newest base of an adopted `input` for which `find_version` has a result the current one, at that version. Drops
    /// the later bases, and gives the input `load_id`.
    pub fn revert_base(
        &mut self,
        input: InputId,
        load_id: u64,
        find_version: impl Fn(&BaseVersion) -> Option<BaseVersion>,
    ) -> Option<BaseVersion> {
        let entry = self.inputs.get_mut(&input).filter(|entry| matches!(entry.schema, Schema::Adopted(_)))?;
        let bases = Vec::from_iter(entry.old_bases.iter().map(|old| &old.base).chain([&entry.base]));
        let (index, version) = (0..bases.len()).rev().find_map(|it| Some((it, find_version(&bases[it].version)?)))?;
        entry.base = Base { version, layers: bases[index].layers.clone() };
        entry.old_bases.truncate(index);
        entry.load_id = load_id;
        self.record_input(input);
        Some(version)
    }

    /// Replaces the layers of the current base by others with the same rows.
    pub fn set_layers(&mut self, input: InputId, layers: Layers) {
        let entry = self.inputs.get_mut(&input).expect("the work of an input ends with it");
        entry.base.layers = layers;
        self.record_input(input);
    }

    /// Makes `base` current, and keeps the previous one unless an old base can stand in for it.
    pub fn replace_base(&mut self, input: InputId, mut base: Base, now: Instant, config: &StoreConfig) {
        if let Some(EmptyInput { load_id, layout, version }) = self.empty_inputs.remove(&input) {
            let layout = layout.expect("only an adopted input is merged");
            if base.layers.is_empty() && base.version.last_change_position == version.last_change_position {
                return self.add_loaded_input(input, load_id, layout, base);
            }
            let base = Base { version, layers: Layers::default() };
            let entry = Input { load_id, schema: Schema::Adopted(layout), base, old_bases: Vec::new() };
            self.inputs.insert(input, entry);
        }
        let entry = self.inputs.get_mut(&input).expect("the work of an input ends with it");
        // A process knows no record index for the versions before its start.
        if let Some((proof, previous_proof)) = base.version.proof.as_mut().zip(entry.base.version.proof) {
            proof.record_index_min = proof.record_index_min.max(previous_proof.record_index_min);
        }
        let previous = std::mem::replace(&mut entry.base, base);
        let expires_at = now + config.retention;
        self.change_time = Some(now);
        match entry.old_bases.last_mut() {
            _ if previous.version.last_change_position == entry.base.version.last_change_position => {}
            Some(last) if now < last.replaced_at + config.old_base_interval => last.expires_at = expires_at,
            last => {
                if last.is_none() {
                    self.expirations.insert((expires_at, input));
                }
                entry.old_bases.push(OldBase { base: previous, replaced_at: now, expires_at });
            }
        }
        self.record_input(input);
    }

    pub fn get_next_expiration(&self) -> Option<Instant> {
        self.expirations
            .first()
            .map(|(time, _)| *time)
            .into_iter()
            .chain(self.replaced_bases.get_next_expiration())
            .min()
    }

    /// Drops the old bases that expire by `time`.
    pub fn expire_old_bases(&mut self, time: Instant) {
        self.replaced_bases.expire_inputs(time);
        while let Some(&(_, input)) = self.expirations.first().filter(|(expires_at, _)| *expires_at <= time) {
            self.expirations.pop_first();
            let Some(entry) = self.inputs.get_mut(&input) else { continue };
            let old_base_count = entry.old_bases.len();
            entry.old_bases.retain(|old| old.expires_at > time);
            entry.old_bases.shrink_to_fit();
            self.expirations.extend(entry.old_bases.first().map(|old| (old.expires_at, input)));
            if entry.old_bases.len() < old_base_count {
                self.record_input(input);
            }
        }
    }

    pub fn drop_old_bases(&mut self, input: InputId) {
        self.replaced_bases.remove_input(input);
        if let Some(entry) = self.inputs.get_mut(&input) {
            entry.old_bases = Vec::new();
            self.record_input(input);
        }
    }

    /// Replaces the pending records by those of a whole manifest.
    pub fn record_all_inputs(&mut self) {
        self.records = RecordBuffer::default();
        self.iter_inputs().collect::<Vec<_>>().into_iter().for_each(|input| self.record_input(input));
    }

    pub fn record_input(&mut self, input: InputId) {
        if let Some(entry) = self.empty_inputs.get(&input) {
            return self.records.push_record(&Record::PutEmpty(input, entry.version));
        }
        let Some(entry) = self.inputs.get(&input) else { return };
        let compute_retention_s =
            |old: &OldBase| Some(old.expires_at.duration_since(self.change_time?).as_secs_f64().ceil() as u32);
        let bases =
            entry.old_bases.iter().map(|old| (&old.base, compute_retention_s(old))).chain([(&entry.base, None)]);
        let record = InputRecord::new(entry.get_format(), bases);
        self.records.push_record(&Record::Put(input, record));
    }
}
