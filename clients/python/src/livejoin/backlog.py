"""Bounds how long messages have waited in a socket's buffers, which the gateway's staleness does not cover."""

import time

#: The shortest time between two probes, unless the results are stale.
PROBE_INTERVAL_S = 0.25
#: Beyond this, messages are applied without a result until a probe is answered.
BACKLOG_AGE_MAX_S = 0.5
#: A probe that takes this long while the client reads makes the results stale.
STALENESS_THRESHOLD_S = 2.0
#: A backlog of this age and size may have blocked the gateway, which then holds changes that no probe waits for.
BLOCKING_AGE_S = 1.0
BLOCKING_BYTES = 32_768


class Backlog:
    """A probe is a request that the gateway answers at once. Its answer follows all that was sent before the request."""

    def __init__(self) -> None:
        #: Whether the last probe has exceeded `STALENESS_THRESHOLD_S`.
        self.is_stale = False
        #: Every message that the gateway had sent by this time has been applied.
        self._drained_at = time.monotonic()
        #: The same without idle times, which a stalled link has too.
        self._proven_at = self._drained_at
        self._probe_sent_at: float | None = None
        self._next_probe_at = self._drained_at + PROBE_INTERVAL_S
        self._read_started_at = self._drained_at
        self._is_probe_answered = False
        self._age_max_s = 0.0
        self._read_bytes = 0
        self._is_blocking_reported = False

    def start_read(self) -> None:
        """Called when the consumer asks for the next result."""
        self._read_started_at = time.monotonic()
        self._age_max_s = 0.0
        self._read_bytes = 0
        self._is_blocking_reported = False

    def start_probe(self) -> bool:
        """Returns whether to send a probe now."""
        if self._probe_sent_at is not None or (time.monotonic() < self._next_probe_at and not self.is_stale):
            return False
        self._probe_sent_at = time.monotonic()
        self._next_probe_at = self._probe_sent_at + PROBE_INTERVAL_S
        return True

    def record_message(self, size_bytes: int) -> None:
        self._read_bytes += size_bytes
        self._age_max_s = max(self._age_max_s, time.monotonic() - self._drained_at)
        self._is_probe_answered = False

    def record_probe_answer(self) -> None:
        if self._probe_sent_at is None:
            return
        self._drained_at = self._proven_at = self._probe_sent_at
        self._probe_sent_at = None
        # The duration of an earlier probe includes the consumer's time, and a new probe can do better.
        if self._drained_at >= self._read_started_at:
            self._is_probe_answered = True
            self.is_stale = time.monotonic() - self._drained_at >= STALENESS_THRESHOLD_S

    def record_idle_time(self, idle_time: float) -> None:
        """Records that no message was complete at `idle_time`. An unanswered probe shows that some were on their way."""
        if self._probe_sent_at is None:
            self._drained_at = max(self._drained_at, idle_time)

    def is_drained(self) -> bool:
        """Returns whether the applied messages are as recent as the network allows."""
        now = time.monotonic()
        is_recent = now - self._drained_at <= BACKLOG_AGE_MAX_S and now - self._proven_at < STALENESS_THRESHOLD_S
        return self._is_probe_answered or is_recent

    def take_blocking_backlog(self) -> bool:
        """Returns whether the gateway may have been blocked. It is true at most once per read."""
        if self._is_blocking_reported or self._age_max_s < BLOCKING_AGE_S or self._read_bytes < BLOCKING_BYTES:
            return False
        self._is_blocking_reported = True
        return True
