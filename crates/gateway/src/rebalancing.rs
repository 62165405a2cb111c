//! The pace at which tabs return to the homes of their partitions, after a reconnect, a drain or a change of the homes.
//!
//! A tab elsewhere costs the gateways and the engines further views. Nothing waits for its return, so each pass moves few tabs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::PartitionId;

use crate::ConnectionId;

/// The moves of a pass are spread over this time. The peers' vacancies are read as often.
pub(crate) const PASS_INTERVAL: Duration = Duration::from_secs(30);

/// A pass moves at most one in this many connections, or `PASS_MOVE_COUNT_MIN`.
const PASS_MOVE_DIVISOR: usize = 20;
const PASS_MOVE_COUNT_MIN: usize = 30;

/// Bounds what all gateways together add to a home, before its next report shows that it is crowded.
const PARTITION_MOVE_COUNT_MAX: usize = 16;

/// Which tabs a gateway takes back.
pub(crate) enum Vacancy {
    None,
    /// Those of all other partitions.
    Except(Vec<PartitionId>),
}

#[derive(Default)]
pub(crate) struct Rebalancing {
    /// By the name of the gateway. One that has joined since the last report has few tabs.
    vacancies: BTreeMap<String, Vacancy>,
    /// The rest of the pass, each with the name of its home.
    moves: Vec<(ConnectionId, String)>,
    move_interval: Duration,
    next_move_time: Option<Instant>,
    next_pass_time: Option<Instant>,
}

impl Rebalancing {
    /// Also cancels the remaining moves of the pass to a home that takes no more tabs.
    pub fn set_vacancies(&mut self, vacancies: BTreeMap<String, Vacancy>) {
        self.moves.retain(|(_, home_name)| !matches!(vacancies.get(home_name), Some(Vacancy::None)));
        self.vacancies = vacancies;
    }

    /// Ends the pass, and starts the next one after `PASS_INTERVAL`.
    pub fn postpone_moves(&mut self, now: Instant) {
        self.moves.clear();
        self.next_move_time = Some(now);
        self.next_pass_time = Some(now + PASS_INTERVAL);
    }

    pub fn is_pass_due(&self, now: Instant) -> bool {
        self.next_pass_time.is_none_or(|time| time <= now)
    }

    /// `candidates` are those of `connection_count` connections that may move, each with its partition and its home's name.
    pub fn start_pass<'a>(
        &mut self,
        candidates: impl Iterator<Item = (ConnectionId, PartitionId, &'a str)>,
        connection_count: usize,
        now: Instant,
    ) {
        self.postpone_moves(now);
        let move_count_max = (connection_count / PASS_MOVE_DIVISOR).max(PASS_MOVE_COUNT_MIN);
        let mut move_counts = BTreeMap::<PartitionId, usize>::new();
        let accepted = candidates.filter(|(_, partition, home_name)| {
            let move_count = move_counts.entry(*partition).or_default();
            *move_count += 1;
            *move_count <= PARTITION_MOVE_COUNT_MAX
                && self.vacancies.get(*home_name).is_none_or(|vacancy| match vacancy {
                    Vacancy::None => false,
                    Vacancy::Except(partitions) => !partitions.contains(partition),
                })
        });
        self.moves = accepted.take(move_count_max).map(|(id, _, home_name)| (id, home_name.to_owned())).collect();
        self.move_interval = PASS_INTERVAL / move_count_max as u32;
    }

    pub fn take_due_move(&mut self, now: Instant) -> Option<(ConnectionId, String)> {
        *self.next_move_time.as_mut().filter(|time| **time <= now)? += self.move_interval;
        self.moves.pop()
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    /// Returns the number of moves in each second of one pass over 10,000 tabs of `partition_count` partitions.
    fn count_moves(partition_count: u32, vacancy: Vacancy) -> Vec<usize> {
        let (mut ids, now) = (SlotMap::<ConnectionId, ()>::default(), Instant::now());
        let mut rebalancing = Rebalancing { vacancies: [("home".to_owned(), vacancy)].into(), ..Default::default() };
        let candidates = (0..10_000).map(|index| (ids.insert(()), PartitionId(index % partition_count), "home"));
        rebalancing.start_pass(candidates, 10_000, now);
        let count_due_moves =
            |seconds| std::iter::from_fn(|| rebalancing.take_due_move(now + Duration::from_secs(seconds))).count();
        (1..=PASS_INTERVAL.as_secs()).map(count_due_moves).collect()
    }

    #[test]
    fn move_a_twentieth_of_the_tabs_evenly_in_one_pass() {
        let counts = count_moves(1000, Vacancy::Except(Vec::new()));
        assert_eq!(counts.iter().sum::<usize>(), 500);
        assert!(counts.iter().all(|count| (16..=17).contains(count)), "{counts:?}");
    }

    #[test]
    fn cancel_the_moves_to_a_home_that_stops_taking_tabs_during_a_pass() {
        let (mut ids, now) = (SlotMap::<ConnectionId, ()>::default(), Instant::now());
        let (mut rebalancing, end_time) = (Rebalancing::default(), now + PASS_INTERVAL);
        rebalancing.start_pass(["a", "b"].into_iter().map(|name| (ids.insert(()), PartitionId(0), name)), 2, now);
        rebalancing.set_vacancies([("a".to_owned(), Vacancy::None)].into());
        let home_names = Vec::from_iter(std::iter::from_fn(|| rebalancing.take_due_move(end_time)).map(|it| it.1));
        assert_eq!(home_names, ["b"]);
    }

    #[test]
    fn move_no_tab_to_a_home_without_room_and_few_of_one_partition() {
        let vacancies = [Vacancy::None, Vacancy::Except(vec![PartitionId(0)]), Vacancy::Except(Vec::new())];
        assert_eq!(vacancies.map(|vacancy| count_moves(2, vacancy).iter().sum::<usize>()), [0, 16, 32]);
    }
}
