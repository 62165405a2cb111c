# A new query gets 404 right after `livejoin deploy`

**Found** as a lead by an independent model that tested the PostgreSQL source, and reproduced by the test below.
The gateway did not have the deploy yet.

**Cause.** The command returned once the deploy was committed.

**Fix.** It then polls `/v1/cluster` until every ready gateway has that version, and warns after 10 s.

**Test.** `report_no_deploy_as_served_before_the_gateway_has_it`.

**Cost and limits.** The command takes up to a second longer. A caller of the HTTP API passes the returned version as `minimum_version`.
