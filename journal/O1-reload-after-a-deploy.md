# O1: a deploy that needs another column delays unchanged queries (open)

**Found by** an independent model that tested the engine.

**Symptom.** A new query read one more column of a table with 10M rows. Unchanged queries of that table waited for 5 to 7 s.

**Cause.** An input stores only the columns that queries read. After such a deploy each engine ends the input's views and loads it again,
and both replicas do so at once.

**State.** The script holds since `953ba5e`, but `InputManager::reload_stale_inputs` still discards an input before its replacement is
loaded, so the delay still grows with the input. A fix loads the new layout beside the old one, or lets the replicas take turns. Neither
was attempted, and no test shows the delay.
