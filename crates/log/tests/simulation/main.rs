//! Runs log servers in one process, on a seeded network and in-memory disks, against a model of the log.

mod accepted_losses;
mod clean_stops;
mod cluster;
mod corruption;
mod delayed_appends;
mod faults;
mod follower_commits;
mod full_disks;
mod inline_parts;
mod lagging_readers;
mod lost_checkpoint;
mod lost_journal;
mod lost_quorum;
mod many_readers;
mod missing_parts;
mod model;
mod reader;
mod replaced_voters;
mod scenarios;
mod slow_links;
mod writer;
