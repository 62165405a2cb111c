import type { LiveClient, LiveError, Version } from "livejoin";
import { beforeEach, expect, test, vi } from "vitest";

import { type FakeSocket, buildResult, createFakeClient } from "./support/fake-gateway.js";

beforeEach(() => void vi.useFakeTimers());

/** Returns a client whose only query (id 1) is live at version [1, 10]. */
async function createLiveClient() {
  const fixture = createFakeClient();
  fixture.recordResults("first");
  const socket = await fixture.acceptSocket();
  socket.emitSubscribed([1, 10], buildResult(1, 0));
  await socket.takeMessages();
  return { ...fixture, socket };
}

function waitForOutcome(client: LiveClient, version: Version) {
  return client.waitForVersion(version).then(
    () => "resolved",
    (error: unknown) => (error as LiveError).code,
  );
}

async function takeSyncVersions(socket: FakeSocket) {
  return (await socket.takeMessages()).flatMap((message) => (message.type === "sync" ? [message.version] : []));
}

/** Answers as a gateway whose log has kept timeline 1 through `keptPosition`. Returns the number of requests. */
async function answerSyncs(socket: FakeSocket, keptPosition: number) {
  let requestCount = 0;
  for (let versions; (versions = await takeSyncVersions(socket)).length > 0; requestCount += versions.length) {
    for (const version of versions) if (version[1] > keptPosition) socket.emitMessage({ type: "rewound", version });
  }
  return requestCount;
}

test("the version of an earlier connection confirms no commit", async () => {
  const { client, socket, acceptSocket } = await createLiveClient();
  socket.emitEvent("close");
  const outcome = waitForOutcome(client, [1, 10]);
  const nextSocket = await acceptSocket();
  nextSocket.emitMessage({ type: "error", id: 2, code: "forbidden", message: "" });
  await answerSyncs(nextSocket, 9);
  expect(await outcome).toBe("rewound");
});

test("a stale connection confirms no commit by a version that it received earlier", async () => {
  const { client, socket } = await createLiveClient();
  socket.emitMessage({ type: "stale", cause: "query", message: "" });
  const outcome = waitForOutcome(client, [1, 10]);
  await answerSyncs(socket, 9);
  expect(await outcome).toBe("rewound");
});

test.each([
  ["an update", (socket: FakeSocket) => socket.emitUpdate([1, 11])],
  ["current", (socket: FakeSocket) => socket.emitMessage({ type: "current" })],
])("a stale connection confirms a commit with %s", async (_, emitProof) => {
  const { client, socket } = await createLiveClient();
  socket.emitMessage({ type: "stale", cause: "query", message: "" });
  const outcome = waitForOutcome(client, [1, 10]);
  await answerSyncs(socket, 10);
  emitProof(socket);
  expect(await outcome).toBe("resolved");
});

test("a stale connection rejects each discarded commit above a kept one", async () => {
  const { client, socket } = await createLiveClient();
  socket.emitMessage({ type: "stale", cause: "query", message: "" });
  const [, ...outcomes] = [8, 9, 10].map((position) => waitForOutcome(client, [1, position]));
  await answerSyncs(socket, 8);
  expect(await Promise.all(outcomes)).toEqual(["rewound", "rewound"]);
});

test("a wait on a stale connection does not keep a later one from asking for its version", async () => {
  const { client, socket } = await createLiveClient();
  socket.emitMessage({ type: "stale", cause: "query", message: "" });
  const outcome = waitForOutcome(client, [1, 10]);
  await answerSyncs(socket, 10);
  socket.emitMessage({ type: "current" });
  expect(await outcome).toBe("resolved");
  void waitForOutcome(client, [1, 11]);
  expect(await takeSyncVersions(socket)).toEqual([[1, 11]]);
});

