# T2201, T2202: regressions of the return home and of parallel handshakes

**Found by** an independent model that tested the fixes of restarts and clients.

| ID | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| T2201 | Without a fault, a tab that was sent home got a commit after 4 to 5 s | The home uses the replica in its own zone, which had no standby of the tab's large view, and computed it | A tab returns only while each of its views has an open standby | `keep_a_resumed_tab_whose_view_has_no_standby` |
| T2202 | Each time that a quiet tab was shown, it began and aborted a handshake | The silence of the hidden period was compared with the visible interval | Only silence since the change of the interval starts a handshake | "a quiet tab that is shown again probes its gateway, and starts no handshake" |

**Cost.** While engines are too busy or too full for standbys, tabs stay away from their homes.
