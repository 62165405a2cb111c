# N526: a value that a deploy had made unreadable stayed so after the rollback

**Found by** an independent model that tested deploys.

**Symptom.** A query read more columns, so a row exceeded 120 MiB and lost its largest value. After that query was removed, the others still failed on
the value.

**Cause.** Only a change of the row evaluated its size again.

**Fix.** A table with an omitted value is copied when queries read fewer of its columns. That alone failed the script: the copy counted as a
continuation of the old table, so its routings were kept with the omitted value. It now counts as another table.

**Test.** `read_an_omitted_value_once_a_deploy_drops_the_other_columns_of_its_row` among the PostgreSQL tests.

**Cost.** Such a deploy resets the table's subscriptions.
