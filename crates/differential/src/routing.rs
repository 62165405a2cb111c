//! The writer's side: gives an application its routings, and adds their changes to each record.

use livejoin_data::{CLOCK_STREAM, Change, Schema};
use livejoin_sql::Application;
use livejoin_writer::{FanOutLimits, Router, RoutingDeploy, RowStore};

use crate::oracle::Record;

fn create_router() -> Router {
    let mut router = Router::new(0);
    router.set_fan_out_limits(FanOutLimits::UNLIMITED);
    router
}

/// Returns `application` as a writer deploys it into an empty log.
pub fn add_routings(application: &Application) -> Application {
    let deploy =
        RoutingDeploy { previous: &Schema::default(), router: &create_router(), store: &RowStore::new(0), position: 0 };
    let mut schema = Schema::clone(application.get_schema());
    deploy.plan_routings(&mut schema, &application.list_required_routings());
    application.replace_schema(schema)
}

pub fn route_records(application: &Application, records: &[Record]) -> Vec<Record> {
    let (schema, mut store, mut router) = (application.get_schema(), RowStore::new(0), create_router());
    store.set_tables(&schema.tables.iter().map(|table| table.id).collect::<Vec<_>>());
    store.set_child_indexes(schema);
    router.set_schema(schema, &store);
    let route_record = |(record, position): (&Record, u64)| {
        let mut changes: Vec<_> = record.iter().filter(|((stream, _), _)| *stream != CLOCK_STREAM).collect();
        changes.sort_by_key(|(_, row)| row.is_some());
        for ((stream, key), row) in changes {
            router.observe_change(&store, stream.table, key, row.as_deref());
            store.apply_change(*stream, Change { position, key, row: row.as_deref() });
        }
        let mut record = record.clone();
        router.resolve_commit(&store, position, usize::MAX, |stream, change| {
            let replaced = record.insert((stream, change.key.to_vec()), change.row.map(<[u8]>::to_vec));
            assert_eq!(replaced, None, "a commit has one change per stream and key");
        });
        record
    };
    records.iter().zip(1..).map(route_record).collect()
}
