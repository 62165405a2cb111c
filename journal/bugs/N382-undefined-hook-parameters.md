# N382: a hook without parameters ended all subscriptions

**Found by** an independent model that tested the clients and guards.

**Symptom.** In JavaScript, `useLiveQuery("name")` made the gateway close the connection, and every query of the client failed.

**Cause.** The hook passed `undefined` on as raw JSON, so the `subscribe` message was invalid.

**Fix.** Omitted parameters mean `{}`, and any other falsy value subscribes to nothing, as `null` does. An undefined query name fails only its own
subscription.

**Test.** `react.test.tsx`.

**Cost.** None.
