# H33: close() unmounted a React page

**Found by** an independent model that tested the clients.

**Symptom.** `client.close()` blanked a page on which one query's parameters depend on another's rows.

**Cause.** The first result lost its rows, the second hook subscribed with new parameters, and `subscribe` threw inside React.

**Fix.** A closed client answers `subscribe` and `getResult` with the error `closed`. `fetchRows`, which still worked after `close()`,
rejects with it.

**Test.** "closing the client keeps a page with dependent queries mounted". "close ends results and waits, and leaves no timer"
expected the exception, and now expects the error result.

**Cost.** None.
