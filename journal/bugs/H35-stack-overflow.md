# H35: a long operator chain overflowed the stack

**Found by** an independent model that tested the SQL layer.

**Symptom.** `EXISTS (SELECT id ISNULL ISNULL ...)` with 9,900 operators aborted `check` and both primaries.

**Cause.** The parser builds a chain as a tree of that depth, and the binder cloned it before it checked the depth.
Comparisons of subqueries and window definitions recurse in the same way, also on chains of `OR`, which are valid at any
length.

**Fix.** Parsing, binding and dropping a tree run on a stack whose size follows the number of tokens (`stacker`). An earlier
depth check would not have covered the valid chains.

**Tests.** `compile_or_refuse_the_longest_operator_chains` in `sql`.

**Cost.** One mapping of 2 to 158 MiB of address space per compiled statement, of which only the used pages take memory.
