# N812: `check` accepted further guards that one element satisfies

**Found by** an independent model that tested the fix of N745.

**Symptom.** A client read another project by adding it to a list, under guards such as `:ids = '{}' OR (SELECT max(...)) > 0`, or `bool_and` over its own rows.

**Cause.** An analysis derived how each expression responds to one more element. It had to accept or refuse what it did not recognize. Accepting
leaked, and refusing rejected sound guards ([N980](N980-sound-alternatives-are-refused.md)).

**Fix.** The analysis is deleted. [The guard is evaluated for each element](../guards.md).

**Tests.** `require_the_guard_for_each_element_of_an_array` in `livejoin`, and `bind_a_guard_for_each_combination_of_elements` in `sql`.

**Cost.** One guard view per element, and so a limit on the elements.
