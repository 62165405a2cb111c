# K16: engines that join together load a multiple of their share

**Found by** a measurement of scaling out: each joining engine loaded 49 to 69% of all rows.

**Cause.** A joining engine loaded what would be routed to it if it were the next to become ready. With two ready engines that is two thirds
of the partitions, however many others join.

**Fix.** If that exceeds 150% of the final share, joining engines load only the final share. Ready engines keep what they have until no engine
is joining, so each partition keeps two loaded replicas. Gateways already prefer an engine that reports the partition. Placement affects no result.

**Test.** `load_only_the_final_share_and_keep_two_ready_replicas_while_many_engines_join` in `crates/cluster`. It replaces the expected failure,
which allowed twice the final share.

**Cost.** The old engines free their rows only when the last joining engine is ready or stopped. A gateway without a link to an engine that has
the partition still makes its first choice load it on demand.
