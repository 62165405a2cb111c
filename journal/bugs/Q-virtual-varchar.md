# A virtual generated `varchar` is truncated where PostgreSQL fails

**Found** as a lead, by reading the code.
PostgreSQL 18 accepts the write of a value that is too long, and fails the read.

**Cause.** The source converted to the column's type by an explicit cast instead of an assignment.

**Fix.** Only spaces are truncated. Any other excess makes the value unreadable.

**Test.** `truncate_only_the_spaces_of_a_generated_varchar`, which shows the bug only on PostgreSQL 18.
