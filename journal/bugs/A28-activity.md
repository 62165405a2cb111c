# A28: React's Activity showed two versions for a frame

**Found by** an independent model that tested the clients.

**Symptom.** A memoized component that `<Activity>` showed again painted its old rows as `live` beside current ones, in 6 of 200
transitions.

**Cause.** A hidden component has no subscription. `useSyncExternalStore` subscribes again in a passive effect, which runs after
the paint in a transition.

**Fix.** All hooks compare the rendered value with the store in a layout effect. That also runs when the component is shown, and
its update is rendered before the paint.

**Test.** `activity.test.tsx`. It cannot use `act`, which runs the passive effects at once and hides the bug.

**Cost.** One lookup per hook and render.
