//! Before the finalization, a gateway of the previous release can fetch a query that an upgraded engine refuses.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_data::Schema;
use livejoin_progress::Version;
use livejoin_protocol::view::{EndCause, Fetch, ViewEvent, ViewId, ViewRequest, ViewResponse};
use livejoin_protocol::{Address, Message};
use livejoin_runtime::{ClientOptions, LinkEncryption, run_client};
use livejoin_sql::{Application, ApplicationSource, LEGACY_CLUSTER_VERSION};
use serde_json::Value;

use crate::cluster::{Cluster, SCHEMA, SECRET};
use crate::raw_writer::commit_records;
use crate::run_test;

/// `540a432` accepts an optional claim in `LIMIT`.
const QUERIES: &str = "-- name: ids\n-- default: :jwt_limit = NULL\nSELECT id FROM notes ORDER BY id LIMIT :jwt_limit";

/// Sends one fetch with a fingerprint that the engine does not know.
struct LegacyGateway {
    engine_address: Address,
    is_connected: bool,
    end_cause: Option<EndCause>,
}

impl Node for LegacyGateway {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            Message::ViewResponse(ViewResponse::Context(_)) => {
                let fetch = Fetch {
                    request_id: 1,
                    view: ViewId(1),
                    query_fingerprint: 1,
                    parameters: Default::default(),
                    minimum_version: Version::INITIAL,
                    resume: None,
                    tenant: String::new(),
                    is_standby: false,
                };
                environment.send_message(link, ViewRequest::Fetch(vec![fetch]).into());
            }
            Message::ViewResponse(ViewResponse::Batch(batch)) => {
                for event in batch.events {
                    if let ViewEvent::Ended { cause, .. } = event {
                        self.end_cause = Some(cause);
                    }
                }
            }
            _ => {}
        }
    }

    fn handle_link_closed(&mut self, _environment: &mut dyn Environment, _link: LinkId) {
        self.is_connected = false;
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        if !std::mem::replace(&mut self.is_connected, true) {
            let link = environment.open_link(&self.engine_address);
            environment.send_message(link, ViewRequest::Hello.into());
        }
        environment.get_time() + Duration::from_secs(1)
    }

    fn is_ready(&self) -> bool {
        self.end_cause.is_some()
    }

    fn get_status(&self, _environment: &dyn Environment) -> Value {
        Value::Null
    }
}

#[test]
fn fail_the_fetch_of_a_query_that_only_the_gateway_compiles() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        commit_records(&cluster, |writer, environment| {
            let source = ApplicationSource { schema_sql: SCHEMA.to_owned(), ..ApplicationSource::default() };
            let schema = Schema::clone(Application::compile(&source, None).unwrap().get_schema());
            let schema = Schema { cluster_version: LEGACY_CLUSTER_VERSION, ..schema };
            let application = Application::compile_each_query(schema.into(), QUERIES).unwrap();
            writer.add_deploy(environment, 0, application.encode().into());
        })
        .await;
        cluster.start_nodes(&["primary-0", "engine-0"]).await;

        let (log_servers, cluster_secret) = (cluster.list_log_servers(), SECRET.parse().unwrap());
        let options = ClientOptions { log_servers, cluster_secret, link_encryption: LinkEncryption::Always };
        let engine_address = cluster.get_link_address("engine-0");
        let gateway = LegacyGateway { engine_address, is_connected: false, end_cause: None };
        let cause = run_client(&options, gateway, Node::is_ready).await.inspect_node(|it| it.end_cause.clone());
        assert!(matches!(&cause, Some(EndCause::Failed { code, .. }) if code == "unavailable"), "{cause:?}");
    });
}
