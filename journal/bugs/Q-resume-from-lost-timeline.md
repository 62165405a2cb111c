# A resume from a lost timeline was never answered

**Found by** the random simulation, after an unannounced restore of the log's disks that no running node could detect.

**Symptom.** A tab resumed with tokens of timeline 2, while the log continued on timeline 1. Its whole `subscribe` got no answer.

**Cause.** By reading the code, since the seed no longer replays: if one entry fails or names an unknown query, the gateway waits until it has
reached the tokens' version, at which the entry may be valid. The log never reaches a lost timeline.

**Fix.** The wait ends once the writer has attested, at least 2 s after the request, that a lower version has every commit. The same holds for the
version of `describe`. The entry gets its error, and the engines reset the others with `unknown_history`, as before.

**Test.** `answer_a_resume_whose_timeline_and_query_are_lost` in the simulation.

**Cost.** None.
