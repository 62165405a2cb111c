# T104: `mutate` resolved for a commit that a rewind had discarded

**Found by** an independent model that tested the clients.

**Symptom.** While `livejoin.mutations` was suspended, 3 of 24 tabs confirmed a lost write.

**Cause.** The held row was from the old timeline, and any version of the new one compared as higher than the commit.

**Fix.** A mutation resolves only once its row has been seen on the newest timeline that the client knows.

**Test.** `is ... after a rewind only once the suspended mutations have rejoined`.
