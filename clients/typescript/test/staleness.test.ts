// @vitest-environment happy-dom

import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

const NO_WRITER = { cause: "no_writer", message: "no writer is active" } as const;
const TABLE_WAIT = { cause: "table", message: 'table "issues" is unavailable' } as const;

beforeEach(() => {
  vi.useFakeTimers();
});

/** Has the live queries `first` and `second`, with the ids 1 and 2, at version [1, 10]. */
async function createLiveClient(url?: string[]) {
  const fixture = createFakeClient("token", url);
  const [first, second] = [fixture.recordResults("first").results, fixture.recordResults("second").results];
  const socket = await fixture.acceptSocket();
  socket.emitSubscribed([1, 10], buildResult(1, 0), buildResult(2, 0));
  await socket.takeMessages();
  return { ...fixture, first, second, socket };
}

describe("a connection that is behind", () => {
  test("makes every result stale with the cause, and keeps applying updates", async () => {
    const { client, socket, first, second, recordResults } = await createLiveClient();
    socket.emitMessage({ type: "stale", ...NO_WRITER });
    expect(client.getConnectionState()).toEqual({ status: "connected", staleness: NO_WRITER });
    socket.emitUpdate([1, 11], buildChange(1, 7));
    const third = recordResults("third").results;
    expect(await socket.takeMessages()).toMatchObject([{ type: "subscribe" }]);
    socket.emitSubscribed([1, 11], buildResult(3, 0));
    expect(first.at(-1)).toMatchObject({ status: "stale", staleness: NO_WRITER, rows: [{ value: 7 }] });
    expect([second.at(-1)?.status, third.at(-1)?.status]).toEqual(["stale", "stale"]);

    socket.emitMessage({ type: "current" });
    expect([first, second, third].map((results) => results.at(-1)?.status)).toEqual(["live", "live", "live"]);
    expect(second.at(-1)?.rows).toBe(second[1]?.rows);
    expect(client.getConnectionState()).toEqual({ status: "connected" });
  });

  test("says nothing about the next connection", async () => {
    const { socket, first, acceptSocket } = await createLiveClient();
    socket.emitMessage({ type: "stale", ...NO_WRITER });
    socket.emitEvent("close");
    (await acceptSocket()).emitSubscribed([1, 10], { id: 3, resumed: true }, { id: 4, resumed: true });
    expect(first.at(-1)?.status).toBe("live");
  });
});

test("a new connection is stale until its resume is answered", async () => {
  const { client, socket, acceptSocket } = await createLiveClient();
  socket.emitEvent("close");
  const nextSocket = await acceptSocket();
  expect(client.getConnectionState()).toMatchObject({ status: "connected", staleness: { cause: "disconnected" } });
  nextSocket.emitMessage({ type: "stale", ...NO_WRITER });
  expect(client.getConnectionState().staleness).toEqual(NO_WRITER);
  nextSocket.emitMessage({ type: "current" });
  expect(client.getConnectionState().staleness?.cause).toBe("disconnected");
  nextSocket.emitSubscribed([1, 10], { id: 3, resumed: true }, { id: 4, resumed: true });
  expect(client.getConnectionState()).toEqual({ status: "connected" });
});

describe("a suspended query", () => {
  test("is stale alone, and rejoins by a difference", async () => {
    const { socket, first, second } = await createLiveClient();
    socket.emitMessage({ type: "suspended", id: 1, ...TABLE_WAIT });
    socket.emitUpdate([1, 11], buildChange(2, 7));
    socket.emitMessage({ type: "stale", ...NO_WRITER });
    socket.emitMessage({ type: "current" });
    expect(first.slice(2)).toMatchObject([{ status: "stale", staleness: TABLE_WAIT, rows: [{ value: 0 }] }]);
    expect(second.at(-1)).toMatchObject({ status: "live", rows: [{ value: 7 }] });

    socket.emitSubscribed([1, 11], { ...buildChange(1, 8), resumed: true });
    expect(first.at(-1)).toEqual({ status: "live", rows: [{ value: 8 }], keys: ["k0"] });
  });

  test("resumes from its own version, and holds back no other query after a reconnect", async () => {
    const { socket, acceptSocket, recordResults, second } = await createLiveClient();
    socket.emitMessage({ type: "suspended", id: 1, ...TABLE_WAIT });
    socket.emitUpdate([1, 20]);
    socket.emitEvent("close");
    const nextSocket = await acceptSocket();
    expect((await nextSocket.takeMessages()).at(-1)).toMatchObject({
      subscriptions: [{ resume: { version: [1, 10] } }, { resume: { version: [1, 20] } }],
    });
    nextSocket.emitMessage({ type: "suspended", id: 3, ...TABLE_WAIT });
    nextSocket.emitSubscribed([1, 20], { id: 4, resumed: true });
    recordResults("third");
    expect(await nextSocket.takeMessages()).toMatchObject([{ subscriptions: [{ query: "third" }] }]);
    expect(second.at(-1)?.status).toBe("live");
  });

  test("delays waitForVersion until it includes the commit", async () => {
    const { client, socket } = await createLiveClient();
    socket.emitMessage({ type: "suspended", id: 1, ...TABLE_WAIT });
    const handleResolve = vi.fn();
    void client.waitForVersion([1, 11]).then(handleResolve);
    socket.emitUpdate([1, 11]);
    await vi.advanceTimersByTimeAsync(0);
    expect(handleResolve).not.toHaveBeenCalled();
    socket.emitSubscribed([1, 11], { id: 1, resumed: true });
    await vi.advanceTimersByTimeAsync(0);
    expect(handleResolve).toHaveBeenCalled();
  });
});

