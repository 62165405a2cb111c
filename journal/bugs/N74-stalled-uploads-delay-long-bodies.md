# N74: stalled uploads delay complete requests above 256 KiB

**Found by** an independent model that tested the fix of [H8](H8-stalled-uploads.md).

**Symptom.** Beside 48 chunked uploads that stalled after 300 kB, a complete commit of 300 kB took 31 s.

**Cause.** Each chunked body reserved 16 MiB after its first 256 KiB, so 12 at a time held the capacity until their idle timeout.

**Fix.** A body of up to 16 MiB reserves buffer space in steps of 256 KiB as it arrives. Such reservations alone could deadlock, with all
bodies incomplete. So a body that finds no space also waits for a reservation of its whole size, as before, and takes whichever comes first.

Uploads that stalled after sending 128 MiB in total still delayed others by 8 s. While both kinds of space are exhausted, a body that holds
some is now abandoned after 1 s without a byte. Some wait must remain, since memory is bounded and only time shows that an upload has stalled.

**Tests.** `read_a_long_body_beside_stalled_uploads`, `abandon_stalled_uploads_whose_space_others_wait_for` and
`reserve_the_whole_size_once_the_buffer_space_is_exhausted` in `crates/primary`.

**Cost.** Up to 128 MiB more memory. Uploads that stall after sending that much in total delay others by 1 s, and a sender that pauses then gets 503.
