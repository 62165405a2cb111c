# WRONG9: server-sent events showed old rows as current

**Found by** two independent models that tested the core and the clients.

**Symptom.** After two short delays, rows were 3 s old without `stale`. After a pause, `current` preceded the new rows.

**Cause.** A change replaces the stream's subscription, and the age started again with the successor's request.

**Fix.** The stream keeps the highest version at which the client's rows are exact until its next event, and is measured there.

**Test.** `report_an_event_stream_as_stale_from_the_age_of_its_rows_until_the_next_result` in `crates/gateway`.
