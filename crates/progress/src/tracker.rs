//! Derives the frontier of every input from commit records.
//!
//! A record names the inputs that its commits changed, so it proves that all other inputs were idle. The tracker
//! therefore stores one committed frontier, plus a queue for each input with announced updates that have not been
//! delivered. An idle input has no entry: advancing any number of them is one assignment.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::{Frontier, Frontiers, Version};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProgressError {
    #[error("update version {version} is not above frontier {frontier}")]
    UpdateBelowFrontier { version: Version, frontier: Frontier },
    #[error("frontier {frontier} cannot go back to version {version}")]
    FrontierRegression { version: Version, frontier: Frontier },
}

/// An update that a record has announced and that the input's consumer has not received.
#[derive(Debug)]
pub struct Outstanding<Update> {
    /// The input's frontier while this is its oldest outstanding update: the end of the preceding record.
    pub frontier: Frontier,
    pub version: Version,
    pub update: Update,
}

#[derive(Debug)]
pub struct FrontierTracker<Input, Update> {
    committed: Frontier,
    /// Invariant: no queue is empty, and each is in version order.
    outstanding: FxHashMap<Input, VecDeque<Outstanding<Update>>>,
}

impl<Input: Copy + Eq + Hash, Update> FrontierTracker<Input, Update> {
    pub fn new(committed: Version) -> Self {
        Self { committed: Frontier::after(committed), outstanding: FxHashMap::default() }
    }

    /// Returns the frontier of every input without outstanding updates.
    pub fn get_committed_frontier(&self) -> Frontier {
        self.committed
    }

    /// Moves the committed frontier past `version`. Every update up to `version` must have been announced.
    pub fn advance_to(&mut self, version: Version) -> Result<(), ProgressError> {
        if Frontier::after(version) < self.committed {
            return Err(ProgressError::FrontierRegression { version, frontier: self.committed });
        }
        self.committed = Frontier::after(version);
        Ok(())
    }

    /// Holds `input` at the committed frontier until its update at `version` is taken, and returns that update.
    /// Announcing the same version again returns the same update.
    pub fn announce_update(&mut self, input: Input, version: Version) -> Result<&mut Update, ProgressError>
    where
        Update: Default,
    {
        let frontier = self.committed;
        if frontier.is_version_complete(version) {
            return Err(ProgressError::UpdateBelowFrontier { version, frontier });
        }
        let queue = self.outstanding.entry(input).or_default();
        if queue.back().is_none_or(|newest| newest.version != version) {
            queue.push_back(Outstanding { frontier, version, update: Update::default() });
        }
        Ok(&mut queue.back_mut().expect("the queue has the announced update").update)
    }

    /// Returns the outstanding update of `input` whose `get_key` is `key`. Keys must increase with versions.
    pub fn find_update(&mut self, input: Input, key: u64, get_key: impl Fn(&Update) -> u64) -> Option<&mut Update> {
        let queue = self.outstanding.get_mut(&input)?;
        let index = find_key_index(queue.len(), key, |index| get_key(&queue[index].update))?;
        Some(&mut queue[index].update)
    }

    /// Returns the outstanding updates of `input`, oldest first.
    pub fn iter_updates(&self, input: Input) -> impl Iterator<Item = &Update> {
        self.outstanding.get(&input).into_iter().flatten().map(|outstanding| &outstanding.update)
    }

    /// Takes the oldest outstanding update of `input` if `is_complete` holds for it, which advances its frontier.
    pub fn take_update(&mut self, input: Input, is_complete: impl Fn(&Update) -> bool) -> Option<Outstanding<Update>> {
        let queue = self.outstanding.get_mut(&input)?;
        let oldest = queue.pop_front_if(|oldest| is_complete(&oldest.update))?;
        if queue.is_empty() {
            self.outstanding.remove(&input);
        }
        Some(oldest)
    }

    /// Forgets `input`, whose consumer must discard its state, and returns its outstanding updates.
    pub fn remove_input(&mut self, input: Input) -> VecDeque<Outstanding<Update>> {
        self.outstanding.remove(&input).unwrap_or_default()
    }

    /// Returns the oldest outstanding update of each input whose frontier is behind the committed one.
    pub fn get_stalled_inputs(&self) -> impl Iterator<Item = (Input, Frontier, &Update)> {
        self.outstanding.iter().map(|(input, queue)| (*input, queue[0].frontier, &queue[0].update))
    }
}

