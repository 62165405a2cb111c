# T2501: a hedged first result stalled the tabs that had the view

**Found by** an independent model that tested [hedged fetches](../hedged-fetches.md). It is their regression.

**Symptom.** Without a fault, a live tab got no commit for 4 to 8 s, while another tab's first result of 10 MB crossed a slow link.

**Cause.** The hedge's first event moved the view, also if it only announced a large result. The attached cursors then resumed behind that transfer.

**Fix.** Such a first result is refused while the view has an attached cursor, and its fetch gets no further hedge. Refusing resumes too brought T1701 back: the answer in its test begins with the same event.
So the hedge of a resume with a large difference still delays the view's other tabs, [as that resume does without a hedge](T2601-large-resume-stalls-live-tabs.md).

**Test.** `keep_a_live_view_on_its_engine_when_a_hedge_has_a_large_answer` in `crates/gateway`.

**Cost.** A large first result of a live view waits for its own engine, as in `540a432`.
