# N520: a refused deploy cancelled the one before it

**Found by** an independent model that tested deploys.

**Symptom.** A source's edited directory waited for a migration. After a deploy that got status 400, the directory was never deployed.

**Cause.** A request replaced the pending deploy before it was compiled.

**Fix.** Pending deploys form a stack. The newest one proceeds, and the others end only if it succeeds.

**Test.** `continue_the_earlier_deploys_after_a_refused_one` and `replace_the_earlier_deploys_by_a_successful_one` in `crates/postgres`.

**Cost.** A replaced deploy gets its answer only when the later one has succeeded. One that continues starts its copies again.
