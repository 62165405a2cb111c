"""One WebSocket with one subscription."""

import functools
import json
import time
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

import aiohttp

from .backlog import Backlog
from .result import Result, ResumeState, Version

HEARTBEAT_INTERVAL_S = 5
#: A heartbeat announces a large message, which then gets one more second for each this many bytes.
SLOWEST_BYTES_PER_S = 8_000
SILENCE_TIMEOUT_S = 10
#: Waits of this length without a message show that the local buffers are empty.
POLL_INTERVAL_S = 0.2
#: The significant digits that identify any `float`.
FLOAT_DIGIT_COUNT_MAX = 17

#: `default` writes a `Decimal`, a `UUID` or a `datetime` in the text form that PostgreSQL reads.
encode_json = functools.partial(json.dumps, default=str, allow_nan=False)


class LiveError(Exception):
    """A gateway has ended the subscription. `code` is one of the protocol's error codes."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{message} ({code})")
        self.code = code


class Connection:
    """Reads only while the consumer waits for a result, and then merges the changes that have arrived meanwhile."""

    def __init__(
        self, socket: aiohttp.ClientWebSocketResponse, state: ResumeState, query: str, params: Mapping[str, object]
    ) -> None:
        #: Whether the gateway has answered anything, which it does only for a valid token.
        self.is_token_accepted = False
        #: Whether `state` has changes that no result has had.
        self.has_unreported_change = False
        self._socket = socket
        self._state = state
        self._request = {"query": query, "params": dict(params)}
        self._backlog = Backlog()
        self._subscription_id = 0
        self._is_subscribed = False
        self._has_rows = False
        #: The part of the messages that a heartbeat announced that has not arrived.
        self._announced_bytes = 0
        self._silent_poll_count = 0
        self._reset: str | None = None
        self._gateway_stale_cause: str | None = None
        self._reported_stale_cause: str | None = None

    async def send_requests(self, token: str) -> None:
        await self._send_message(type="hello", token=token)
        await self._send_message(type="heartbeat", interval_ms=1000 * HEARTBEAT_INTERVAL_S)
        await self._send_message(type="describe")
        await self._send_subscription()

    async def receive_result(self) -> Result | None:
        """Returns `None` once the socket has closed."""
        backlog = self._backlog
        backlog.start_read()
        while (text := await self._receive_text()) is not None:
            if not text:
                if self._has_rows and self._reported_stale_cause is None:
                    return self.build_result("disconnected")
                continue
            backlog.record_message(len(text))
            if self._announced_bytes:
                self._announced_bytes = max(self._announced_bytes - len(text.encode()), 0)
            self._apply_message(json.loads(text, parse_float=parse_number))
            if backlog.take_blocking_backlog() and self._is_subscribed:
                # The gateway checks the age of the answer to a resume.
                await self._send_message(type="unsubscribe", ids=[self._subscription_id])
                self._subscription_id += 1
                await self._send_subscription()
            stale_cause = self._gateway_stale_cause or ("backlog" if backlog.is_stale else None)
            has_change = self.has_unreported_change or stale_cause != self._reported_stale_cause
            if (has_change or backlog.is_stale) and backlog.start_probe():
                await self._send_message(type="describe")
            if has_change and self._has_rows and (self._is_subscribed or stale_cause) and backlog.is_drained():
                return self.build_result(stale_cause)
        return None

    def build_result(self, stale_cause: str | None) -> Result:
        assert self._state.version is not None
        result = Result(self._state.version, tuple(self._state.rows_by_key.values()), self._reset, stale_cause)
        self._reset = None
        self._reported_stale_cause = stale_cause
        self.has_unreported_change = False
        return result

    def _apply_message(self, message: Mapping[str, Any]) -> None:
        self._announced_bytes = message.get("next_bytes", self._announced_bytes)
        match message["type"]:
            case "error":
                raise LiveError(message["code"], message["message"])
            case "description" if self.is_token_accepted:
                self._backlog.record_probe_answer()
            case "description":
                self.is_token_accepted = True
            case "stale" | "current":
                self._gateway_stale_cause = message.get("cause")
            case "subscribed" | "update":
                self._apply_results(message)

    def _apply_results(self, message: Mapping[str, Any]) -> None:
        is_first = message["type"] == "subscribed"
        if not (is_first or self._is_subscribed):
            return
        self._state.version = Version(*message["version"])
        for change in message.get("results", ()):
            previous_handle = self._state.handle
            self._state.apply_change(change, is_first)
            self._reset = change.get("reset", self._reset)
            is_repetition = is_first and self._has_rows and not self._reset and self._state.handle == previous_handle
            self.has_unreported_change |= not is_repetition
        self._is_subscribed = self._has_rows = True

    async def _receive_text(self) -> str | None:
        """Raises `TimeoutError` if the gateway is silent. Time in which the event loop is blocked does not count.

        Returns `None` after the close, and `""` once if an announced message takes longer than `SILENCE_TIMEOUT_S`.
        """
        timeout_s = SILENCE_TIMEOUT_S + self._announced_bytes / SLOWEST_BYTES_PER_S
        for poll_index in range(round(timeout_s / POLL_INTERVAL_S) - self._silent_poll_count):
            if poll_index > 0 and self._silent_poll_count == round(SILENCE_TIMEOUT_S / POLL_INTERVAL_S):
                return ""
            started_at = time.monotonic()
            try:
                frame = await self._socket.receive(timeout=POLL_INTERVAL_S)
            except TimeoutError:
                self._silent_poll_count += 1
                # The first timeout may have expired before the event loop has read the socket.
                if poll_index > 0:
                    self._backlog.record_idle_time(started_at)
                continue
            self._silent_poll_count = 0
            return str(frame.data) if frame.type == aiohttp.WSMsgType.TEXT else None
        raise TimeoutError(f"the gateway has sent nothing for {timeout_s:.0f} s")

    async def _send_subscription(self) -> None:
        self._is_subscribed = False
        entry = {"id": self._subscription_id, **self._request, "resume": self._state.build_resume_token()}
        await self._send_message(type="subscribe", subscriptions=[entry])

    async def _send_message(self, **members: object) -> None:
        await self._socket.send_str(encode_json(members))


def parse_number(text: str) -> float | Decimal:
    """Returns a `Decimal` only where a `float` would lose digits, as it can inside a `json` value."""
    number, decimal = float(text), Decimal(text)
    if Decimal(repr(number)) == decimal:
        return number
    # PostgreSQL writes the `double precision` value 1e23 as 9.999999999999999e+22. `numeric` and `jsonb` have no exponent.
    digit_count = len(decimal.as_tuple().digits)
    return number if digit_count <= FLOAT_DIGIT_COUNT_MAX and text == f"{number:.{digit_count - 1}e}" else decimal
