# T1002: a rebuild overfilled the pool, and open views ended

**Found by** an independent model that tested the fixes of T601 to T604. It was probably a regression of T603's fix.

**Symptom.** Without any commit, 3 or 4 open views with large results ended with `unavailable` when their tenant's next view was refused.

**Cause.** A rebuild outputs the retraction of each result and then the result, and cannot pause. Nothing checked that those copies fit.

**Fix.** A reclamation requests only the rebuilds whose copies fit into the free bytes together.

**Test.** `free_the_capacity_of_a_third_of_a_lane_on_request`.

**Cost.** A lane with larger results keeps its unused capacity until its rows fall to a quarter.
