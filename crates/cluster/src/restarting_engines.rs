//! Keeps the placement of an engine that restarts, since it returns with its partitions on disk.
//!
//! Gossip shows a restart as a departure and a join. Placement by that list would make the other engines load the partitions
//! for a few seconds, and after a restart of all engines give the first one that returns every view.
//!
//! If both replicas of a partition restart, its views wait. Unless most engines restart, the others then take over early.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_protocol::timing::{ENGINE_ABSENCE_TIMEOUT, ENGINE_RESTART_TIMEOUT};

use crate::{Member, MemberState, Placement};

/// An engine that was serving its partitions, and is now absent or `Joining`.
struct Restart {
    /// Its last announcement.
    member: Member,
    started_at: Instant,
    /// `None` while it is in the member list.
    absent_since: Option<Instant>,
}

impl Restart {
    fn get_deadline(&self, should_take_over: bool) -> Instant {
        let (restart_timeout, absence_timeout) = match should_take_over {
            true => (ENGINE_ABSENCE_TIMEOUT, Duration::ZERO),
            false => (ENGINE_RESTART_TIMEOUT, ENGINE_ABSENCE_TIMEOUT),
        };
        let deadline = self.started_at + restart_timeout;
        self.absent_since.map_or(deadline, |time| deadline.min(time + absence_timeout))
    }
}

/// Derives the members for `Placement` from those that gossip lists.
#[derive(Default)]
pub struct RestartingEngines {
    members: Vec<Member>,
    /// By name.
    restarts: BTreeMap<String, Restart>,
    /// Until this time, every engine that starts to join counts as restarting.
    assumption_deadline: Option<Instant>,
    /// Whether `restarts` may include both replicas of a partition, and at least as many engines are `Ready`.
    should_take_over: bool,
}

impl RestartingEngines {
    pub fn set_members(&mut self, members: &[Member], now: Instant) {
        // If no engine is ready, none has taken over the partitions of a draining one.
        let has_ready_engine = self.members.iter().any(|member| member.state == MemberState::Ready);
        let serving_state = if has_ready_engine { MemberState::Ready } else { MemberState::Draining };
        for member in std::mem::replace(&mut self.members, members.to_vec()) {
            if member.state == serving_state {
                self.add_restart(member, now);
            }
        }
        self.update_restarts(now);
    }

    /// For a process that has restarted itself, and so cannot know which engines were `Ready` before.
    pub fn assume_restarts(&mut self, now: Instant) {
        self.assumption_deadline = Some(now + ENGINE_ABSENCE_TIMEOUT);
        self.update_restarts(now);
    }

    /// Ends the restarts that have timed out, and returns whether there was one.
    pub fn expire_restarts(&mut self, now: Instant) -> bool {
        self.restarts.extract_if(.., |_, restart| restart.get_deadline(self.should_take_over) <= now).count() > 0
    }

    /// Lists each restarting engine as `Ready`, sorted by name.
    pub fn list_members(&self) -> Vec<Member> {
        let other_members = self.members.iter().filter(|member| !self.restarts.contains_key(&member.name)).cloned();
        let restarting_members =
            self.restarts.values().map(|restart| Member { state: MemberState::Ready, ..restart.member.clone() });
        let mut members = Vec::from_iter(other_members.chain(restarting_members));
        members.sort_by(|left, right| left.name.cmp(&right.name));
        members
    }

    fn add_restart(&mut self, member: Member, now: Instant) {
        self.restarts.entry(member.name.clone()).or_insert(Restart { member, started_at: now, absent_since: None });
    }

    fn update_restarts(&mut self, now: Instant) {
        if self.assumption_deadline.is_some_and(|deadline| now < deadline) {
            self.members.clone().into_iter().for_each(|member| self.add_restart(member, now));
        }
        let members_by_name = BTreeMap::from_iter(self.members.iter().map(|member| (&member.name, member)));
        self.restarts.retain(|name, restart| match members_by_name.get(name) {
            Some(&member) => {
                restart.member.clone_from(member);
                restart.absent_since = None;
                member.state == MemberState::Joining
            }
            None => {
                restart.absent_since.get_or_insert(now);
                self.members.iter().all(|member| member.address != restart.member.address)
            }
        });
        let ready_count = self.members.iter().filter(|member| member.state == MemberState::Ready).count();
        self.should_take_over = (2..=ready_count).contains(&self.restarts.len())
            && Placement::new(&self.list_members()).may_hold_both_replicas(|it| self.restarts.contains_key(&it.name));
    }
}

