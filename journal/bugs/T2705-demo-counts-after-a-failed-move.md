# T2705: the demo's counts disagreed with its cards after a failed move

**Found by** an independent model that tested the demo in a browser.

**Symptom.** A user changed a card's status twice, and the first request failed. Until the second ended, two counts were off by one.

**Cause.** The second edit decremented the status that the first had guessed, also after that one was undone.

**Fix.** A failed move passes its previous status on to the next pending move of that issue.

**Test.** `the counts agree with the cards after the first of two moves fails` in `browser.test.ts`.
