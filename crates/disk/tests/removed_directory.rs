//! A directory is removed while its process runs.

use livejoin_disk::{DirectoryConfig, DirectoryDisk, Disk, LaneConfig};

#[test]
fn create_a_removed_directory_again_only_for_a_cache() {
    for is_durable in [false, true] {
        let lanes = [LaneConfig { thread_name: "disk", thread_count: 1, nice_increment: 0 }; 4];
        let config = DirectoryConfig { owner_name: "node", is_durable, reads_ahead: true, lanes };
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("data/rows");
        let disk = DirectoryDisk::open(&path, config, || {}).unwrap();
        let file_system = disk.get_file_system();
        std::fs::remove_dir_all(root.path().join("data")).unwrap();
        assert_eq!(file_system.write_range("first", 0, b"a").is_err(), is_durable);
        if !is_durable {
            std::fs::remove_dir_all(&path).unwrap();
            file_system.write_file("second", &[b"b"]).unwrap();
            assert_eq!(file_system.read_file("second", 0, 1).unwrap(), b"b");
            assert!(DirectoryDisk::open(&path, config, || {}).is_err(), "the new directory is not locked");
        }
    }
}
