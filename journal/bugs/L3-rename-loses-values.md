# L3: a rename in a deploy loses the stored values

**Found by** a model that reproduced the admitted and suspected bugs.

**Symptom.** After a deploy that renamed a column or a table, its values were gone, and `check --previous-app` had printed no warning.

**Cause.** Tables and columns are matched by name, so a rename is a drop and an addition, and a drop needed no request.

**Fix.** Commit `953ba5e` made `compile_source` refuse a schema that lacks a stored table or column, unless the request names it in `drop`.
Deploys of a directory take the same path and can name nothing. `check --previous-app` lists each name.

**Test.** `deploys::keep_stored_tables_and_columns_unless_the_request_names_them` in `crates/primary`.

**Cost.** An intended drop needs `--drop`.
