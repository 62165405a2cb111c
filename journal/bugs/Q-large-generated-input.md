# A small generated value fails if its input exceeds 16 MiB

**Found** as a lead. `body ->> 'title'` of a large `jsonb` value was unreadable.

**Cause.** The limit of stored values also applied to inputs.

**Fix.** A string or JSON input of any size is evaluated, and only the result is limited.

**Test.** `compute_a_small_generated_value_from_an_input_above_the_size_limit`.

**Cost and limits.** The input is not stored, so an update that omits it and changes another input copies the table. Arrays and intermediate results keep the limit.
