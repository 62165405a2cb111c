# K13: one-shot queries and reconnects have no rate limit

**Found** by a model that read the code. The request rate was limited per WebSocket, so one token could repeat one-shot
queries or connections without limit. Sockets without a token held connection slots.

**Cause.** No state outlived a connection.

**Fix.** `953ba5e` closes the oldest socket without a token when the gateway is full. Each subject now also has a rate of
admissions, 1,000 per second by default. A burst of 5 s is served at once, a second one is delayed, and only further ones are
refused. A program that waits for its answers is therefore slowed and gets no error.

**Tests.** `pace_the_one_shot_queries_and_connections_of_one_subject` and
`close_the_oldest_connection_without_hello_to_admit_a_new_one`.

**Cost.** One map entry per recently admitted subject. Visitors that share one `sub` share its rate.
