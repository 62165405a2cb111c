# A restore from a pipe reported a truncated file

**Found by** an independent model that tested the product, as a lead.

**Symptom.** `livejoin restore --input /dev/stdin` refused an intact backup.

**Cause.** The restore opens its input twice, to verify all of it before it writes. Two readers of a pipe share its bytes.

**Fix.** An input that is no regular file is first copied to a temporary file without a name.

**Test.** `restore_a_released_backup_from_a_pipe`.

**Cost.** A pipe needs the backup's size in `TMPDIR`.
