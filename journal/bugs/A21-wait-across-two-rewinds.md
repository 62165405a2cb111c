# A21: `waitForVersion` confirms a commit that a second rewind discarded

**Found** by an independent model that tested the clients. A first rewind kept the commit, a second one discarded it, and the
wait resolved without its rows.

**Cause.** The gateway forgets a `sync` once the connection has passed it. The client sent its barrier later, and took the
absence of `rewound` for proof, although the gateway was no longer checking that version.

**Fix.** The version and its barrier are sent together, once the connection is on a later timeline. The barrier's answer
counts only if the connection's timeline is still that one. The gateway then knew every fork of that timeline when it checked
the version. The protocol is unchanged.

**Tests.** `a commit that only the second of two rewinds discards is not confirmed`.

**Cost.** One more `sync` for a wait that crosses a rewind.
