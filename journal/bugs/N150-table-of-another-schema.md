# N150: a new table took the rows of a table in another schema

**Found by** an independent model that tested the operator's tools.

**Symptom.** A deploy declared `issues` under `SET search_path TO archive`, above `public.issues`. The new table then had all stored rows.

**Cause.** Stored tables are matched by key. The first declaration of a name got the bare name as its key, whatever its schema.

**Fix.** A stored table that the file still declares keeps its key, and no other table can take it. A table whose declaration only
moves to another search path keeps its rows, as before.

**Test.** `keep_the_stored_table_of_each_schema_in_any_order_of_declarations` in `sql`.

**Cost.** Such a file is parsed twice, and the name by which writes address the two tables depends on which was deployed first.
