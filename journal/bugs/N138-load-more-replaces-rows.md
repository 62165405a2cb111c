# N138: `loadMore` replaced every loaded row and key

**Found by** an independent model that tested the clients.

**Symptom.** All rows of a list mounted again with each page, and text that was typed into one was lost.

**Cause.** A page is a new subscription with a higher `limit`, and its rows were not matched with those on screen. A `loadMore`
of an earlier render also set absolute counts, which shortened the list.

**Fix.** At the switch, the hook pairs rows with equal values, and keeps their keys and objects. An outdated `loadMore` has no effect.

**Test.** "loaded rows keep their objects and keys through further pages, and an old loadMore has no effect".

**Cost.** One map lookup per row and update of a list.
