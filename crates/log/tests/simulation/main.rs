//! Runs log servers in one process, on a seeded network and in-memory disks, against a model of the log.

mod cluster;
mod corruption;
mod delayed_appends;
mod faults;
mod follower_commits;
mod inline_parts;
mod lagging_readers;
mod lost_checkpoint;
mod many_readers;
mod missing_parts;
mod model;
mod reader;
mod scenarios;
mod writer;
