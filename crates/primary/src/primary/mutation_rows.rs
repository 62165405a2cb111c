//! Prepares the rows of `livejoin.mutations` for a deploy that changes the number of partitions.
//!
//! A fork keeps the application, but may discard those copies. The query then waits until they are written again.

use livejoin_cluster::Environment;
use livejoin_data::Schema;
use livejoin_sql::{Application, MUTATION_QUERY_NAME};
use livejoin_writer::{ReplicaContents, needs_mutation_rows, withdraw_routings};

use super::Primary;
use crate::Request;
use crate::executor::Context;

/// The buckets that the deploy copies itself, while no transaction runs. New ids keep arriving in one of them.
const FINAL_BUCKET_COUNT: usize = 2;

fn is_query_waiting(schema: &Schema) -> bool {
    schema.waiting_queries.contains_key(MUTATION_QUERY_NAME)
}

/// Returns the application that must precede a fork at `position`, if `current` relies on rows that the fork discards.
pub(super) fn withdraw_derived_rows(current: &Application, position: u64) -> Option<Application> {
    let mut schema = withdraw_routings(current.get_schema(), position);
    if current.writer_state.mutation_rows_position > Some(position) && !is_query_waiting(current.get_schema()) {
        let schema = schema.get_or_insert_with(|| Schema::clone(current.get_schema()));
        schema.waiting_queries.insert(MUTATION_QUERY_NAME.to_owned(), "its rows are being copied".to_owned());
    }
    schema.map(|schema| current.replace_schema(schema))
}

impl<Caller> Primary<Caller> {
    fn needs_mutation_rows(&self, partition_count: u32) -> bool {
        self.get_schema().is_some_and(|schema| needs_mutation_rows(schema, partition_count))
    }

    /// Returns whether `end_mutation_wait` is due. It is not while the fork that needs the wait may be the next request.
    pub(super) fn is_mutation_wait_due(&self) -> bool {
        self.get_schema().is_some_and(|schema| is_query_waiting(schema))
            && self.get_active().awaited_partition_count.is_none()
            && self.queue.requests.front().is_none_or(|queued| matches!(queued.request, Request::Commit { .. }))
    }

    pub(super) fn end_mutation_wait(&mut self, environment: &dyn Environment) {
        let current = self.node.replica.get_application().expect("an application is deployed").clone();
        let mut schema = Schema::clone(current.get_schema());
        schema.waiting_queries.remove(MUTATION_QUERY_NAME);
        if self.needs_position_gap() {
            self.start_position_gap(environment);
        } else if !self.await_mutation_rows(schema.partition_count) {
            self.start_deploy(environment, current.replace_schema(schema));
        }
    }

    /// Writes the remaining rows for `application`, whose deploy follows. Returns whether that took a position.
    pub(super) fn complete_mutation_rows(
        &mut self,
        environment: &dyn Environment,
        application: &mut Application,
    ) -> bool {
        let schema = application.get_schema().clone();
        if is_query_waiting(&schema) || !self.needs_mutation_rows(schema.partition_count) {
            return false;
        }
        let has_commit = self.copy_mutation_rows(environment, schema.partition_count, usize::MAX);
        // A gateway of version 12 would ignore the wait.
        if schema.cluster_version >= 13 {
            application.writer_state.mutation_rows_position = Some(self.node.writer.get_version().position);
        }
        has_commit
    }

    fn count_uncopied_buckets(&self, partition_count: u32) -> usize {
        if !self.needs_mutation_rows(partition_count) {
            return 0;
        }
        self.get_active().executor.buckets.count_uncopied_buckets(self.node.replica.get_store(), partition_count)
    }

    /// Returns whether a deploy of `partition_count` has to wait for `continue_backfills`.
    pub(super) fn await_mutation_rows(&mut self, partition_count: u32) -> bool {
        let is_waiting = self.count_uncopied_buckets(partition_count) > FINAL_BUCKET_COUNT;
        self.get_active_mut().awaited_partition_count = is_waiting.then_some(partition_count);
        is_waiting
    }

    /// Copies the rows of up to `bucket_count` buckets in a new commit. Returns false if there are none.
    pub(super) fn copy_mutation_rows(
        &mut self,
        environment: &dyn Environment,
        partition_count: u32,
        bucket_count: usize,
    ) -> bool {
        if self.count_uncopied_buckets(partition_count) == 0 {
            return false;
        }
        let ReplicaContents { application, store, undo_log, router } = self.node.replica.get_contents_mut();
        let (schema, writer) = (application.expect("an application is deployed").get_schema(), &mut self.node.writer);
        writer.add_commit(writer.get_version().position + 1);
        let now = environment.get_time();
        let mut context = Context { schema, store, undo_log, writer, router, now, clock_update: None };
        let executor = &mut self.active.as_mut().expect("the primary is active").executor;
        executor.buckets.copy_mutation_rows(&mut context, partition_count, bucket_count);
        true
    }
}
