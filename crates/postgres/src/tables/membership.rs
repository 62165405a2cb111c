//! Admits a new partition without a copy, if it started empty.
//!
//! The event trigger reports a partition in the transaction that attaches it, so the stream has every row that it gets
//! afterwards. The catalog may show the partition before that report or, if the commit is not yet visible, after it.
//! Each must confirm the other: a partition that was attached and removed again would leave its rows behind.

use std::collections::BTreeMap;

use crate::event_trigger::RelationReport;
use crate::mapping::TableMapping;
use crate::revision::TableRevision;
use crate::visibility::XidSnapshot;

/// The partitions that the stream has reported and the catalog has not shown.
#[derive(Default)]
pub(super) struct UnconfirmedPartitions(Vec<UnconfirmedPartition>);

struct UnconfirmedPartition {
    id: u32,
    attachment_xid: Option<String>,
    reporting_xid: u32,
}

impl UnconfirmedPartitions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ids(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|partition| partition.id)
    }

    /// Adds the new child `report` of the table of `mapping`, which the transaction `xid` has attached.
    pub fn add_report(&mut self, mapping: &TableMapping, report: &RelationReport, xid: u32) -> Result<(), String> {
        if !report.is_empty_partition || !mapping.upstream.is_root_published {
            return Err(format!("relation {} became a child of it, and may have had rows", report.id));
        }
        let attachment_xid = report.attachment_xid.clone();
        self.0.push(UnconfirmedPartition { id: report.id, attachment_xid, reporting_xid: xid });
        Ok(())
    }

    /// Moves the partitions that `mapping` has to `revision`. `mapping` is no older than `snapshot`.
    pub fn confirm_partitions(
        &mut self,
        mapping: &TableMapping,
        snapshot: &XidSnapshot,
        revision: &mut TableRevision,
    ) -> Result<(), String> {
        self.0.retain(|partition| {
            let mut relations = mapping.upstream.relations.iter();
            let relation = relations.find(|it| it.id == partition.id && it.attachment_xid == partition.attachment_xid);
            revision.relations.extend(relation.map(|relation| (relation.id, relation.into())));
            relation.is_none()
        });
        match self.0.iter().find(|partition| snapshot.has_ended(partition.reporting_xid)) {
            Some(partition) => Err(format!("partition {} was attached and removed again", partition.id)),
            None => Ok(()),
        }
    }
}

/// The parent of each partition that one open transaction has attached, by the partition's id.
///
/// If the transaction detaches one and attaches it again, the catalog shows the same attachment, and the stream lacks the
/// changes in between.
#[derive(Default)]
pub(super) struct NewAttachments(BTreeMap<u32, u32>);

impl NewAttachments {
    pub fn add_report(&mut self, report: &RelationReport) {
        self.0.extend(report.parent_ids.first().map(|&parent_id| (report.id, parent_id)));
    }

    /// Fails if `reports`, which describe the target of one statement and all its children, lack one of the partitions.
    pub fn check_attached(&self, reports: &[RelationReport]) -> Result<(), String> {
        let reports: BTreeMap<u32, &RelationReport> = reports.iter().map(|report| (report.id, report)).collect();
        let is_target = |report: &&RelationReport| !report.parent_ids.iter().any(|id| reports.contains_key(id));
        match self
            .0
            .iter()
            .find(|(id, parent_id)| !reports.contains_key(id) && reports.get(parent_id).is_some_and(is_target))
        {
            Some((id, _)) => Err(format!("partition {id} was detached by the transaction that attached it")),
            None => Ok(()),
        }
    }
}
