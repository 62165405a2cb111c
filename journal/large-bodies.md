# Large bodies beside small deltas

**Problem.** A view's events cross a link in order. So its deltas waited for a large first result of another tab ([N541](bugs/N541-first-result-delays-its-view.md)), and all that
accumulated behind a result were sent one by one ([N651](bugs/N651-backlog-behind-a-first-result.md), [N655](bugs/N655-burst-behind-an-answer.md)).

| Option | Outcome |
| --- | --- |
| A second link for bodies, and a gateway that merges the deltas behind one | Not built. Other views already overtake chunks, and both links share the bottleneck. A merge on the gateway saves none of the link's bytes, which N651 and N655 lack |
| The engine merges the deltas that wait, and reports a gap as for a skip | Chosen. It fixes N651 and N655, with no new message |
| A first result is sent outside the view's order, and the gateway holds the deltas since | Not built. It needs a cursor that is attached without an answer, through forks, gaps and promotions |
| The same, but the fetch then starts again on the engine, as a resume from that result | Chosen. It fixes N541. Resumes already handle forks and gaps, and the gateway only applies one difference |

A merge is kept only if it halves the bytes, since a gap can make a connection wait. It never includes a fork or an empty result, which is a guard's denial.

**Tests.** The three expected failures are now tests. The seeds use small slices: 400 of them had 34 merges and 23 detached results. No time was measured on real processes.

**Limits.** Over 16 MiB of waiting deltas are not merged, since that is one step. A large reset or resume still delays its view, and a detached result does not move to a faster link.
The send window stays, and with it [N471](bugs/N471-large-delta-slow-start.md).
