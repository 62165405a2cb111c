"""Subscriptions that reconnect and resume."""

import asyncio
import dataclasses
import itertools
import logging
import random
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from ssl import SSLContext
from typing import TypeAlias

import aiohttp

from .connection import SILENCE_TIMEOUT_S, Connection, LiveError
from .result import Result, ResumeState

Token: TypeAlias = str | Callable[[], Awaitable[str]]

RETRY_DELAY_INITIAL_S = 1.0
RETRY_DELAY_MAX_S = 15.0
TOKEN_TIMEOUT_S = 15.0
TRANSIENT_ERROR_CODES = frozenset({"unavailable", "internal", "rate_limited"})

logger = logging.getLogger("livejoin")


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

        Changes that arrive while the consumer is busy may be merged into one result.

        Retries lost connections for ever, and raises `LiveError` for every other end. `state` continues an earlier
        subscription to the same query and parameters, and is kept current.
        """
        state = state or ResumeState()
        last_result: Result | None = None
        retry_delay_s = RETRY_DELAY_INITIAL_S
        has_accepted_token = False
        for url in itertools.cycle(random.sample(self._urls, len(self._urls))):
            connection = None
            try:
                async with asyncio.timeout(TOKEN_TIMEOUT_S):
                    token = self._token if isinstance(self._token, str) else await self._token()
                async with (
                    aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=SILENCE_TIMEOUT_S)) as session,
                    session.ws_connect(url, ssl=self._ssl_context or True, max_msg_size=0) as socket,
                ):
                    connection = Connection(socket, state, query, params or {})
                    await connection.send_requests(token)
                    while result := await connection.receive_result():
                        last_result, retry_delay_s = result, RETRY_DELAY_INITIAL_S
                        yield result
            except (aiohttp.ClientError, ConnectionError, TimeoutError, LiveError) as error:
                if isinstance(error, LiveError) and error.code not in TRANSIENT_ERROR_CODES:
                    # A function may return a token from its cache that expires before the gateway reads it.
                    is_token_accepted = connection is not None and connection.is_token_accepted
                    has_token_expired = is_token_accepted or (has_accepted_token and "expired" in str(error))
                    if error.code != "unauthorized" or not has_token_expired or isinstance(self._token, str):
                        raise
                logger.warning("the subscription to query %r on %s is retried: %r", query, url, error)
            has_accepted_token |= connection is not None and connection.is_token_accepted
            if connection is not None and connection.has_unreported_change:
                yield connection.build_result("disconnected")
            elif last_result is not None:
                yield dataclasses.replace(last_result, reset=None, stale_cause="disconnected")
            last_result = None
            await asyncio.sleep(random.uniform(0, retry_delay_s))
            retry_delay_s = min(2 * retry_delay_s, RETRY_DELAY_MAX_S)
