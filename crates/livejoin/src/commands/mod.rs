//! The subcommands. A role's options and entry point live in its own crate; each tool has a file here.

mod admin;
mod analyze;
mod application;
mod codegen;
mod completions;
mod connection;
mod demo;
mod dev;
mod primary_client;
mod status;
mod subscribe;
mod token;
mod up;

use crate::local::ClusterOptions;
use crate::logging::LoggingOptions;

#[derive(Debug, clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists per process")]
pub enum Command {
    /// Start a temporary cluster with data and traffic, and serve a live board as a web page
    Demo(demo::DemoOptions),
    /// Run a small cluster for development, which deploys each edit of the queries and writes their types
    Dev(dev::DevOptions),
    /// Run a replicated cluster on this machine, one process per node
    Up(ClusterOptions),
    /// Check an application directory, and optionally a PostgreSQL database, for errors
    Check(application::CheckOptions),
    /// Show the plan, indexes and streams of queries
    Explain(application::ExplainOptions),
    /// Write TypeScript types for the parameters and rows of an application's queries
    Codegen(codegen::CodegenOptions),
    /// Show a query's result and keep it current
    Subscribe(subscribe::SubscribeOptions),
    /// Print a JWT for development
    Token(token::TokenOptions),
    /// Run the peak workload at any scale, and check every result
    Bench(livejoin_load::BenchOptions),
    /// Show the nodes, rates, latencies and delays of a running cluster
    Status(status::StatusOptions),
    /// Show the time, memory, disk space and output that each query and tenant costs
    Top(status::top::TopOptions),
    /// Replace the application of a running cluster
    Deploy(admin::DeployOptions),
    /// Discard the commits above a position, and start a new timeline
    Rewind(admin::RewindOptions),
    /// Promote the standby primary, optionally as a stale replica
    Failover(admin::FailoverOptions),
    /// Enable the new formats after all nodes are upgraded; no rollback is possible afterwards
    FinalizeUpgrade(connection::ConnectionOptions),
    /// Copy the application and all rows of a running cluster to a file
    Backup(livejoin_backup::BackupOptions),
    /// Write a backup into an empty log
    Restore(livejoin_backup::RestoreOptions),
    /// Drop the replication slot, publication and event trigger of a stopped cluster from PostgreSQL
    RemoveSlot(livejoin_postgres::RemovalOptions),
    /// Run a simulated primary, which accepts transactions or stands by
    Primary(livejoin_primary::PrimaryOptions),
    /// Run a PostgreSQL source, which follows a database or stands by
    PostgresSource(livejoin_postgres::SourceOptions),
    /// Run one log server
    Log(livejoin_log::LogOptions),
    /// Run one engine
    Engine(livejoin_engine::EngineOptions),
    /// Run a gateway, which serves clients
    Gateway(livejoin_gateway::GatewayOptions),
    /// Print a shell completion script
    Completions(completions::CompletionsOptions),
}

/// Runs on a single-threaded runtime. A command that needs more threads starts them itself.
pub async fn run_command(command: Command, logging: &LoggingOptions) -> anyhow::Result<()> {
    match command {
        Command::Demo(options) => demo::run_demo(&options, logging).await,
        Command::Dev(options) => dev::run_dev(options, logging).await,
        Command::Up(options) => up::run_up(&options, logging).await,
        Command::Check(options) => application::check_application(&options).await,
        Command::Explain(options) => application::explain_queries(&options).await,
        Command::Codegen(options) => codegen::run_codegen(&options).await,
        Command::Subscribe(options) => subscribe::run_subscribe(options).await,
        Command::Token(options) => token::print_token(options),
        Command::Bench(options) => livejoin_load::run_bench(options).await,
        Command::Status(options) => status::run_status(options).await,
        Command::Top(options) => status::top::run_top(options).await,
        Command::Deploy(options) => admin::run_deploy(options).await,
        Command::Rewind(options) => admin::run_rewind(options).await,
        Command::Failover(options) => admin::run_failover(options).await,
        Command::FinalizeUpgrade(options) => admin::finalize_upgrade(options).await,
        Command::Backup(options) => livejoin_backup::run_backup(options).await,
        Command::Restore(options) => livejoin_backup::run_restore(options).await,
        Command::RemoveSlot(options) => livejoin_postgres::remove_slot(options).await,
        Command::Primary(options) => livejoin_primary::run_primary(options).await,
        Command::PostgresSource(options) => livejoin_postgres::run_source(options).await,
        Command::Log(options) => livejoin_log::run_log_server(options).await,
        Command::Engine(options) => livejoin_engine::run_engine(options).await,
        Command::Gateway(options) => livejoin_gateway::run_gateway(options).await,
        Command::Completions(options) => completions::print_completions(&options),
    }
}
