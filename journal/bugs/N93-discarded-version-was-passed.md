# N93: a discarded version confirms a missing write

**Found** by an independent model that tested the PostgreSQL source. After a failover, `sync` succeeded in a tab that had neither
the write nor the fork.

**Cause.** For an ambiguous LSN, the fix of A10 returned that position on the former timeline, which the tab had passed.

**Fix.** It returns a position that no timeline reaches, so the tab waits until it learns of the fork, and then gets `rewound`.

**Test.** `resolve_an_ambiguous_lsn_to_no_version_that_a_lagging_tab_has_passed`.

**Cost and limits.** None.
