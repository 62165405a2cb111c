# N323: a log directory with only its watermark started as empty

**Found by** the developer of the log, from a tester's lead.

**Symptom.** All files but `watermark` were removed from every log directory. The servers created a new log, and the primary served an empty database.

**Cause.** A first start writes `watermark` before `checkpoint`, so that file did not count as evidence of an earlier log.

**Fix.** It counts unless both slots still hold the initial position. The directory has then lost its checkpoint: a single server refuses to
start, and one with peers rebuilds itself or waits.

**Test.** `lost_quorum::create_no_log_in_directories_that_have_only_their_watermarks`.

**Cost.** None.
