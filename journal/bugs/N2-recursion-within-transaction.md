# N2: a small transaction made a recursive view explode

**Found by** an independent model that tested the disk stores and the new operators.

**Symptom.** One transaction reversed the 41 edges of an acyclic graph. The engine worked for seconds with over 1 GiB, and
the view ended with `result_too_large`.

**Cause.** Insertions and retractions pass through the loop together, so it enumerates the paths of the old and the new graph
combined.

**Fix.** The restart of A26 gives the right result, but only after 4,000,000 rows. The views of a plan with a recursion are
now restarted as soon as one record has doubled the circuit's rows, plus 16,384.

**Tests.** `bound_the_work_of_a_record_whose_partial_states_have_many_paths` in `dataflow`.

**Cost.** A record that really doubles such a circuit evaluates all its views again.
