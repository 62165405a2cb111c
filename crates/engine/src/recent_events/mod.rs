//! A ring buffer of the recent events of all views. The promotion of a standby view replays them, and a resume merges them.
//!
//! All views share one buffer, which is bounded in bytes. Each entry links to the previous entry of its view, so a view
//! stores only an [`EventChain`] of 8 bytes, and an idle view costs no time. Eviction does not visit the view.

mod merged_runs;

use std::collections::VecDeque;

use livejoin_progress::Version;
use livejoin_protocol::view::ResultChange;

pub(crate) use self::merged_runs::DeltaMerge;
use self::merged_runs::MergedRun;

/// A delta that exceeds one part in this many of the buffer is not kept, so that one view cannot evict all others at once.
const ENTRY_BYTES_DIVISOR: usize = 64;

/// The fields are those of the same variants of [`livejoin_protocol::view::ViewEvent`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum RecentEvent {
    Delta { commit_unix_time_us: u64, previous_checksum: u64, change: ResultChange },
    Skipped { previous: Version },
    Emptied,
}

/// The sequence number of a view's newest entry. The default has none.
#[derive(Clone, Copy, Default)]
pub(crate) struct EventChain(u64);

struct Entry {
    previous: EventChain,
    version: Version,
    /// `None` starts a chain: the view's events at or below `version` are unknown.
    event: Option<RecentEvent>,
    /// The run that ends with this delta.
    merged_run: Option<Box<MergedRun>>,
}

impl Entry {
    fn get_size_bytes(&self) -> usize {
        let run_bytes = self.merged_run.as_ref().map_or(0, |run| run.get_size_bytes());
        match &self.event {
            Some(RecentEvent::Delta { change, .. }) => size_of::<Self>() + change.body.get_size_bytes() + run_bytes,
            _ => size_of::<Self>(),
        }
    }
}

pub(crate) struct RecentEvents {
    /// The entry at index `i` has the sequence number `evicted_count + 1 + i`.
    entries: VecDeque<Entry>,
    evicted_count: u64,
    /// The highest version of any evicted entry.
    evicted_version: Version,
    size_bytes: usize,
    bytes_max: usize,
}

impl RecentEvents {
    pub fn new(bytes_max: usize) -> Self {
        Self { entries: VecDeque::new(), evicted_count: 0, evicted_version: Version::INITIAL, size_bytes: 0, bytes_max }
    }

    /// Starts the chain of a view whose first result is at `version`.
    pub fn start_chain(&mut self, version: Version) -> EventChain {
        self.push_entry(Entry { previous: EventChain::default(), version, event: None, merged_run: None })
    }

    /// The versions of one chain must not decrease.
    #[inline]
    pub fn add_event(&mut self, chain: &mut EventChain, version: Version, event: RecentEvent) {
        let entry = Entry { previous: *chain, version, event: Some(event), merged_run: None };
        let is_kept = entry.get_size_bytes() <= self.bytes_max / ENTRY_BYTES_DIVISOR;
        *chain = if is_kept { self.push_entry(entry) } else { self.start_chain(version) };
    }

    #[inline]
    fn push_entry(&mut self, entry: Entry) -> EventChain {
        self.size_bytes += entry.get_size_bytes();
        while self.size_bytes > self.bytes_max
            && let Some(evicted) = self.entries.pop_front()
        {
            self.size_bytes -= evicted.get_size_bytes();
            self.evicted_count += 1;
            self.evicted_version = self.evicted_version.max(evicted.version);
        }
        self.entries.push_back(entry);
        EventChain(self.evicted_count + self.entries.len() as u64)
    }

    /// Yields the entries of `chain` that are not evicted, newest first.
    fn iter_entries(&self, chain: EventChain) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.find_entry(chain), |entry| self.find_entry(entry.previous))
    }

    /// Returns the newest entry of `chain`, unless it is evicted.
    fn find_entry(&self, chain: EventChain) -> Option<&Entry> {
        self.entries.get(chain.0.checked_sub(self.evicted_count + 1)? as usize)
    }

    /// Returns every event of `chain` above `version`, oldest first, or `None` if one may be missing.
    pub fn list_events_after(&self, chain: EventChain, version: Version) -> Option<Vec<(Version, &RecentEvent)>> {
        let mut events = Vec::new();
        let mut entries = self.iter_entries(chain).peekable();
        while let Some(entry) = entries.next_if(|entry| entry.version > version) {
            events.push((entry.version, entry.event.as_ref()?));
        }
        events.reverse();
        (entries.peek().is_some() || self.evicted_version <= version).then_some(events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_COUNT: u64 = ENTRY_BYTES_DIVISOR as u64;

    fn create_version(position: u64) -> Version {
        Version::new(Version::INITIAL.timeline, position)
    }

    fn list_positions(events: &RecentEvents, chain: EventChain, position: u64) -> Option<Vec<u64>> {
        let events = events.list_events_after(chain, create_version(position))?;
        Some(events.iter().map(|(version, _)| version.position).collect())
    }

    #[test]
    fn list_events_only_if_none_is_missing() {
        let mut events = RecentEvents::new(ENTRY_COUNT as usize * size_of::<Entry>());
        let mut idle = events.start_chain(create_version(5));
        let mut busy = events.start_chain(create_version(5));
        events.add_event(&mut busy, create_version(6), RecentEvent::Emptied);
        events.add_event(&mut idle, create_version(7), RecentEvent::Emptied);
        events.add_event(&mut busy, create_version(8), RecentEvent::Emptied);
        assert_eq!(list_positions(&events, busy, 4), None);
        assert_eq!(list_positions(&events, busy, 5), Some(vec![6, 8]));
        assert_eq!(list_positions(&events, idle, 6), Some(vec![7]));

        for position in 100..100 + ENTRY_COUNT {
            events.add_event(&mut busy, create_version(position), RecentEvent::Emptied);
        }
        assert_eq!(events.entries.len() as u64, ENTRY_COUNT);
        assert_eq!(list_positions(&events, idle, 6), None);
        assert_eq!(list_positions(&events, idle, 8), Some(vec![]));
        assert_eq!(list_positions(&events, busy, 7), None);
        assert_eq!(list_positions(&events, busy, 8), Some(Vec::from_iter(100..100 + ENTRY_COUNT)));
    }

    #[test]
    fn restart_the_chain_at_an_event_that_is_too_large() {
        let mut events = RecentEvents::new(4 * size_of::<Entry>());
        let mut chain = events.start_chain(create_version(5));
        events.add_event(&mut chain, create_version(6), RecentEvent::Emptied);
        assert_eq!(list_positions(&events, chain, 5), None);
        assert_eq!(list_positions(&events, chain, 6), Some(vec![]));
    }
}