impl<Input: Eq + Hash, Update> Frontiers<Input> for FrontierTracker<Input, Update> {
    #[inline]
    fn get_frontier(&self, input: Input) -> Frontier {
        self.outstanding.get(&input).map_or(self.committed, |queue| queue[0].frontier)
    }
}

/// Returns the index of `key` among `key_count` increasing keys.
///
/// Each probe of a long queue is a cache miss, and the keys of a lagging input are spread about evenly. So the first probes
/// interpolate, and only the later ones bisect.
fn find_key_index(key_count: usize, key: u64, get_key: impl Fn(usize) -> u64) -> Option<usize> {
    const INTERPOLATION_COUNT_MAX: usize = 6;
    let (mut low, mut high) = (0, key_count.checked_sub(1)?);
    let (mut low_key, mut high_key) = (get_key(low), get_key(high));
    let mut probe_count = 0;
    while low_key < key && key < high_key && low + 1 < high {
        let is_interpolated = probe_count < INTERPOLATION_COUNT_MAX;
        let fraction = if is_interpolated { (key - low_key) as f64 / (high_key - low_key) as f64 } else { 0.5 };
        let index = (low + (fraction * (high - low) as f64) as usize).clamp(low + 1, high - 1);
        match get_key(index) {
            probed_key if probed_key <= key => (low, low_key) = (index, probed_key),
            probed_key => (high, high_key) = (index, probed_key),
        }
        probe_count += 1;
    }
    (low_key == key).then_some(low).or((high_key == key).then_some(high))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_evenly_spread_keys_with_few_probes_and_any_with_a_bounded_number() {
        let even_keys = Vec::from_iter((0..5000_u64).map(|index| 5 * index + index * index % 4));
        let uneven_keys = Vec::from_iter((0..5000).chain([1 << 40]));
        for (keys, read_count_max) in [(&even_keys[..], 6), (&uneven_keys, 21), (&[], 0), (&[7], 2), (&[7, 9], 2)] {
            for key in (0..26_000).chain([1 << 40, u64::MAX]) {
                let read_count = std::cell::Cell::new(0);
                let get_key = |index: usize| {
                    read_count.set(read_count.get() + 1);
                    keys[index]
                };
                assert_eq!(find_key_index(keys.len(), key, get_key), keys.binary_search(&key).ok());
                assert!(read_count.get() <= read_count_max, "{} reads for key {key}", read_count.get());
            }
        }
    }

    fn create_version(position: u64) -> Version {
        Version::new(1, position)
    }

    #[test]
    fn hold_only_the_input_with_an_outstanding_update() {
        let mut tracker = FrontierTracker::<&str, bool>::new(create_version(4));
        tracker.announce_update("issues", create_version(7)).unwrap();
        tracker.advance_to(create_version(8)).unwrap();
        *tracker.announce_update("issues", create_version(9)).unwrap() = true;
        tracker.advance_to(create_version(1_000_000)).unwrap();
        assert_eq!(tracker.get_frontier("users"), Frontier::after(create_version(1_000_000)));
        assert_eq!(tracker.get_frontier("issues"), Frontier::after(create_version(4)));
        assert!(tracker.take_update("issues", |has_arrived| *has_arrived).is_none());

        assert_eq!(tracker.take_update("issues", |_| true).unwrap().version, create_version(7));
        assert_eq!(tracker.get_frontier("issues"), Frontier::after(create_version(8)));
        assert_eq!(tracker.take_update("issues", |_| true).unwrap().version, create_version(9));
        assert_eq!(tracker.get_frontier("issues"), tracker.get_committed_frontier());
        assert_eq!(tracker.get_stalled_inputs().count(), 0);
    }

    #[test]
    fn refuse_updates_and_advances_below_the_frontier() {
        let mut tracker = FrontierTracker::<&str, ()>::new(create_version(4));
        let frontier = Frontier::after(create_version(4));
        assert_eq!(
            tracker.announce_update("issues", create_version(4)),
            Err(ProgressError::UpdateBelowFrontier { version: create_version(4), frontier })
        );
        assert_eq!(
            tracker.advance_to(create_version(3)),
            Err(ProgressError::FrontierRegression { version: create_version(3), frontier })
        );
    }
}
