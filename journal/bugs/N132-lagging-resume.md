# N132: the resume of a lagging query blocked every new query

**Found by** an independent model that tested the clients.

**Symptom.** A tab whose only query had a delayed input reconnected. Healthy queries stayed `loading` until the delay ended.

**Cause.** The client requests nothing until its resume is answered, and the gateway suspended an entry only if its message had a
current one too.

**Fix.** The gateway suspends the lagging entries of a resume after 1.5 s in any case.

**Test.** `suspend_a_resume_whose_only_view_is_stalled`.

**Cost.** A resume that takes over 1.5 s, as in a reconnect of all tabs, is answered with two messages per subscription.

**N143** had the same cause: a resume in two messages, one of which had only lagging queries, kept the healthy queries of the other stale.
