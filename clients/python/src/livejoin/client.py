"""Subscriptions that reconnect and resume."""

import asyncio
import dataclasses
import functools
import itertools
import json
import logging
import random
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from decimal import Decimal
from ssl import SSLContext
from typing import Any, TypeAlias

import aiohttp

from .result import Result, ResumeState, Version

Token: TypeAlias = str | Callable[[], Awaitable[str]]

HEARTBEAT_INTERVAL_S = 5
#: A heartbeat announces a large message, which then gets one more second for each this many bytes.
SLOWEST_BYTES_PER_S = 8_000
SILENCE_TIMEOUT_S = 10
RETRY_DELAY_INITIAL_S = 1.0
RETRY_DELAY_MAX_S = 15.0
TRANSIENT_ERROR_CODES = frozenset({"unavailable", "internal", "rate_limited"})

logger = logging.getLogger("livejoin")
#: `default` writes a `Decimal`, a `UUID` or a `datetime` in the text form that PostgreSQL reads.
encode_json = functools.partial(json.dumps, default=str, allow_nan=False)


class LiveError(Exception):
    """A gateway has ended the subscription. `code` is one of the protocol's error codes."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{message} ({code})")
        self.code = code


class LiveClient:
    """Subscribes to queries. Each subscription has its own connection, so two of them may be at different versions."""

    def __init__(self, url: str | Sequence[str], token: Token, *, ssl_context: SSLContext | None = None) -> None:
        """`url` is one gateway or several. A function as `token` is called for each connection."""
        urls = [url] if isinstance(url, str) else list(url)
        if not urls or not all(url.startswith(("http://", "https://", "ws://", "wss://")) for url in urls):
            raise ValueError(f"url must be one or more http, https, ws or wss URLs, got {url!r}")
        self._urls = [f"{url.rstrip('/')}/v1/live" for url in urls]
        self._token = token
        self._ssl_context = ssl_context

    async def subscribe(
        self, query: str, params: Mapping[str, object] | None = None, *, state: ResumeState | None = None
    ) -> AsyncGenerator[Result, None]:
        """Yields the first result, and one after each change of the rows or of their staleness.

        Retries lost connections for ever, and raises `LiveError` for every other end. `state` continues an earlier
        subscription to the same query and parameters, and is kept current.
        """
        state = state or ResumeState()
        last_result: Result | None = None
        retry_delay_s = RETRY_DELAY_INITIAL_S
        for url in itertools.cycle(random.sample(self._urls, len(self._urls))):
            token = self._token if isinstance(self._token, str) else await self._token()
            is_token_accepted = False
            try:
                async with (
                    aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=SILENCE_TIMEOUT_S)) as session,
                    session.ws_connect(url, ssl=self._ssl_context or True, max_msg_size=0) as socket,
                ):
                    connection = Connection(socket, state)
                    await connection.send_requests(token, query, params or {})
                    while result := await connection.receive_result():
                        last_result, is_token_accepted, retry_delay_s = result, True, RETRY_DELAY_INITIAL_S
                        yield result
            except (aiohttp.ClientError, ConnectionError, TimeoutError, LiveError) as error:
                if isinstance(error, LiveError) and error.code not in TRANSIENT_ERROR_CODES:
                    has_token_expired = error.code == "unauthorized" and is_token_accepted
                    if not has_token_expired or isinstance(self._token, str):
                        raise
                logger.warning("the subscription to query %r on %s is retried: %r", query, url, error)
            if last_result is not None:
                yield dataclasses.replace(last_result, reset=None, stale_cause="disconnected")
                last_result = None
            await asyncio.sleep(random.uniform(0, retry_delay_s))
            retry_delay_s = min(2 * retry_delay_s, RETRY_DELAY_MAX_S)


class Connection:
    """One WebSocket with one subscription."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse, state: ResumeState) -> None:
        self._socket = socket
        self._state = state
        self._stale_cause: str | None = None
        self._is_subscribed = False

    async def send_requests(self, token: str, query: str, params: Mapping[str, object]) -> None:
        subscription = {"id": 0, "query": query, "params": dict(params), "resume": self._state.build_resume_token()}
        await self._socket.send_str(encode_json({"type": "hello", "token": token}))
        await self._socket.send_str(encode_json({"type": "heartbeat", "interval_ms": 1000 * HEARTBEAT_INTERVAL_S}))
        await self._socket.send_str(encode_json({"type": "subscribe", "subscriptions": [subscription]}))

    async def receive_result(self) -> Result | None:
        """Returns `None` once the socket has closed."""
        state = self._state
        message: dict[str, Any] = {}
        while True:
            timeout_s = SILENCE_TIMEOUT_S + message.get("next_bytes", 0) / SLOWEST_BYTES_PER_S
            frame = await self._socket.receive(timeout=timeout_s)
            if frame.type != aiohttp.WSMsgType.TEXT:
                return None
            message = json.loads(frame.data, parse_float=parse_number)
            reset = None
            match message["type"]:
                case "error":
                    raise LiveError(message["code"], message["message"])
                case "stale" | "current":
                    self._stale_cause = message.get("cause")
                case "subscribed" | "update":
                    self._is_subscribed = True
                    state.version = Version(*message["version"])
                    if not message.get("results"):
                        continue
                    state.apply_change(message["results"][0], is_first=message["type"] == "subscribed")
                    reset = message["results"][0].get("reset")
                case _:
                    continue
            if self._is_subscribed and state.version is not None:
                return Result(state.version, tuple(state.rows_by_key.values()), reset, self._stale_cause)


def parse_number(text: str) -> float | Decimal:
    """Returns a `Decimal` only where a `float` would lose digits, as it can inside a `json` value."""
    number = float(text)
    return number if Decimal(repr(number)) == Decimal(text) else Decimal(text)
