# X5: catalog queries call functions of other roles

**Found** by an independent model that tested the PostgreSQL source.
`public.format(text, name, name)` matched better than the built-in function, and ran as livejoin's role.

**Cause.** The source's statements ran on the role's `search_path`.

**Fix.** Every connection first sets `search_path = pg_catalog, pg_temp`. A query that must report visibility on the role's path is declared
as a cursor, which resolves its names, and only fetched under that path. Qualifying each function and operator was rejected: one omission
reopens the hole.

Two statements need the role's path themselves: the event trigger's installation, and the temporary view that shows which overloads a query
uses. PostgreSQL only parses that view. Parsing can still run the `CHECK` of a domain inside an array or row literal of the application's query.

**Test.** `call_no_function_or_operator_of_the_search_path`.

**Cost.** Two `set_config` calls per table in each catalog check.