describe("a silent gateway", () => {
  test("is left for another within 9 s, and one that sends heartbeats is not probed", async () => {
    const { socket, sockets, first } = await createLiveClient(["ws://a", "ws://b"]);
    for (let index = 0; index < 20; index++) {
      await vi.advanceTimersByTimeAsync(5_000);
      socket.emitMessage({ type: "heartbeat" });
    }
    expect(await socket.takeMessages()).toEqual([]);
    await vi.advanceTimersByTimeAsync(9_000);
    expect(first.at(-1)).toMatchObject({ status: "stale", staleness: { cause: "disconnected" } });
    expect(new Set(sockets.map(({ url }) => url)).size).toBe(2);
  });

  test("is given time for a large message that it announced, while its rows are stale", async () => {
    const { socket, first } = await createLiveClient();
    const update = { type: "update", version: [1, 11], padding: "é".repeat(200_000) };
    socket.emitMessage({ type: "heartbeat", next_bytes: new Blob([JSON.stringify(update)]).size });
    await vi.advanceTimersByTimeAsync(8_500);
    expect(first.at(-1)?.status).toBe("stale");
    await vi.advanceTimersByTimeAsync(41_500);
    expect(socket.isClosed).toBe(false);
    socket.emitEvent("message", { data: JSON.stringify(update) });
    expect(first.at(-1)?.status).toBe("live");
    await vi.advanceTimersByTimeAsync(8_000);
    expect(socket.isClosed).toBe(true);
  });

  test("is not blamed for a blocked thread", async () => {
    const { socket } = await createLiveClient();
    await vi.advanceTimersByTimeAsync(6_000);
    vi.setSystemTime(Date.now() + 10_000);
    await vi.advanceTimersByTimeAsync(500);
    expect(socket.isClosed).toBe(false);
  });

  test("is noticed later by a hidden tab, which gets few heartbeats", async () => {
    const { socket } = await createLiveClient();
    const visibility = vi.spyOn(document, "visibilityState", "get").mockReturnValue("hidden");
    onTestFinished(() => visibility.mockRestore());
    document.dispatchEvent(new Event("visibilitychange"));
    await vi.advanceTimersByTimeAsync(29_000);
    expect(await socket.takeMessages()).toEqual([{ type: "heartbeat", interval_ms: 29_000 }]);
    await vi.advanceTimersByTimeAsync(20_000);
    expect(socket.isClosed).toBe(false);
    await vi.advanceTimersByTimeAsync(2_000);
    expect(socket.isClosed).toBe(true);
  });

  test("has no live rows in a tab that is shown again, until it answers", async () => {
    const { socket, first } = await createLiveClient();
    const visibility = vi.spyOn(document, "visibilityState", "get");
    onTestFinished(() => visibility.mockRestore());
    const hideTab = async (durationMs: number) => {
      visibility.mockReturnValue("hidden");
      document.dispatchEvent(new Event("visibilitychange"));
      await vi.advanceTimersByTimeAsync(durationMs);
      visibility.mockReturnValue("visible");
      document.dispatchEvent(new Event("visibilitychange"));
    };
    await hideTab(3_000);
    expect(first.at(-1)?.status).toBe("live");
    socket.emitMessage({ type: "refreshed", expires_at: 0 });
    await hideTab(20_000);
    expect(first.at(-1)).toMatchObject({ status: "stale", staleness: { cause: "disconnected" } });
    socket.emitMessage({ type: "heartbeat" });
    expect([first.at(-1)?.status, socket.isClosed]).toEqual(["live", false]);

    await hideTab(20_000);
    const resultCount = first.length;
    socket.emitMessage({ type: "stale", ...TABLE_WAIT });
    expect(first.slice(resultCount)).toMatchObject([{ status: "stale", staleness: TABLE_WAIT }]);
  });

  test.each(["before", "after"])(
    "has no live rows after a pause, if a queued message runs %s the tab is shown",
    async (order) => {
      const { socket, first } = await createLiveClient();
      const visibility = vi.spyOn(document, "visibilityState", "get").mockReturnValue("hidden");
      onTestFinished(() => visibility.mockRestore());
      document.dispatchEvent(new Event("visibilitychange"));
      vi.setSystemTime(Date.now() + 70_000);
      if (order === "before") socket.emitMessage({ type: "heartbeat" });
      visibility.mockReturnValue("visible");
      document.dispatchEvent(new Event("visibilitychange"));
      if (order === "after") socket.emitMessage({ type: "heartbeat" });
      expect(first.at(-1)?.status).toBe("stale");
      socket.emitMessage({ type: "refreshed", expires_at: 0 });
      expect(first.at(-1)?.status).toBe("live");
    },
  );

  test("has no live rows after 51 s in a tab that stays hidden", async () => {
    const { first } = await createLiveClient();
    const visibility = vi.spyOn(document, "visibilityState", "get").mockReturnValue("hidden");
    onTestFinished(() => visibility.mockRestore());
    document.dispatchEvent(new Event("visibilitychange"));
    await vi.advanceTimersByTimeAsync(51_000);
    expect(first.at(-1)?.status).toBe("stale");
  });

  test("causes no storm when all gateways refuse, and the rows stay", async () => {
    const { socket, sockets, first, waitForSocket } = await createLiveClient(["ws://a", "ws://b"]);
    const endTime = Date.now() + 600_000;
    socket.emitEvent("close");
    while (Date.now() < endTime) (await waitForSocket()).emitEvent("close");
    expect(sockets.length).toBeLessThan(130);
    expect(first.at(-1)).toMatchObject({ status: "stale", rows: [{ value: 0 }] });
  });
});
