# N701: one unpublished table stops all queries after a failover

**Found** by an independent model that tested the PostgreSQL source.
The source's role owned no table, and one table was outside the publication. The log neither forked nor reloaded, so the tabs of all
other tables kept a lost commit until an operator published it.

**Cause.** A reload first published every table, and failed if it could not.

**Fix.** A reload omits the tables that lack the publication or the event trigger, before the creation of the slot or in its snapshot.
They are copied beside the stream. A reload adopts a pending deploy only if it can publish its tables, since the deploy would otherwise
replace working queries by waiting ones. The first snapshot still needs every table, and each reload needs the publication.

**Test.** `reload_the_other_tables_while_one_cannot_be_published`.
