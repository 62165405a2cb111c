//! Which transactions a snapshot of PostgreSQL sees.

use std::str::FromStr;

use crate::error::SourceError;

/// The value of `pg_current_snapshot()`, reduced to the 32-bit ids that the replication stream has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct XidSnapshot {
    /// No transaction from this id on had ended.
    pub end_xid: u32,
    /// The top-level transactions below `end_xid` that had not ended.
    pub running_xids: Vec<u32>,
}

impl XidSnapshot {
    /// Returns whether the top-level transaction `xid` had ended. If it has committed, the snapshot has its changes.
    pub fn has_ended(&self, xid: u32) -> bool {
        is_xid_before(xid, self.end_xid) && !self.running_xids.contains(&xid)
    }

    /// Returns the transactions that had ended for this snapshot, but not for `other`.
    pub fn list_xids_hidden_from(&self, other: &Self) -> Vec<u32> {
        let later_xids = (0..).map(|offset| other.end_xid.wrapping_add(offset));
        let later_xids = later_xids.take_while(|&xid| is_xid_before(xid, self.end_xid));
        other.running_xids.iter().copied().chain(later_xids).filter(|&xid| self.has_ended(xid)).collect()
    }
}

/// Compares as PostgreSQL does across a wraparound.
pub(crate) fn is_xid_before(xid: u32, other: u32) -> bool {
    xid.wrapping_sub(other).cast_signed() < 0
}

impl FromStr for XidSnapshot {
    type Err = SourceError;

    fn from_str(text: &str) -> Result<Self, SourceError> {
        let create_error = || SourceError::Response(format!("{text:?} is no snapshot"));
        let fields = text.split([':', ',']).filter(|field| !field.is_empty());
        let xids: Option<Vec<u32>> = fields.map(|field| field.parse::<u64>().ok().map(|xid| xid as u32)).collect();
        match xids.as_deref() {
            Some([_, end_xid, running_xids @ ..]) => {
                Ok(Self { end_xid: *end_xid, running_xids: running_xids.to_vec() })
            }
            _ => Err(create_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compare_ids_across_a_wraparound() {
        let snapshot: XidSnapshot = "4294967290:4294967301:4294967290,4294967299".parse().unwrap();
        let xids = [4_294_967_289, 4_294_967_290, 4_294_967_291, 3, 4, 5, 6];
        assert_eq!(xids.map(|xid| snapshot.has_ended(xid)), [true, false, true, false, true, false, false]);
    }
}
