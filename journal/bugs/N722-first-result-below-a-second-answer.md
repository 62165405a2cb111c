# N722: a first result can be older than a second `fetchRows` answer

**Found by** an independent model that tested the gateway and the client.

**Symptom.** A first result waited for the version of one `fetchRows` answer, and a second answer had a higher one. The application saw the count 3 from
`fetchRows`, and then a `live` first result with 2. The next update corrected it.

**Cause.** `applyResults` set the version that a first result waits for only once, when its rows arrived.

**Fix.** When the connection reaches that version, the result waits again if a higher answer has been returned meanwhile. From then on, `fetchRows`
delays its answers until the result is shown, so that polling cannot postpone it forever. It does so for at most 2 s, and not while the result is suspended.

**Rejected.** Only raising the version, which polling would repeat without a bound. Only delaying the answer, which would make `fetchRows` wait for a
suspended query or a silent connection.

**Tests.** "the version of a fetchRows answer that follows another one" in `fetch-rows.test.ts`. An older test expected the lower first result after a second
answer, and now repeats the first answer's version.

**Cost.** An answer can take up to 2 s longer. While a connection lags by more than that and the application polls, a new subscription stays `loading`.
