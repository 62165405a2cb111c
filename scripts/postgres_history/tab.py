"""A client that rejects every violation of the protocol, and records each version of each subscription."""

import asyncio
import base64
import contextlib
import itertools
import json
import random
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import aiohttp
from application import LABEL_COUNT, TEAM_COUNT, USER_COUNT, choose_skewed
from branches import Version
from compact import apply_operations, decode_message, encode_base64url
from model import View

SILENCE_TIMEOUT_S = 4


class Observation(NamedTuple):
    version: Version
    rows_json: str
    time: float
    # When the client first learned, since the previous observation, that its rows might be old.
    stale_since: float | None
    reset_reason: str | None
    gateway_url: str = ""


@dataclass
class Subscription:
    view: View
    # False if its tab disconnects or subscribes by itself, which can delay a delivery.
    is_passive: bool = False
    observations: list[Observation] = field(default_factory=list)
    rows: list[tuple[str, list[Any]]] = field(default_factory=list)
    column_names: list[str] = field(default_factory=list)
    handle: str = ""
    is_active: bool = False
    stale_since: float | None = None
    error: dict[str, Any] | None = None
    start_time: float = field(default_factory=time.monotonic)
    end_time: float | None = None

    def create_request(self, subscription_id: int) -> dict[str, Any]:
        request = {"id": subscription_id, "query": self.view.query, "params": json.loads(self.view.params_json)}
        if self.observations:
            request["resume"] = {"handle": self.handle, "version": self.observations[-1].version}
        return request

    def apply_result(self, result: dict[str, Any]) -> None:
        if "checksum" in result:
            self.handle = encode_base64url(base64.urlsafe_b64decode(self.handle + "==")[:8] + result["checksum"])
        self.handle = result.get("handle", self.handle)
        self.column_names = [column["name"] for column in result.get("columns", [])] or self.column_names
        if result.get("reset") and not result.get("difference"):
            self.rows = []
        if "operations" in result:
            self.rows = apply_operations(result["operations"], self.rows)
            assert len(dict(self.rows)) == len(self.rows), f"duplicate key in {self.view}"
            return
        rows, indexes = dict(self.rows), result.get("index", {})
        assert not rows.keys() & result.get("insert", {}).keys(), f"duplicate key in {self.view}"
        rows.update(result.get("insert", {}))
        for key in result.get("delete", []):
            del rows[key]
        for key, values in result.get("update", {}).items():
            for name, value in values.items():
                rows[key][self.column_names.index(name)] = value
        self.rows = [row for row in rows.items() if row[0] not in indexes]
        for key in sorted(indexes, key=indexes.get):
            self.rows.insert(indexes[key], (key, rows[key]))


def create_filter(generator: random.Random, depth: int = 0) -> Any:
    kind = generator.choice(["priority", "assignee", "label", *["and", "or", "not"] * (depth < 2)])
    if kind in ("and", "or"):
        return {kind: [create_filter(generator, depth + 1) for _ in range(generator.randint(1, 3))]}
    if kind == "not":
        return {kind: create_filter(generator, depth + 1)}
    if kind == "label":
        return {kind: generator.randrange(LABEL_COUNT)}
    operands: dict[str, Any] = dict.fromkeys(["eq", "ne", "lt", "gte"], generator.randrange(55))
    operands |= {"in": generator.sample(range(55), 9), "is_null": generator.random() < 0.5}
    return {kind: dict([generator.choice(list(operands.items()))])}


def create_view(generator: random.Random, user_id: int) -> View:
    team = {"team_id": generator.choice([choose_skewed(generator, TEAM_COUNT), generator.randrange(TEAM_COUNT)])}
    fields = generator.sample(["priority", "assignee"], generator.randrange(3))
    order = [{name: generator.choice(["asc", "desc"])} for name in fields]
    params = {
        "board": team,
        "totals": team,
        "assigned": {},
        "labelled": {"label_id": generator.randrange(LABEL_COUNT)},
        "guarded": {"team_id": (user_id * 3 + generator.randrange(4)) * 7 % TEAM_COUNT},
        "filtered": team | {"filter": create_filter(generator), "order": order},
        "documents": {},
        "livejoin.mutations": {"client_id": str(uuid.UUID(int=generator.getrandbits(128)))},
        "documents_after": {"after": f"\\x{generator.randrange(256):08x}"},
    }
    query = generator.choice(list(params))
    return View(
        query, 0 if query in ("board", "totals", "labelled", "filtered") else user_id, json.dumps(params[query])
    )


