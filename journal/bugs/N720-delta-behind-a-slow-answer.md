# N720: the delta behind a slow first result moved its view

**Found by** an independent model that tested the gateway, after the fix of [N652](N652-slow-transfer-restarts-every-minute.md).

**Symptom.** A result of 12 MB took 73 s on a link of 1.4 Mbit/s, and a commit changed 0.8 MB of it every 40 s. It was transferred and discarded every 76 s,
and never reached its tab.

**Cause.** The delta behind the answer counted as a new transfer, which started over a minute after the other link had been slow. So it moved the view.
The tab's connection needed that delta to consume the answer, which the move dropped.

**Fix.** All events of a withheld view count as one transfer, which starts at `Withheld`.

**Test.** `keep_the_event_behind_a_repeated_transfer_on_its_link` in `crates/gateway`.

**Cost.** Such a view stays on its slow link until its backlog is empty or the engine closes it, even if the other link has recovered.
