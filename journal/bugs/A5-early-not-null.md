# A5: a NOT NULL constraint is applied to earlier versions

**Found** by an independent model that tested the PostgreSQL source.
A constraint was validated while the sources restarted, and `NOT IN` ignored a NULL that the log still had.

**Cause.** A new session deployed the current catalog's nullability at its old position.

**Fix.** Since `953ba5e`, a stored column stays nullable until its table is copied (`TableRevision::advance_to`). The conversion of a checkpoint
of `76a3214` still took the catalog's value, and now takes the deployed application's too.

**Test.** `apply_a_not_null_constraint_to_no_earlier_version`. No test covers the conversion.

**Cost.** None.
