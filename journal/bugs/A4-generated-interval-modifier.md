# A4: a generated interval ignores its precision

**Found** by an independent model that tested the PostgreSQL source.
A generated `interval(0)` showed `00:29:59.7` for `00:30:00`.

**Cause.** livejoin's interval type has no modifier, which is harmless only for values that PostgreSQL has already adjusted.

**Fix.** `interval_modifier.rs` truncates and rounds as PostgreSQL does. A generated array of such intervals is refused.

**Test.** `apply_the_fields_and_precision_of_an_interval`.

**Cost.** None.