test("a commit that only the second of two rewinds discards is not confirmed", async () => {
  const { client, socket } = await createLiveClient();
  const outcome = waitForOutcome(client, [1, 12]);
  await socket.takeMessages();
  socket.emitUpdate([2, 12]);
  const barrier = (await takeSyncVersions(socket)).at(-1) as Version;
  socket.emitUpdate([3, 11]);
  socket.emitMessage({ type: "rewound", version: barrier });
  await answerSyncs(socket, 11);
  expect(await outcome).toBe("rewound");
});

test("a suspended result does not confirm a commit that the connection has lost", async () => {
  const { client, socket } = await createLiveClient();
  socket.emitMessage({ type: "suspended", id: 1, cause: "query", message: "" });
  socket.emitUpdate([2, 9]);
  const outcome = waitForOutcome(client, [1, 10]);
  await answerSyncs(socket, 9);
  expect(await outcome).toBe("rewound");
});

test("1,500 waits share one request", async () => {
  const { client, socket } = await createLiveClient();
  const outcomes = Array.from({ length: 1_500 }, (_, index) => waitForOutcome(client, [1, 1_510 - index]));
  expect(await takeSyncVersions(socket)).toEqual([[1, 11]]);
  socket.emitUpdate([1, 1_000]);
  expect(await takeSyncVersions(socket)).toEqual([[1, 1_001]]);
  socket.emitUpdate([1, 1_510]);
  expect(new Set(await Promise.all(outcomes))).toEqual(new Set(["resolved"]));
});

test("a binary search separates 1,500 kept and discarded commits", async () => {
  const { client, socket } = await createLiveClient();
  socket.emitUpdate([2, 400]);
  const outcomes = Array.from({ length: 1_500 }, (_, position) => waitForOutcome(client, [1, position]));
  expect(await answerSyncs(socket, 400)).toBeLessThanOrEqual(22);
  expect(await Promise.all(outcomes)).toEqual(outcomes.map((_, position) => (position > 400 ? "rewound" : "resolved")));
});

test("a version in a gap is rejected, and the versions around the gap are confirmed", async () => {
  const { client, socket } = await createLiveClient();
  const outcomes = [waitForOutcome(client, [1, 11]), waitForOutcome(client, [1, 1001])];
  expect(await takeSyncVersions(socket)).toEqual([[1, 11]]);
  socket.emitMessage({ type: "gaps", gaps: [{ timeline: 1, start_position: 11, end_position: 1000 }] });
  socket.emitMessage({ type: "rewound", version: [1, 11] });
  socket.emitMessage({ type: "update", version: [1, 1001], results: [] });
  outcomes.push(waitForOutcome(client, [1, 999]), waitForOutcome(client, [1, 10]));
  await socket.takeMessages();
  expect(await Promise.all(outcomes)).toEqual(["rewound", "resolved", "rewound", "resolved"]);
});

test.each(["rewound", "outcome_unknown"] as const)("a barrier that is %s confirms no unproven commit", async (type) => {
  const { client, socket } = await createLiveClient();
  socket.emitUpdate([2, 30]);
  const outcomes = [11, 12].map((position) => waitForOutcome(client, [1, position]));
  for (let versions; (versions = await takeSyncVersions(socket)).length > 0;) {
    for (const version of versions)
      if (version[1] > 11) socket.emitMessage({ type: version[1] === 12 ? "outcome_unknown" : type, version });
  }
  expect(await Promise.all(outcomes)).toEqual(["resolved", "outcome_unknown"]);
});

test("a version in a gap of a copy of PostgreSQL has an unknown outcome", async () => {
  const { client, socket } = await createLiveClient();
  const outcome = waitForOutcome(client, [1, 11]);
  const gaps = [{ timeline: 1, start_position: 11, end_position: 1000 }];
  socket.emitMessage({ type: "gaps", gaps, outcome_unknown: true });
  expect([await outcome, await waitForOutcome(client, [1, 12])]).toEqual(["outcome_unknown", "outcome_unknown"]);
});
