# N190: the demo's panel takes the focus from a field that is being typed in

**Found** by a CI run, in which `browser.test.ts` ran for 7 minutes. Its error was lost, and 35 reruns passed.

**Symptom.** 1 of 77 repetitions of the two tests with holds failed on a loaded machine. The screenshot showed the text of a new issue
still in its field, and the panel of another issue open: Enter had reached a card.

**Cause.** The panel moved the focus in `useEffect`, which Preact runs after the next frame. Text that was typed in between lost its Enter.
If that text is the comment that a test writes during a hold, the hold remains, and every later test waits for its timeout. That fits the
CI run, but without its error it is an inference.

**Wrong guess.** That the gateway had not sent `stale`. No repetition showed that.

**Fix.** The panel uses `useLayoutEffect`. Reading the code showed two more races, which were never observed. The demo sent its list of held
streams from two tasks, so an older list could arrive last; it now sends one at a time. The test waited for one engine to stall, and now
waits for all. A failed test prints the nodes' log and releases its holds.

**Test.** "move the focus in the render that opens or closes the panel", which failed in the Preact tab.

**Cost.** None.
