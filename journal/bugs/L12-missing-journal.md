# L12: a single server started without its last journal file

**Found by** an independent model that tested the log.

**Symptom.** With its journal file missing, a single log server was ready without 164 of 500 commits, and reused their versions.

**Cause.** A checkpoint names a journal file that the next write creates, so an absent file was a normal state.

**Fix.** The file `watermark` holds the journal's durable end. It is written after a frame's fsync and before the frame is
acknowledged, so a journal that ends before it has lost data. A single server then refuses to start and changes no journal or data
file. A server with peers marks only the first frame of each file, and [is rebuilt](L2-failed-fsync.md). The watermark exists
before the first checkpoint, so its own absence is damage too.

A directory of `76a3214` has no watermark, and gets one at its first start. A journal file that was lost before that cannot be noticed.

**Rejected.** Creating the next journal file before the checkpoint detects a missing file, but not [a lost end](Q-bad-sector-as-torn-write.md).

**Tests.** `lost_journal` in the log's simulation, and `faults::survive_random_faults_around_replacements`.

**Cost.** A single server has two fsyncs per journal write instead of one. With peers, one more per 32 MiB.
