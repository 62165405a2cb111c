//! The board query on differential-dataflow: one worker and one dataflow, with subscriptions as rows.
//!
//! It does less than the query asks: its input has before-images, and it neither sorts nor limits the rows.

use std::cell::Cell;
use std::rc::Rc;

use differential_dataflow::input::{Input, InputSession};
use differential_dataflow::operators::CountTotal;
use timely::dataflow::ProbeHandle;

use crate::support::measure_cpu_time;
use crate::workload::{STATUS_DONE, TableRow, Write};
use crate::{Measurement, hash_result_row};

type Issue = (i64, (i64, Option<i64>, i64, i64, i64));

struct Inputs {
    projects: InputSession<u64, (i64, ()), isize>,
    users: InputSession<u64, (Option<i64>, i64), isize>,
    issues: InputSession<u64, Issue, isize>,
    comments: InputSession<u64, i64, isize>,
}

impl Inputs {
    fn apply_record(&mut self, writes: &[Write], time: u64) {
        let rows = writes.iter().flat_map(|&(old, new)| [old.zip(Some(-1)), new.zip(Some(1))]).flatten();
        for (row, weight) in rows {
            match row {
                TableRow::User { id, name, .. } => self.users.update((Some(id), name), weight),
                TableRow::Issue { id, project, assignee, title, status, priority, .. } => {
                    self.issues.update((project, (id, assignee, title, status, priority)), weight);
                }
                TableRow::Comment { issue, .. } => self.comments.update(issue, weight),
            }
        }
        advance_input(&mut self.projects, time);
        advance_input(&mut self.users, time);
        advance_input(&mut self.issues, time);
        advance_input(&mut self.comments, time);
    }
}

fn advance_input<D: differential_dataflow::Data>(input: &mut InputSession<u64, D, isize>, time: u64) {
    input.advance_to(time);
    input.flush();
}

pub fn run_differential(project_count: i64, rows: &[Write], records: &[Vec<Write>]) -> Measurement {
    let config = timely::WorkerConfig::default();
    let allocator = timely::communication::Allocator::Thread(Default::default());
    let mut worker = timely::worker::Worker::new(config, allocator, None);
    let (probe, checksum) = (ProbeHandle::new(), Rc::new(Cell::new(0u64)));
    let mut inputs = worker.dataflow::<u64, _, _>(|scope| {
        let (projects_input, projects) = scope.new_collection();
        let (users_input, users) = scope.new_collection();
        let (issues_input, issues) = scope.new_collection();
        let (comments_input, comments) = scope.new_collection();
        let open_issues = issues.filter(|issue: &Issue| issue.1.3 != STATUS_DONE);
        let rows = open_issues.join_map(projects, |_, &(id, assignee, title, status, priority), _| {
            (assignee, (id, title, status, priority))
        });
        // Both right sides are unique, so a left join adds the matches and retracts their unmatched forms.
        let matches = rows.clone().join_map(users, |_, &row, &name| (row, name));
        let matches = matches.explode(|(row, name)| [((row, Some(name)), 1isize), ((row, None), -1)]);
        let rows = rows.map(|(_, row)| (row, None)).concat(matches).map(|row| (row.0.0, row));
        let matches = rows.clone().join_map(comments.count_total(), |_, &row, &count| (row, count));
        let matches = matches.explode(|(row, count)| [((row, count), 1isize), ((row, 0), -1)]);
        let checksum = checksum.clone();
        let rows = rows.map(|(_, row)| (row, 0)).concat(matches).consolidate();
        let rows = rows.inspect(move |&((((id, title, status, priority), name), count), _, weight)| {
            let hash = hash_result_row([Some(id), Some(title), Some(status), Some(priority), name, Some(count as i64)]);
            checksum.set(checksum.get().wrapping_add(hash.wrapping_mul(weight as u64)));
        });
        rows.probe_with(&probe);
        Inputs { projects: projects_input, users: users_input, issues: issues_input, comments: comments_input }
    });
    (0..project_count).for_each(|project| inputs.projects.insert((project, ())));
    let mut apply_record = |writes: &[Write], time: u64| {
        inputs.apply_record(writes, time);
        worker.step_while(|| probe.less_than(&time));
    };
    apply_record(rows, 1);
    let cpu_time = measure_cpu_time(|| records.iter().zip(2..).for_each(|(writes, time)| apply_record(writes, time)));
    Measurement { cpu_time, checksum: checksum.get() }
}
