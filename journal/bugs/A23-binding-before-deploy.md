# A23: a request is bound to the application before its version

**Found** by two independent models, which tested the engines and recorded histories. A one-shot query or a resume at a
deploy's version got `unknown_query` or `invalid_params` from a gateway that had not read the deploy.

**Cause.** The gateway bound a request when it arrived, and only then waited for its version.

**Fix.** One-shot queries were fixed in `953ba5e`. An entry of a `subscribe` that cannot be bound now waits until some link
has passed the highest version that the client has named for this log, and is then bound again. A context precedes the
batches above it, so the application is known by then. The other entries wait with it, and share one `subscribed`.

**Tests.** `bind_a_resume_to_the_application_of_its_version` and `answer_one_shot_queries`.

**Cost.** The error of an invalid entry beside a resume can take one more round trip to an engine.
