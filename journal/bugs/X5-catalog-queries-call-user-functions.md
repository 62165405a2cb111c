# X5: catalog queries call functions of other roles

**Found** by an independent model that tested the PostgreSQL source.
`public.format(text, name, name)` matched better than the built-in function, and ran as livejoin's role.

**Cause.** The source's statements ran on the role's `search_path`.

**Fix.** Every connection first sets `search_path = pg_catalog, pg_temp`. A query that must report visibility on the role's path is declared
as a cursor, which resolves its names, and only fetched under that path. Qualifying each function and operator was rejected: one omission
reopens the hole.

Two statements need the role's path themselves: the event trigger's installation, and the temporary view that shows which overloads a query
uses. PostgreSQL only parses that view. The first fix missed that parsing runs a domain's `CHECK` if an overload makes a literal an array of that
domain, so the view now has NULL in place of such literals. As for `pg_dump`, the planner can still evaluate the immutable functions in
the indexes and constraints of a table that is copied.

**Tests.** `call_no_function_or_operator_of_the_search_path` and `run_no_check_of_a_domain_while_testing_overloads`.

**Cost.** Two `set_config` calls per table in each catalog check.
