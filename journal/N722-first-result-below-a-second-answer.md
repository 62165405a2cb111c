# N722: a first result can be older than a second `fetchRows` answer

**Found by** an independent model that tested the gateway and the client.

**Symptom.** A first result waited for the version of one `fetchRows` answer, and a second answer had a higher one. The application saw the count 3 from
`fetchRows`, and then a `live` first result with 2. The next update corrected it.

**Cause.** `applyResults` sets the version that a first result waits for only once, when its rows arrive.

**Still open.** No fix has been attempted. Raising that version with each answer would let polling delay a first result without a bound.
Delaying the later answer until the result is shown would make `fetchRows` wait for a suspended query or a silent connection.

**Test.** The expected failure "N722: delays a first result that already waits for a lower answer" in `fetch-rows.test.ts`.
