# The demo's web page

## Building it with Cargo alone

`cargo install --git` must produce a demo without Node.js, and the page must run the real client and its hooks. Only the
two bundles were built and measured; the first two rows are reasoning.

| Option | Cost |
| --- | --- |
| Write the client as JavaScript with JSDoc types, and embed it | No generated file, but no TypeScript source, and the page could not use React or the hooks. |
| Strip types in a build script | A JavaScript compiler in every Rust build, and React would still have to be committed. |
| Commit a bundle with React | 251 kB per change. |
| **Commit a bundle with Preact's React API** | 44 kB. A test rebuilds it and compares. |

Preact schedules renders differently from React, so the browser tests run one tab with each.

## Data of its own

The first demo ran the benchmark's generator. That keeps a model of every row and treats a rejected transaction as a lost
commit, so it cannot share rows with a person, and its titles are random words. The demo now has 24 written issues, and
traffic that never depends on a row's current values, which therefore continues through edits, rewinds and held streams.

## What combining the controls found

Each control passed its test alone. Holding a stream and then killing an engine or rewinding did not: the engine has to
load the held stream again and cannot, so the stream has no frontier. The page first showed it as advancing, and then
stopped rendering on the null. I first suspected a hung engine; `/api/status` answered in 10 ms. The panel now says "not
loaded", and a browser test holds a stream through a rewind. The board itself waited correctly in each case.

## Keeping other pages out

The server has no login, and can kill processes. A secret in the URL would also exclude other local users, but the address
would no longer be something to type. It checks `Host` against DNS rebinding, requires its own `Origin` for every
method but GET, and forbids framing. A JSON content type alone would not do, since two of the controls take no body.
