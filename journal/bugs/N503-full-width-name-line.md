# N503: one comment kept a stored application from opening

**Found by** an independent model that tested the upgrade.

**Symptom.** The queries had `-- name：notes`, with a full-width colon, above `-- name: notes`. `76a3214` took the first for prose. Later builds opened
neither its log nor its backup.

**Cause.** The first line had become an annotation, so the name was defined twice, which is an error of the whole file.

**Fix.** A line with full-width characters names a query only if a statement follows that has no other name. `76a3214` refused such a file, so no
stored one changes its meaning.

**Test.** `take_a_full_width_name_line_without_its_own_statement_for_prose` in `crates/sql`.

**Cost.** None.
