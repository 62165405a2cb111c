//! Runs the procedures of docs/guide and the operator's view on real processes, under traffic.

mod backup;
mod clock;
mod cluster;
mod commands;
mod compatibility;
mod disputed_queries;
mod expected_failures;
mod log_choice;
mod monitoring;
mod procedures;
mod raw_writer;
mod restored_disks;
mod traffic;
#[cfg(debug_assertions)]
mod upgrades;

/// Runs `test` on a runtime in which `spawn_local` works.
fn run_test(test: impl Future<Output = ()>) {
    let run_to_end = async {
        test.await;
        Ok(())
    };
    livejoin_runtime::block_on_local(run_to_end).unwrap();
}
