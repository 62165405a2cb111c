# N74: stalled uploads delay complete requests above 256 KiB

**Found by** an independent model that tested the fix of [H8](H8-stalled-uploads.md).

**Symptom.** Beside 48 chunked uploads that stalled after 300 kB, a complete commit of 300 kB took 31 s.

**Cause.** Each chunked body reserved 16 MiB after its first 256 KiB, so 12 at a time held the capacity until their idle timeout.

**Fix.** A body of up to 16 MiB reserves buffer space in steps of 256 KiB as it arrives. Such reservations alone could deadlock, with all
bodies incomplete. So a body that finds no space also waits for a reservation of its whole size, as before, and takes whichever comes first.

**Tests.** `read_a_long_body_beside_stalled_uploads` and `reserve_the_whole_size_once_the_buffer_space_is_exhausted` in `crates/primary`.

**Cost.** Up to 128 MiB more memory. Uploads that stall after sending that much in total still delay others until their timeouts.
