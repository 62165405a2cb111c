//! Finds the bases that an earlier process has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use livejoin_data::InputId;

use super::FILE_NAME;
use super::format::{BaseRecord, InputRecord, ManifestContent, Record, RecordBuffer};
use crate::catalog::{Base, BaseVersion, FoundInput};
use crate::file::{JobContext, RunFile, format_file_name, parse_file_name};
use crate::journal::{JournalFile, JournalInterval, recover_journal};
use crate::layout::RowFormat;

#[derive(Default)]
pub(crate) struct Recovery {
    pub inputs: BTreeMap<InputId, FoundInput>,
    pub empty_inputs: BTreeMap<InputId, BaseVersion>,
    pub journal_files: Vec<JournalFile>,
    pub intervals: Vec<JournalInterval>,
    /// A whole manifest for these inputs.
    pub records: RecordBuffer,
}

/// Returns the inputs whose files exist. Every other run file is scheduled for deletion.
pub(super) fn recover_inputs(identity: [u8; 16], context: JobContext<'_>) -> Recovery {
    let files = list_run_files(context);
    let content = ManifestContent::decode(&read_manifest(context), identity);
    let mut formats: BTreeSet<Arc<RowFormat>> = BTreeSet::new();
    let mut recovery = Recovery { empty_inputs: content.empty_inputs, ..Recovery::default() };
    recovery.empty_inputs.iter().for_each(|(&input, &it)| recovery.records.push_record(&Record::PutEmpty(input, it)));
    for (input, record) in content.inputs {
        let layers: Vec<_> = record.layers.iter().map(|layer| layer.restore_layer(&files).map(Arc::new)).collect();
        let restore_base = |base: &BaseRecord| {
            let layers = base.layer_indexes.iter().map(|&index| layers.get(index)?.clone()).collect::<Option<_>>()?;
            Some((Base { version: base.version, layers }, base.retention_s))
        };
        // If the newest base is torn, the one before it only needs more changes from the log.
        let mut old_bases: Vec<_> = record.bases.iter().filter_map(restore_base).collect();
        // The same holds if it has no proof, as in the middle of the changes that a rewind has discarded.
        let proven_count = old_bases.iter().rposition(|(base, _)| base.version.proof.is_some()).map(|index| index + 1);
        old_bases.truncate(proven_count.unwrap_or(usize::MAX));
        let Some((base, _)) = old_bases.pop() else { continue };
        let bases = old_bases.iter().map(|(base, retention_s)| (base, *retention_s)).chain([(&base, None)]);
        let restored = InputRecord::new(&record.format, bases);
        recovery.records.push_record(&Record::Put(input, restored));
        let format = formats.get(&record.format).cloned().unwrap_or_else(|| Arc::new(record.format));
        formats.insert(format.clone());
        recovery.inputs.insert(input, FoundInput { input, format, old_bases, base });
    }
    recover_journal(&mut recovery, identity, context);
    recovery
}

/// An unreadable manifest is an empty one.
pub(super) fn read_manifest(context: JobContext<'_>) -> Vec<u8> {
    context.file_system.read_file(FILE_NAME, 0, u64::MAX).unwrap_or_default()
}

/// Also makes new files get higher numbers than these.
fn list_run_files(context: JobContext<'_>) -> BTreeMap<u64, Arc<RunFile>> {
    let names = context.file_system.list_files().inspect_err(|error| tracing::warn!(%error, "cannot list the store"));
    let open_file = |number: u64| {
        context.shared.next_file_number.fetch_max(number.saturating_add(1), Ordering::Relaxed);
        let file = RunFile::new(number, context.shared);
        file.set_length(context.file_system.get_file_bytes(&format_file_name(number)).unwrap_or(0));
        (number, Arc::new(file))
    };
    names.unwrap_or_default().iter().filter_map(|name| parse_file_name(name)).map(open_file).collect()
}