#[cfg(test)]
mod tests {
    use super::MemberState::{Draining, Joining, Ready};
    use super::*;

    /// Takes the state of engine `a` in consecutive lists, each with the time until the next. Returns its state for placement.
    fn find_final_state(
        mut engines: RestartingEngines,
        start: Instant,
        other_state: Option<MemberState>,
        steps: &[(Option<MemberState>, Duration)],
    ) -> Option<MemberState> {
        let mut now = start;
        for &(state, duration) in steps {
            let members = [("a", state), ("b", other_state)].into_iter().filter_map(|(name, state)| {
                let (zone, machine) = Default::default();
                Some(Member { name: name.into(), zone, machine, address: name.into(), state: state? })
            });
            engines.set_members(&Vec::from_iter(members), now);
            now += duration;
            engines.expire_restarts(now);
        }
        engines.list_members().iter().find(|member| member.name == "a").map(|member| member.state)
    }

    #[test]
    fn list_an_engine_as_ready_until_its_restart_times_out() {
        let second = Duration::from_secs(1);
        let was_ready = (Some(Ready), second);
        for (steps, expected_state) in [
            (&[was_ready, (None, second)][..], Some(Ready)),
            (&[was_ready, (None, ENGINE_ABSENCE_TIMEOUT)], None),
            (&[was_ready, (None, second), (Some(Joining), ENGINE_ABSENCE_TIMEOUT)], Some(Ready)),
            (&[was_ready, (Some(Joining), ENGINE_RESTART_TIMEOUT), (Some(Joining), second)], Some(Joining)),
            (&[was_ready, (Some(Joining), ENGINE_RESTART_TIMEOUT - second), (None, second)], None),
            (&[was_ready, (Some(Draining), second)], Some(Draining)),
            (&[was_ready, (Some(Draining), second), (None, second)], None),
            (&[(Some(Joining), second)], Some(Joining)),
        ] {
            assert_eq!(
                find_final_state(Default::default(), Instant::now(), Some(Ready), steps),
                expected_state,
                "{steps:?}"
            );
        }
    }

    #[test]
    fn keep_a_drained_engine_if_no_other_was_ready() {
        let steps = [Some(Ready), Some(Draining), None].map(|state| (state, Duration::from_secs(1)));
        assert_eq!(find_final_state(Default::default(), Instant::now(), Some(Draining), &steps), Some(Ready));
    }

    #[test]
    fn take_over_early_from_a_minority_with_both_replicas_of_a_partition() {
        let second = Duration::from_secs(1);
        for (restarting_indexes, state, elapsed, expected_ready_count) in [
            (&[0, 1][..], Some(Joining), second, 6),
            (&[0, 1], Some(Joining), ENGINE_ABSENCE_TIMEOUT, 4),
            (&[0, 1], None, Duration::ZERO, 4),
            (&[0, 3], Some(Joining), ENGINE_ABSENCE_TIMEOUT, 6),
            (&[0, 3], None, second, 6),
            (&[0, 1, 2, 3], Some(Joining), ENGINE_ABSENCE_TIMEOUT, 6),
        ] {
            let (mut engines, now) = (RestartingEngines::default(), Instant::now());
            for restarting_state in [Some(Ready), state] {
                let members = (0..6).filter_map(|index| {
                    let state = if restarting_indexes.contains(&index) { restarting_state? } else { Ready };
                    let (name, machine) = (index.to_string(), (index % 3).to_string());
                    Some(Member { address: name.clone(), name, zone: String::new(), machine, state })
                });
                engines.set_members(&Vec::from_iter(members), now);
            }
            engines.expire_restarts(now + elapsed);
            let ready_count = engines.list_members().iter().filter(|member| member.state == Ready).count();
            assert_eq!(ready_count, expected_ready_count, "{restarting_indexes:?} {state:?} {elapsed:?}");
        }
    }

    #[test]
    fn assume_a_restart_only_of_the_engines_that_join_soon() {
        let second = Duration::from_secs(1);
        for (delay, expected_state) in [(second, Ready), (ENGINE_ABSENCE_TIMEOUT, Joining)] {
            let (mut engines, now) = (RestartingEngines::default(), Instant::now());
            engines.assume_restarts(now);
            let state = find_final_state(engines, now, None, &[(None, delay), (Some(Joining), second)]);
            assert_eq!(state, Some(expected_state));
        }
    }
}
