//! Keeps the placement of an engine that restarts, whether it has crashed or was terminated.
//!
//! Gossip shows a restart as a departure and a join. Placement by that list would make the other engines load the partitions
//! for a few seconds, and after a restart of all engines give the first one that returns every view.
//!
//! So an engine keeps its partitions for as long as their other replicas serve them, up to a timeout. A removal is a restart
//! that has timed out. If both replicas of a partition are away, its views wait, and the others take over early.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_protocol::Address;
use livejoin_protocol::timing::{DRAINED_ENGINE_ABSENCE_TIMEOUT, ENGINE_ABSENCE_TIMEOUT, ENGINE_RESTART_TIMEOUT};

use crate::{Member, MemberState, Placement};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It serves each view until another engine does.
    Draining,
    Absent,
    Joining,
}

/// An engine that was `Ready`, and is not.
struct Restart {
    /// Its last announcement.
    member: Member,
    started_at: Instant,
    phase: Phase,
    phase_started_at: Instant,
}

impl Restart {
    fn set_phase(&mut self, phase: Phase, now: Instant) {
        if std::mem::replace(&mut self.phase, phase) != phase {
            self.phase_started_at = now;
        }
    }

    /// Returns whether its last process has announced its exit.
    fn is_terminated(&self) -> bool {
        self.member.state == MemberState::Draining
    }

    fn get_deadline(&self, outages: Outages, is_unreachable: bool) -> Instant {
        let restart_timeout = match (self.phase, outages.present) {
            (Phase::Draining, _) if outages.follows_drains => Duration::ZERO,
            (Phase::Draining, _) | (_, None) => ENGINE_RESTART_TIMEOUT,
            (_, Some(Outage::Majority)) => ENGINE_RESTART_TIMEOUT / 2,
            (Phase::Joining, Some(Outage::Minority)) => ENGINE_ABSENCE_TIMEOUT,
            (Phase::Absent, Some(Outage::Minority)) => Duration::ZERO,
        };
        let phase_timeout = match self.phase {
            Phase::Absent if self.is_terminated() && outages.present.is_none() => DRAINED_ENGINE_ABSENCE_TIMEOUT,
            Phase::Absent => ENGINE_ABSENCE_TIMEOUT,
            Phase::Joining if is_unreachable => ENGINE_ABSENCE_TIMEOUT,
            Phase::Draining | Phase::Joining => restart_timeout,
        };
        (self.started_at + restart_timeout).min(self.phase_started_at + phase_timeout)
    }
}

/// Whether the restarts may include both replicas of a partition.
#[derive(Clone, Copy, Default)]
struct Outages {
    /// Among the engines that are absent or joining.
    present: Option<Outage>,
    /// Among those that are absent or draining, while some `Ready` engine can take their views before they exit.
    follows_drains: bool,
}

#[derive(Clone, Copy)]
enum Outage {
    /// At least as many engines are `Ready`.
    Minority,
    /// The few others would load most partitions, which takes longer than a restart.
    Majority,
}

/// Derives the members for `Placement` from those that gossip lists.
#[derive(Default)]
pub struct RestartingEngines {
    members: Vec<Member>,
    /// By name.
    restarts: BTreeMap<String, Restart>,
    /// Until this time, every engine that starts to join counts as restarting.
    assumption_deadline: Option<Instant>,
    outages: Outages,
}