class Tab:
    """The bits of `index` select the compact protocol, suspension, resets as differences and subscription churn."""

    def __init__(self, index: int, seed: int, counts: Counter[str]) -> None:
        self.user_id, self.counts = index % USER_COUNT, counts
        self.generator = random.Random(seed * 1000 + index)
        self.options = {"compact": bool(index & 1), "suspension": bool(index & 2), "reset_differences": bool(index & 4)}
        self.has_churn = bool(index & 8)
        self.subscription_ids = itertools.count(1)
        self.history: list[Subscription] = []
        self.subscriptions: dict[int, Subscription] = {}
        self.version: Version | None = None
        self.is_stale = False
        self.gateway_url = ""
        for _ in range(5):
            self.add_subscription()

    def add_subscription(self) -> dict[str, Any]:
        subscription_id = next(self.subscription_ids)
        self.history.append(Subscription(create_view(self.generator, self.user_id), not self.has_churn))
        self.subscriptions[subscription_id] = self.history[-1]
        return self.history[-1].create_request(subscription_id)

    async def maintain_connection(
        self, http: aiohttp.ClientSession, urls: list[str], sign: Callable[[int], str]
    ) -> None:
        while True:
            with contextlib.suppress(aiohttp.ClientError, ConnectionError, TimeoutError):
                self.gateway_url = self.generator.choice(urls)
                request = http.ws_connect(self.gateway_url + "/v1/live", max_msg_size=0)
                socket = await asyncio.wait_for(request, SILENCE_TIMEOUT_S)
                try:
                    await socket.send_json({"type": "hello", "token": sign(self.user_id), **self.options})
                    await self.serve_connection(socket)
                finally:
                    for subscription in self.subscriptions.values():
                        self.mark_stale(subscription)
                        subscription.is_active = False
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(socket.close(), 0.1)
            self.version, self.is_stale = None, False
            await asyncio.sleep(self.generator.choice([0.1, 0.1, 0.3, 5 if self.has_churn else 0.1]))

    async def serve_connection(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        await socket.send_json({"type": "heartbeat", "interval_ms": 1000})
        requests = [item.create_request(key) for key, item in self.subscriptions.items()]
        await socket.send_json({"type": "subscribe", "subscriptions": requests})
        descriptions: list[Any] = []
        churn_time = time.monotonic() + self.generator.uniform(0, 2)
        while True:
            message = await socket.receive(SILENCE_TIMEOUT_S)
            if message.type not in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY):
                return
            is_binary = message.type == aiohttp.WSMsgType.BINARY
            self.handle_message(decode_message(message.data, descriptions) if is_binary else message.json())
            if not self.has_churn or time.monotonic() < churn_time:
                continue
            churn_time = time.monotonic() + 1
            if self.generator.random() < 0.15:
                return
            if len(self.subscriptions) >= 5:
                subscription_id = self.generator.choice(list(self.subscriptions))
                self.subscriptions.pop(subscription_id).end_time = time.monotonic()
                await socket.send_json({"type": "unsubscribe", "ids": [subscription_id]})
            await socket.send_json({"type": "subscribe", "subscriptions": [self.add_subscription()]})

    def has_reached(self, version: list[int]) -> bool:
        return all(
            item.observations and list(item.observations[-1].version) >= version for item in self.subscriptions.values()
        )

    def mark_stale(self, subscription: Subscription) -> None:
        subscription.stale_since = subscription.stale_since or time.monotonic()

    def handle_message(self, message: dict[str, Any]) -> None:
        kind = message["type"]
        if kind in ("subscribed", "update"):
            return self.handle_results(kind, message)
        self.counts[" ".join([kind, message.get("cause", message.get("code", ""))]).strip()] += 1
        if kind in ("stale", "current"):
            self.is_stale = kind == "stale"
            for item in self.subscriptions.values() if self.is_stale else ():
                self.mark_stale(item)
        elif subscription := self.subscriptions.get(message.get("id", 0)):
            if kind == "suspended":
                assert self.options["suspension"], f"unrequested {message}"
                self.mark_stale(subscription)
                subscription.is_active = False
            elif kind == "error":
                subscription.error, subscription.end_time = message, time.monotonic()
                del self.subscriptions[message["id"]]

    def handle_results(self, kind: str, message: dict[str, Any]) -> None:
        version: Version = tuple(message["version"])
        results = {item["id"]: item for item in message["results"] if item["id"] in self.subscriptions}
        active_ids = {key for key, item in self.subscriptions.items() if item.is_active}
        if kind == "update":
            assert self.version is None or version > self.version, f"update at {version} after {self.version}"
            assert results.keys() <= active_ids, f"update of an inactive subscription: {message}"
        else:
            assert not active_ids or version == self.version, f"subscribed at {version} beside {self.version}"
            assert not results.keys() & active_ids, f"repeated subscribed: {message}"
        self.version = version
        for key in active_ids if kind == "update" else results:
            subscription, result = self.subscriptions[key], results.get(key, {})
            previous = subscription.observations[-1] if subscription.observations else None
            assert not previous or version >= previous.version, f"{version} after {previous}"
            if previous and kind == "subscribed":
                assert bool(result.get("resumed")) != bool(result.get("reset")), f"neither resumed nor reset: {result}"
                self.counts["resumes"] += 1
            if result:
                subscription.apply_result(result)
            rows_json = previous.rows_json if previous and not result else json.dumps([r[1] for r in subscription.rows])
            now = time.monotonic()
            observation = Observation(
                version, rows_json, now, subscription.stale_since, result.get("reset"), self.gateway_url
            )
            subscription.observations.append(observation)
            subscription.is_active = True
            subscription.stale_since = (subscription.stale_since or now) if self.is_stale else None
            self.counts["compact results" if self.options["compact"] else "JSON results"] += 1
