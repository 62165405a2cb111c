# N508: a test limited the time of a large transaction

**Found by** the full test run, on a machine with a load of over 100.

**Symptom.** `keep_routings_when_a_deploy_copies_their_table_for_another_column` timed out in `sync`.

**Cause.** That step has 10 s, to show that an idle PostgreSQL needs no further WAL. Transactions with much WAL are awaited before it. This one has
two rows, but moves 250,000 in the routings, which took 2.3 s at a load of 80.

**Fix.** The tests await such moves like large transactions. Their small transactions keep the limit. An independent review found one loss of strictness: a large
move that completed only with PostgreSQL's idle WAL would pass. No untimed check for that was found, short of pausing PostgreSQL's background writer.

**Test.** The tests in `routing.rs`.