impl RestartingEngines {
    pub fn set_members(&mut self, members: &[Member], now: Instant) {
        // If no engine is ready, none has taken over the partitions of a draining one.
        let serving_state = if self.count_ready_engines() > 0 { MemberState::Ready } else { MemberState::Draining };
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

    /// Ends the restarts that have timed out, and returns whether there was one. `is_unreachable` tells whether the caller's
    /// links to an address fail, as they do while its engine cannot follow the log.
    pub fn expire_restarts(&mut self, now: Instant, is_unreachable: impl Fn(&Address) -> bool) -> bool {
        let is_expired = |it: &Restart| it.get_deadline(self.outages, is_unreachable(&it.member.address)) <= now;
        let has_expired = self.restarts.extract_if(.., |_, restart| is_expired(restart)).count() > 0;
        if has_expired {
            self.update_outages();
        }
        has_expired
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

    /// Yields the engines of `list_members` that are draining, or have exited after a drain. An address may appear twice.
    pub fn iter_terminated_addresses(&self) -> impl Iterator<Item = &Address> {
        let members = self.members.iter().chain(self.restarts.values().map(|restart| &restart.member));
        members.filter(|member| member.state == MemberState::Draining).map(|member| &member.address)
    }

    fn count_ready_engines(&self) -> usize {
        self.members.iter().filter(|member| member.state == MemberState::Ready).count()
    }

    fn add_restart(&mut self, member: Member, now: Instant) {
        let name = member.name.clone();
        let restart = Restart { member, started_at: now, phase: Phase::Draining, phase_started_at: now };
        self.restarts.entry(name).or_insert(restart);
    }

    fn update_restarts(&mut self, now: Instant) {
        if self.assumption_deadline.is_some_and(|deadline| now < deadline) {
            self.members.clone().into_iter().for_each(|member| self.add_restart(member, now));
        }
        let members_by_name = BTreeMap::from_iter(self.members.iter().map(|member| (&member.name, member)));
        self.restarts.retain(|name, restart| {
            let member = members_by_name.get(name).copied();
            member.into_iter().for_each(|member| restart.member.clone_from(member));
            let phase = match member.map(|member| member.state) {
                Some(MemberState::Ready) => return false,
                Some(MemberState::Draining) => Phase::Draining,
                Some(MemberState::Joining) => Phase::Joining,
                None if self.members.iter().any(|member| member.address == restart.member.address) => return false,
                None => Phase::Absent,
            };
            restart.set_phase(phase, now);
            true
        });
        self.update_outages();
    }

    fn update_outages(&mut self) {
        self.outages = Outages::default();
        if self.restarts.len() < 2 {
            return;
        }
        let placement = Placement::new(&self.list_members());
        let may_hold_both_replicas = |excluded_phase| {
            placement
                .may_hold_both_replicas(|it| self.restarts.get(&it.name).is_some_and(|it| it.phase != excluded_phase))
        };
        let ready_count = self.count_ready_engines();
        let outage = if self.restarts.len() <= ready_count { Outage::Minority } else { Outage::Majority };
        self.outages = Outages {
            present: may_hold_both_replicas(Phase::Draining).then_some(outage),
            follows_drains: ready_count > 0 && may_hold_both_replicas(Phase::Joining),
        };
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
            engines.expire_restarts(now, |_| false);
        }
        engines.list_members().iter().find(|member| member.name == "a").map(|member| member.state)
    }

    #[test]
    fn list_an_engine_as_ready_until_its_restart_times_out() {
        let second = Duration::from_secs(1);
        let (was_ready, was_draining) = ((Some(Ready), second), (Some(Draining), second));
        for (steps, expected_state) in [
            (&[was_ready, (None, second)][..], Some(Ready)),
            (&[was_ready, (None, ENGINE_ABSENCE_TIMEOUT)], None),
            (&[was_ready, (None, second), (Some(Joining), ENGINE_ABSENCE_TIMEOUT)], Some(Ready)),
            (&[was_ready, (Some(Joining), ENGINE_RESTART_TIMEOUT), (Some(Joining), second)], Some(Joining)),
            (&[was_ready, (Some(Joining), ENGINE_RESTART_TIMEOUT - second), (None, second)], None),
            (&[was_ready, was_draining], Some(Ready)),
            (&[was_ready, (Some(Draining), ENGINE_RESTART_TIMEOUT)], Some(Draining)),
            (&[was_ready, was_draining, (None, DRAINED_ENGINE_ABSENCE_TIMEOUT - second)], Some(Ready)),
            (&[was_ready, was_draining, (None, DRAINED_ENGINE_ABSENCE_TIMEOUT)], None),
            (&[was_ready, was_draining, (None, second), (Some(Joining), second), (None, ENGINE_ABSENCE_TIMEOUT)], None),
            (&[(Some(Joining), second), was_draining], Some(Draining)),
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
            engines.expire_restarts(now + elapsed, |_| false);
            let ready_count = engines.list_members().iter().filter(|member| member.state == Ready).count();
            assert_eq!(ready_count, expected_ready_count, "{restarting_indexes:?} {state:?} {elapsed:?}");
        }
    }

    /// Takes the states of the first engines of four that were ready. Returns the names of those that keep their placement.
    fn list_placed_engines(steps: &[&[Option<MemberState>]], elapsed: Duration, is_unreachable: bool) -> String {
        let (mut engines, now) = (RestartingEngines::default(), Instant::now());
        for states in [&[][..]].iter().chain(steps) {
            let members = ["a", "b", "c", "d"].into_iter().enumerate().filter_map(|(index, name)| {
                let (zone, machine) = Default::default();
                let state = states.get(index).copied().unwrap_or(Some(Ready))?;
                Some(Member { name: name.into(), zone, machine, address: name.into(), state })
            });
            engines.set_members(&Vec::from_iter(members), now);
        }
        engines.expire_restarts(now + elapsed, |_| is_unreachable);
        engines.list_members().into_iter().filter(|member| member.state == Ready).map(|member| member.name).collect()
    }

    #[test]
    fn remove_a_draining_engine_only_if_it_would_leave_a_partition_without_a_replica() {
        let [draining, joining] = [Draining, Joining].map(Some);
        for (steps, elapsed, expected_names) in [
            (&[&[draining, draining][..]][..], Duration::ZERO, "cd"),
            (&[&[draining, draining, draining]], Duration::ZERO, "d"),
            (&[&[draining], &[None, draining]], Duration::ZERO, "acd"),
            (&[&[joining, draining]], ENGINE_ABSENCE_TIMEOUT, "abcd"),
            (&[&[draining; 4]], ENGINE_ABSENCE_TIMEOUT, "abcd"),
            (&[&[draining], &[None, None]], Duration::ZERO, "cd"),
            (&[&[draining; 4], &[None, None, None, Some(Ready)]], ENGINE_ABSENCE_TIMEOUT, "d"),
        ] {
            assert_eq!(list_placed_engines(steps, elapsed, false), expected_names, "{steps:?}");
        }
    }

    #[test]
    fn take_over_from_a_joining_majority_only_if_it_is_unreachable() {
        let list_names = |elapsed, is_unreachable| list_placed_engines(&[&[Some(Joining); 3]], elapsed, is_unreachable);
        assert_eq!(list_names(ENGINE_ABSENCE_TIMEOUT, false), "abcd");
        assert_eq!(list_names(ENGINE_ABSENCE_TIMEOUT / 2, true), "abcd");
        assert_eq!(list_names(ENGINE_ABSENCE_TIMEOUT, true), "d");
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
