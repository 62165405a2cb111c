//! Prepares the rows of `livejoin.mutations` for a deploy that changes the number of partitions.

use livejoin_cluster::Environment;
use livejoin_writer::ReplicaContents;

use super::Primary;
use crate::executor::Context;

/// The buckets that the deploy copies itself, while no transaction runs. New ids keep arriving in one of them.
const FINAL_BUCKET_COUNT: usize = 2;

impl<Caller> Primary<Caller> {
    fn count_uncopied_buckets(&self, partition_count: u32) -> usize {
        if self.get_schema().is_none_or(|schema| schema.partition_count == partition_count) {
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
