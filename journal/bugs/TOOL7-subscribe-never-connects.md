# TOOL7: `livejoin subscribe` never connected on a terminal

**Found by** an independent model that tested the clients.

**Symptom.** With a handshake of over 50 ms, it showed nothing.

**Cause.** Each redraw cancelled the future that connects.

**Fix.** That future outlives the redraws.

**Tests.** `show_a_table_on_a_terminal_after_a_slow_handshake`.
