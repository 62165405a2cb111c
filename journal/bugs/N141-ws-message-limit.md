# N141: large results never loaded with the `ws` package

**Found by** an independent model that tested the clients.

**Symptom.** Eight results of 14 MB were subscribed together, and the client reconnected for ever.

**Cause.** They arrive as one message, and `ws` refuses messages above 100 MiB by default.

**Fix.** The client turns that limit off. Splitting the answer would break the rule of one version per message.

**Test.** "the message size limit of the ws package is turned off".

**Cost.** None.
