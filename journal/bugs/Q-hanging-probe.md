# A former primary is followed while new connections hang

**Found** as a lead by an independent model that tested failovers. The former primary's commits were delivered for 14.5 s.

**Cause.** The stream paused only once the probe of the URL had failed. A probe that hangs fails after `connect_timeout`, or after 30 s.

**Fix.** The stream also pauses once a probe has taken 2 s, until it succeeds.

**Test.** `pause_the_stream_while_a_new_connection_hangs`.

**Cost and limits.** If a connection's setup takes over 2 s, deliveries pause for the excess, once per probe. A former primary is still followed
for up to 7 s, and its commits are then reset.
