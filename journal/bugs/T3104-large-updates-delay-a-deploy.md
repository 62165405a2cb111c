# T3104: frequent large updates keep a deploy waiting for its copy (open)

**Found by** a lead from `scripts/postgres_history`, and repeated once on four cores of a shared machine:
`--seed 3104 --duration 50 --large-interval 3 --large-prefix update --deploy-interval 3 --migration-interval 0 --faults`.

**Symptom.** Beside 23 updates of 60,000 rows, a deploy that copied one table took 68 s, and so ended only after the updates. The copy did not restart, and the checker reported no violation.

**Cause.** Not confirmed. By the code, `can_switch_to` needs a commit at which neither the live nor the staged copy has unapplied writes, and each update is applied to both.

**State.** Open. No fix was attempted, there was no control run, and no test shows it.
