# H3: the views of a connection displace each other

**Found** by an independent model that tested the engines. After both engines restarted, connections with three busy views
never got another update, while those with one recovered.

**Cause.** A connection that had waited for 3 s dropped each answered view with over 4 changes while another was being
fetched, and fetched it again once that one was answered. With fetches of over a second, no moment had all answers. The
buffer limit of a view had the same effect on views with large changes.

**Fix.** A stall no longer drops a fetch answer that the client has not received. At a view's buffer limit, such a cursor
merges the deltas into its answer, which the size of the result bounds. The merged answer counts toward the subject's unsent
bytes. Beyond those, or the buffer limit over all views, it is still dropped. At first guards were exempt from the merge, so two guards whose results changed
constantly still displaced each other. They are now merged unless that would hide a denial.

**Tests.** `recover_a_connection_whose_busy_views_resume_slowly`, with and without a small buffer, and
`recover_a_connection_whose_busy_guards_resume_slowly`. The random schedules run
with buffers of 0 and 500 bytes, so they check the merged answers against the model.

**Cost.** A connection that stalls during a recovery holds up to one result and `--max-view-buffer-bytes` per view.
