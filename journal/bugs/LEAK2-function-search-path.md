# LEAK2: a function read the wrong table on its search path

**Found by** two independent models that compared row level security with PostgreSQL's.

**Symptom.** A policy's helper with `SET search_path = private, public` read `public.members`, and admitted other tenants. `"$user"` selected no schema, and types ignored the path.

**Cause.** The source described only the tables on its own path or with a written schema, and the binder took the others for absent. The review found two more faults: `$user` in the role's
path stood for the source's role, and a view or policy cleared the path that a called function inherits.

**Fix.** [One resolver with explicit answers](../name-resolution.md).

**Tests.** `resolve_each_name_as_postgres_does_or_refuse_its_query`, `close_each_leak_on_the_nodes_of_the_previous_release_too`.

**Cost.** With a subscriber role, `$user` is that role, so a table in the schema of the source's role needs its schema in a query.
