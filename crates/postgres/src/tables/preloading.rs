//! Lets engines load the further columns of a pending deploy while the deployed queries stay in use.
//!
//! The complete copy of a large table becomes live before the deploy. It is *preloaded*: it keeps the target's columns, although
//! the current mapping lacks them. If the deploy is abandoned, it loses them like any column that is no longer read.
//!
//! The copy of a table that no deployed query reads stays staged until the deploy. It keeps its id then, so engines load it by that id.

use std::collections::BTreeSet;
use std::sync::Arc;

use livejoin_data::{Schema, UpcomingInput};
use livejoin_sql::{Application, BreakingChanges};
use livejoin_writer::{ApprovalConfig, RowStore, WriterReplica};

use super::Tables;
use super::copy::TableCopy;
use crate::mapping::TableMapping;

impl Tables {
    /// Returns the mapping of the live copy `copy`, or `None` if no query reads its table.
    pub(super) fn find_live_mapping(&self, copy: &TableCopy) -> Option<Arc<TableMapping>> {
        let extended = self.preloaded_ids.contains(&copy.id).then(|| self.extend_current_mapping(copy)).flatten();
        extended.or_else(|| self.mappings.current.find_table(copy.get_name()).cloned())
    }

    /// Returns the current mapping of the table of `copy` with the target's columns, if `copy` has exactly those rows.
    fn extend_current_mapping(&self, copy: &TableCopy) -> Option<Arc<TableMapping>> {
        let extended =
            self.mappings.current.extend_table(self.mappings.target.as_ref()?.find_table(copy.get_name())?)?;
        let has_same_columns = extended.copied_columns == copy.mapping.copied_columns
            && extended.private_columns == copy.mapping.private_columns;
        (has_same_columns && copy.revision.advance_to(&extended).is_ok()).then(|| Arc::new(extended))
    }

    /// Once the pending deploy has all its copies, makes those live that can serve the deployed queries too.
    pub fn preload_copies(&mut self, replica: &mut WriterReplica, config: ApprovalConfig) {
        let Some(deployed) = replica.get_application().filter(|_| self.is_target_ready()) else { return };
        let is_selected = |copy: &&TableCopy| {
            let live = self.find_live_copy_of_relation(&copy.mapping);
            !copy.is_live
                && live.is_some_and(|it| {
                    !self.preloaded_ids.contains(&it.id) && !it.revision.may_omit_value_of(&copy.revision)
                })
                && config.is_worth_preloading(deployed.get_schema(), replica.get_store(), copy.id)
                && self.extend_current_mapping(copy).is_some()
        };
        let ids = BTreeSet::from_iter(self.copies.iter().filter(is_selected).map(|copy| copy.id));
        if !ids.is_empty() {
            self.make_copies_live(replica, |copy| ids.contains(&copy.id));
            self.preloaded_ids.extend(ids);
            self.set_mappings(replica, self.mappings.clone());
        }
    }

    pub fn has_preloaded_copies(&self) -> bool {
        !self.preloaded_ids.is_empty()
    }

    /// Returns the `Schema::upcoming_inputs` of `schema`, which is to be deployed with the queries of `current`.
    pub fn list_upcoming_inputs(
        &self,
        config: ApprovalConfig,
        current: &Application,
        schema: &Schema,
        store: &RowStore,
    ) -> Vec<UpcomingInput> {
        let Some(target) = &self.mappings.target else { return Vec::new() };
        let find_copy_id = |id| {
            let mapping = target.find_table(&target.application.get_schema().get_table(id)?.name)?;
            let name = &mapping.table.name;
            let is_complete = |it: &&TableCopy| Arc::ptr_eq(&it.mapping, mapping) && it.find_wait_reason().is_none();
            let copy = match self.find_copy(name, true) {
                Some(live) => self.find_copy_cause(mapping).is_none().then_some(live),
                None => self.find_copy(name, false).filter(is_complete),
            };
            copy.map(|it| it.id)
        };
        config.list_upcoming_inputs(current, schema, &target.application, store, find_copy_id)
    }

    /// Returns how the pending deploy would break the requests that `deployed` accepts.
    pub fn find_breaking_changes(&self, deployed: &Application) -> Option<BreakingChanges> {
        self.mappings.target.as_ref()?.application.check_compatibility(deployed).err()
    }
}
