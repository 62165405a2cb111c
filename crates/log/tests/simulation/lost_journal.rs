//! Journals that have lost frames which were durable.

use std::time::Duration;

use livejoin_log::{FileSystem, LogError, MemoryDisk};
use rand::Rng;

use crate::cluster::Cluster;
use crate::scenarios::start_loaded_cluster;

#[derive(Clone, Copy, Debug)]
pub enum JournalDamage {
    MissingFile,
    Truncation,
    ZeroedEnd,
}

const DAMAGES: [JournalDamage; 3] = [JournalDamage::MissingFile, JournalDamage::Truncation, JournalDamage::ZeroedEnd];

impl JournalDamage {
    pub fn choose_damage(random: &mut impl Rng) -> Self {
        DAMAGES[random.random_range(0..DAMAGES.len())]
    }

    /// Damages the last journal file, if there is one.
    pub fn apply_to_disk(self, disk: &MemoryDisk) {
        let Some(name) = disk.list_files().unwrap().into_iter().rfind(|name| name.starts_with("journal-")) else {
            return;
        };
        let length = disk.get_file_bytes(&name).unwrap();
        let offset = length.saturating_sub(512);
        let result = match self {
            Self::MissingFile => disk.remove_file(&name),
            Self::Truncation => disk.truncate_file(&name, offset),
            Self::ZeroedEnd => disk.write_range(&name, offset, &vec![0; (length - offset) as usize]),
        };
        result.unwrap();
    }
}

fn stop_with_damage(mut cluster: Cluster, damage: JournalDamage) -> Cluster {
    cluster.stop_writers();
    // After a start without a checkpoint, the journal file ends with the new term, and not with recycled bytes.
    let (mut restart_count, mut previous_names) = (0, Vec::new());
    while restart_count < 2 || previous_names != cluster.list_files(0, "journal-") {
        previous_names = cluster.list_files(0, "journal-");
        cluster.crash_server(0);
        cluster.start_server(0).unwrap();
        cluster.wait_until_ready();
        restart_count += 1;
    }
    cluster.crash_server(0);
    damage.apply_to_disk(&cluster.hosts[0].disk);
    cluster
}

#[test]
fn refuse_a_journal_that_has_lost_its_end_without_peers() {
    for damage in DAMAGES {
        let mut cluster = stop_with_damage(start_loaded_cluster(1, 1), damage);
        let expected_files = ["journal-", "data-"].map(|prefix| cluster.read_files(0, prefix));
        let result = cluster.start_server(0);
        assert!(matches!(result, Err(LogError::JournalLoss { .. })), "{damage:?}: {result:?}");
        assert!(["journal-", "data-"].map(|prefix| cluster.read_files(0, prefix)) == expected_files);
    }
}

#[test]
fn fork_and_keep_the_damaged_journal_when_an_operator_accepts_its_loss() {
    let mut cluster = Cluster::start_with_config(1, 1, |config| config.retention = Duration::from_secs(360));
    cluster.wait_for_commits(300);
    let mut cluster = stop_with_damage(cluster, JournalDamage::ZeroedEnd);
    let expected_bytes = cluster.read_files(0, "journal-").pop_last().unwrap().1;
    cluster.paused_nodes.extend(1..4);
    cluster.hosts[0].config.accepts_data_loss = true;
    cluster.start_server(0).unwrap();
    cluster.wait_for_quarantine_removal();
    let lost_timeline = cluster.model.get_head().version.timeline;
    assert!(cluster.list_statuses()[0]["version"][0].as_u64() > Some(lost_timeline.into()));
    assert!(cluster.read_files(0, "retained-").into_values().any(|bytes| bytes == expected_bytes));
}

#[test]
fn repair_a_journal_that_has_lost_its_end_from_peers() {
    for damage in DAMAGES {
        let mut cluster = stop_with_damage(start_loaded_cluster(1, 3), damage);
        cluster.writers.iter_mut().for_each(|writer| writer.is_generating = true);
        cluster.start_server(0).unwrap();
        cluster.verify_convergence();
        cluster.wait_for_quarantine_removal();
        assert!(cluster.list_files(0, "retained-").is_empty());
    }
}
