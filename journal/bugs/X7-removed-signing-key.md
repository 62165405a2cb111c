# X7: a removed signing key keeps its access

**Found** by an independent model that tested suspected bugs. A connection whose token expired in 100 years kept receiving
commits after its key had left the key set. While the set's URL failed, the key also verified new tokens without a time
limit.

**Cause.** A token was checked only when it arrived, and a key set was replaced only by a successful fetch.

**Fix.** Since `953ba5e` a connection refers to its key, and is closed once that is gone. A key set is now also dropped after
every fetch has failed for an hour, which closes its connections.

**Rejected.** Dropping the keys at the first failure, which would disconnect every client for one lost request.

**Tests.** `fetch_the_key_set_again_for_an_unknown_key_and_close_the_connections_of_a_removed_one` and
`drop_a_key_set_that_cannot_be_fetched_for_an_hour`.

**Cost.** Availability: an outage of the key set's URL that exceeds an hour stops its tokens, as a restart of the gateway
during it always did.
