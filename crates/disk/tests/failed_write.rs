//! A write that fails after it has created its temporary file.

use livejoin_disk::{DirectoryConfig, DirectoryDisk, Disk, LaneConfig};

#[test]
fn remove_the_temporary_file_of_a_failed_write() {
    let lanes = [LaneConfig { thread_name: "disk", thread_count: 1, nice_increment: 0 }; 4];
    let config = DirectoryConfig { owner_name: "node", is_durable: true, reads_ahead: true, lanes };
    let root = tempfile::tempdir().unwrap();
    let disk = DirectoryDisk::open(root.path(), config, || {}).unwrap();
    // A file cannot replace a directory, so the rename fails.
    std::fs::create_dir(root.path().join("data")).unwrap();
    disk.get_file_system().write_file("data", &[b"bytes"]).unwrap_err();
    let mut file_names = disk.get_file_system().list_files().unwrap();
    file_names.sort();
    assert_eq!(file_names, ["data", "lock"]);
}
