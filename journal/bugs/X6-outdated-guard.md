# X6: a revoked member passes an outdated guard

**Found** by an independent model that tested suspected bugs. With both PostgreSQL sources stopped, a member whose row had
been deleted still opened subscriptions and ran one-shot queries 60 s later.

**Cause.** A guard was evaluated at the newest version that the engines had, however old that was.

**Fix.** The writer's attestations already tell how far a version is behind. A guarded first result, resume or one-shot query
is now answered only at a version that is less than 30 s behind, and an unknown age counts as too old. When replication
continues, the answer's version is raised: the fetched one would still have passed the guard. A `refresh` that moves a
guarded subscription to other claims is the same grant, and is refused. The rule only delays or refuses, so no result can
become wrong.

**Rejected.** Exempting resumes: a client can forge a token, and its reset is the whole result. Ending active subscriptions:
they receive only versions at which their guard held.

**Tests.** `grant_no_new_access_while_replication_is_stopped`, `grant_no_new_access_from_a_stalled_guard` and
`grant_no_access_to_new_claims_while_replication_is_stopped`.

**Cost.** Availability: after 30 s without replication, no new tab loads a guarded query. A gateway that starts during an
outage serves none at all.
