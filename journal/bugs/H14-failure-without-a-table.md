# H14: a failing query without a table stopped its connection

**Found by** an independent model that tested the engine.

**Symptom.** A guard that cast the claim `"none"` to an integer sent no error. The connection received no further commit, and its
gateway repeated the fetch 10,000 times per second.

**Cause.** A plan without inputs stays at the initial version. The engine replaced that version by the committed one in results, but not
in failures. A gateway retries a failure below its connection's version, and the engine discards one below the newest fork.

**Fix.** Such a view fails at the committed version. That is exact, since it fails at every version, and a fetch starts only once the
committed version has reached its minimum and the newest fork.

**Test.** `values::report_the_failure_of_a_query_or_guard_without_a_table` in `crates/livejoin`.

**Cost.** None.
