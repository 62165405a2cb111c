//! Runs log servers in one process, on a seeded network and in-memory disks, against a model of the log.

mod cluster;
mod faults;
mod lagging_readers;
mod lost_checkpoint;
mod missing_parts;
mod model;
mod reader;
mod scenarios;
mod writer;
