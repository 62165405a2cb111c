//! The applications whose tables had all rows at past positions. A copy or a routing has none before it is complete.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_dataflow::{Dataflow, PastPlans, PlanId};
use livejoin_sql::{Application, withdraw_routings};

use super::{PastRequest, PastTables};

const REPLACED_APPLICATION_COUNT_MAX: usize = 16;

pub(super) struct PastApplication {
    pub application: Arc<Application>,
    pub plans: PastPlans,
}

#[derive(Default)]
pub(crate) struct PastApplications {
    /// The last application before each recent switch to the copy of a table, by the position of that switch.
    replaced: BTreeMap<u64, Arc<Application>>,
    /// By the key in `replaced`, if any, and the position at which their newest routing was complete.
    compiled: BTreeMap<(Option<u64>, u64), Rc<PastApplication>>,
}

impl PastApplications {
    /// Keeps `previous` if `next` switches to the copy of a table, since only the tables of `previous` have a history.
    pub fn handle_deploy(&mut self, previous: &Arc<Application>, next: &Application) {
        self.compiled.clear();
        let copy_position = next.get_schema().complete_position;
        if copy_position > previous.get_schema().complete_position {
            self.replaced.entry(copy_position).or_insert_with(|| previous.clone());
        }
        if self.replaced.len() > REPLACED_APPLICATION_COUNT_MAX {
            self.replaced.pop_first();
        }
    }

    /// Returns the first switch above `position`, if the query of `plan` then read a table that `current` has replaced.
    pub fn find_copy_position(&self, current: &Application, plan: PlanId, position: u64) -> Option<u64> {
        let (&copy_position, application) = self.replaced.range(position + 1..).next()?;
        let mut tables = application.get_query_by_fingerprint(plan.fingerprint)?.list_used_columns().into_keys();
        tables.any(|table| current.get_schema().get_table(table).is_none()).then_some(copy_position)
    }

    /// Returns `None` if `request` reads the tables of `current`.
    pub(super) fn select_application(
        &mut self,
        current: &Arc<Application>,
        request: &PastRequest,
        dataflow: &Dataflow,
    ) -> Option<Rc<PastApplication>> {
        let position = request.as_of.position;
        let copy_position = match request.tables {
            PastTables::Current => return None,
            PastTables::WithoutLaterRoutings => None,
            PastTables::Replaced => self.find_copy_position(current, request.plan, position),
        };
        let application = copy_position.map_or(current, |position| &self.replaced[&position]);
        let completions = application.get_schema().routings.iter().map(|routing| routing.complete_position);
        let routing_position = completions.filter(|completion| *completion <= position).max().unwrap_or(0);
        let compile_application = || {
            let application = match withdraw_routings(application.get_schema(), routing_position) {
                Some(schema) => Arc::new(application.replace_schema(schema)),
                None => application.clone(),
            };
            Rc::new(PastApplication { plans: dataflow.compile_past_plans(&application), application })
        };
        Some(self.compiled.entry((copy_position, routing_position)).or_insert_with(compile_application).clone())
    }
}
