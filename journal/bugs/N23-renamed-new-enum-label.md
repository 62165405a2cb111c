# N23: a new enum label that is renamed causes no copy

**Found** by an independent model that tested the PostgreSQL source.
A label was added, used and renamed between two catalog checks, and the row kept the old name.

**Cause.** Any extension of the labels was accepted.

**Fix.** An extension causes a copy if the index of labels has an entry without a visible row, which a rename leaves.

**Test.** `copy_after_a_new_enum_label_was_renamed_between_two_checks`.

**Cost.** One query per catalog read.
