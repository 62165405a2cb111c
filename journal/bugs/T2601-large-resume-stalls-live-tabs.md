# T2601: a large answer to a resume stalls the tabs that have the view

**Found by** an independent model that tested fetches. It is open, and `540a432` has it too.

**Symptom.** The link from the engine to the gateway had 16 Mbit/s. One tab had a view of 10 MB, and another resumed it with a difference or a reset of that size. The first got no commit for 4.2 to 4.5 s.
With the same bytes as a first result it waited 0.3 to 0.6 s.

**Cause.** Only a first result is sent beside the view's events (`crates/engine/src/detached_results.rs`). The answer to a resume is in their order, so later deltas wait behind it.
A [hedge](../hedged-fetches.md) with such an answer also moves the view at its first event, after which the view's other tabs resume behind the transfer.

**State.** No fix was built, since it needs a new event of the protocol. A detached answer continues as a resume from its own result, and the gateway merges the two. For a first result that is always
exact. For a resume, a rewind in between makes the kind of the merged answer depend on the client's version, which the second resume lacks: it could omit a required reset, or cause a needless one.
The fetch would have to start again then, without detaching, and a hedge would have to buffer its answer before the view moves.

**Test.** The expected failure `deliver_in_time_while_another_tab_resumes_the_same_large_view` in `crates/simulation`.
