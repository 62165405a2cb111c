# H4: one large commit stops the engines behind slow links

**Found by** an independent model that checked recorded histories.

**Symptom.** After a commit of 15 MB, engines with links of 50 Mbit/s received data without end, and no subscription advanced.

**Cause.** A reader closed a link after 1 s without a whole message, and then requested the same parts again.

**Wrong guess.** The reproduction already passed at `953ba5e`, which pushes at most 3 MiB of a record. That only lowered the rate at
which the fault starts.

**Fix.** Received bytes count as liveness, as [H6](H6-slow-link-blocks-repair.md) describes. A reader also left a server whose reports
fell behind the others' while they waited behind a large message, and then the next one for the same reason. While a message is
arriving, it now changes only to a server that it has not left within 10 s. Both rules choose whom to ask, and no frontier depends on them.

**Tests.** `keep_a_link_for_as_long_as_a_message_is_arriving` and `keep_a_server_if_each_falls_behind_within_a_large_message`
in `crates/reader`.

**Cost.** A reader that has left both other servers can stay for up to 10 s on one that sends slowly. [A comparison of servers](../comparing-log-servers.md) has since replaced that limit on changes.
