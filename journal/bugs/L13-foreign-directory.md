# L13: a server deleted the directory of another log

**Found by** a review of the documents, and shown by an independent model.

**Symptom.** A log server was started on another log's directory whose checkpoint was corrupt. It rebuilt itself and deleted the only
copy of that log.

**Cause.** Only the checkpoint named the log. The deletion rested on the peers having all of *their* log.

**Fix.** The file `identity` names the log and the layout. Without a checkpoint, a directory is refused by it as it would be by the
checkpoint, and no file changes. Quarantined files are deleted only if it names the log that was rebuilt. If it is missing or corrupt, as
in a directory of `76a3214`, they are renamed to `retained-*` and kept. The identity is written only after that, so a crash cannot make
it vouch for foreign files.

**Tests.** `lost_checkpoint::refuse_the_directory_of_another_log_without_its_checkpoint` and
`keep_the_files_of_a_directory_whose_log_is_unknown`.

**Cost.** One small file. Retained files use disk space until an operator removes them.
