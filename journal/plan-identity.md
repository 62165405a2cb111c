# A plan's identity

**Problem.** Engines keep a query's views across a deploy if its fingerprint and plan revision are unchanged. Both missed changes ([LEAK1](bugs/LEAK1-definition-at-another-reference.md)).

| Option | Outcome |
| --- | --- |
| Always compare the plans | Rejected. A plan numbers a variable for each column of each table, so an added column that no query reads would rebuild all views of its table |
| Hash the trace only where a set is ambiguous, to avoid a reset at `finalize-upgrade` | Rejected. Two views that exchange their definitions have equal sets, and neither state looks ambiguous |
| Hash the binder's ordered trace of tables, definitions and types | Chosen |

The revision is local to a process, so it has the trace at version 12 too. That closes the leak on each upgraded engine. A resume then finds another checksum, and is reset.

The fingerprint now depends on the order in which the binder resolves names. The golden file `definition_queries` fixes that order; its version 12 was computed by the release.
