# T1904: no alert reported a broken query, and a refusal did not name the finalization

**Found by** an independent model that ran the guide's commands.

**Symptom.** No alert fired after a migration had broken a deployed query. Before a finalization, `deploy` refused SQL that `check` accepts, without saying why. The guide's
`explain --analyze` passed a parameter that the README's query lacks.

**Cause.** `alerts.yml` had no rule for `livejoin_postgres_failed_queries`, which was also 0 after a takeover. `check` compiles at the newest cluster version, and a deploy at the log's.

**Fix.** The gauge follows the log's application, and `LivejoinQueriesRefused` reports it. A refused deploy names the queries that the newest cluster version accepts.

**Tests.** `alerts.test.yml`, and `name_the_finalization_if_it_would_accept_a_refused_query` in `crates/sql`.

**Cost.** None.
