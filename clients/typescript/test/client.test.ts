import { LiveClient, type ResetEvent } from "livejoin";
import { beforeEach, describe, expect, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

beforeEach(() => void vi.useFakeTimers());

/** Returns a client whose queries `first` (id 1) and `second` (id 2) are live at version [1, 10]. */
async function createLiveClient() {
  const fixture = createFakeClient();
  const [first, second] = [fixture.recordResults("first"), fixture.recordResults("second")];
  const socket = await fixture.acceptSocket();
  socket.emitSubscribed([1, 10], buildResult(1, 0), buildResult(2, 0));
  await socket.takeMessages();
  return { ...fixture, first, second, socket };
}

describe("results", () => {
  test("loading, empty and stale are distinct", async () => {
    const { recordResults, acceptSocket } = createFakeClient();
    const { results } = recordResults("first");
    const socket = await acceptSocket();
    socket.emitSubscribed([1, 1], buildResult(1));
    socket.emitEvent("close");
    expect(results).toEqual([
      { status: "loading" },
      { status: "live", rows: [], keys: [] },
      {
        status: "stale",
        rows: [],
        keys: [],
        staleness: { cause: "disconnected", message: "the client is not connected" },
      },
    ]);
  });

  test("an update reaches all queries before any listener runs", async () => {
    const { client, socket } = await createLiveClient();
    const seenRows: unknown[] = [];
    client.subscribe("first", {}, () => seenRows.push(client.getResult("second", {}).rows));
    socket.emitUpdate([1, 11], buildChange(1, 7), buildChange(2, 7));
    expect(seenRows).toEqual([[{ value: 0 }], [{ value: 7 }]]);
  });

  test("a query that an update does not change keeps its result object", async () => {
    const { client, socket, second } = await createLiveClient();
    socket.emitUpdate([1, 11], buildChange(1, 7));
    expect(second.results).toHaveLength(2);
    expect(client.getResult("second", {})).toBe(second.results[1]);
    expect(client.getVersion()).toEqual([1, 11]);
  });

  test("a reset replaces the rows and is reported", async () => {
    const { client, socket, first } = await createLiveClient();
    const resets: ResetEvent[] = [];
    client.addResetListener((event) => resets.push(event));
    socket.emitUpdate([2, 5], { ...buildResult(1, 8, 9), reset: "rewind" });
    expect(first.results.at(-1)?.rows).toEqual([{ value: 8 }, { value: 9 }]);
    expect(resets).toEqual([{ query: "first", params: {}, reason: "rewind", version: [2, 5] }]);
  });

  test("a reset as a difference keeps the other rows and is reported", async () => {
    const { client, socket, first } = await createLiveClient();
    const resets: ResetEvent[] = [];
    client.addResetListener((event) => resets.push(event));
    socket.emitUpdate([2, 5], { id: 1, reset: "rewind", difference: true, insert: { k1: [9] } });
    expect(first.results.at(-1)?.rows).toEqual([{ value: 0 }, { value: 9 }]);
    expect(resets).toEqual([{ query: "first", params: {}, reason: "rewind", version: [2, 5] }]);
  });

  test("an error drops the rows of one query, and retry subscribes again", async () => {
    const { client, socket, second } = await createLiveClient();
    socket.emitMessage({ type: "error", id: 1, code: "forbidden", message: "no access" });
    const result = client.getResult("first", {});
    expect(result).toMatchObject({ status: "error", error: { code: "forbidden", message: "no access" } });
    expect([result.rows, second.results.at(-1)?.status]).toEqual([undefined, "live"]);
    if (result.status === "error") result.retry();
    expect(await socket.takeMessages()).toEqual([
      { type: "subscribe", subscriptions: [{ id: 3, query: "first", params: {} }] },
    ]);
  });

  test.each(["forbidden", "unavailable"])("%s stays one error, and is retried with backoff", async (code) => {
    const { socket, first } = await createLiveClient();
    socket.emitMessage({ type: "error", id: 1, code, message: "refused" });
    const resultCount = first.results.length;
    const requestSeconds = [];
    for (let second = 1; second <= 140; second++) {
      await vi.advanceTimersByTimeAsync(1_000);
      socket.emitMessage({ type: "heartbeat" });
      const messages = await socket.takeMessages();
      for (const { id } of messages.flatMap((message) => (message.type === "subscribe" ? message.subscriptions : []))) {
        requestSeconds.push(second);
        if (second > 120) socket.emitSubscribed([1, 20], buildResult(id, 5));
        else socket.emitMessage({ type: "error", id, code, message: "refused" });
      }
    }
    expect(first.results.slice(resultCount)).toMatchObject([{ status: "live", rows: [{ value: 5 }] }]);
    expect(requestSeconds[0]).toBe(1);
    expect(requestSeconds.length).toBeLessThan(20);
  });

  test("a query that a deploy ended is requested once after each later deploy", async () => {
    const { socket, first } = await createLiveClient();
    async function takeRequestsAfterDelay() {
      await vi.advanceTimersByTimeAsync(2_000);
      return socket.takeMessages();
    }
    const createRequest = (id: number) => ({ type: "subscribe", subscriptions: [{ id, query: "first", params: {} }] });
    socket.emitMessage({ type: "deployed" });
    socket.emitMessage({ type: "error", id: 1, code: "unknown_query", message: "not defined" });
    expect(await takeRequestsAfterDelay()).toEqual([]);

    socket.emitMessage({ type: "deployed" });
    socket.emitMessage({ type: "deployed" });
    expect(await takeRequestsAfterDelay()).toEqual([createRequest(3)]);
    socket.emitMessage({ type: "error", id: 3, code: "invalid_params", message: "a parameter is missing" });
    expect(await takeRequestsAfterDelay()).toEqual([]);

    socket.emitMessage({ type: "deployed" });
    expect(await takeRequestsAfterDelay()).toEqual([createRequest(4)]);
    socket.emitSubscribed([1, 20], buildResult(4, 5));
    expect(first.results.map(({ status }) => status)).toEqual(["loading", "live", "error", "error", "live"]);
  });

  test("a forbidden query without a listener is no longer requested", async () => {
    const { socket, first } = await createLiveClient();
    first.unsubscribe();
    await vi.advanceTimersByTimeAsync(900);
    socket.emitMessage({ type: "error", id: 1, code: "forbidden", message: "no access" });
    await vi.advanceTimersByTimeAsync(3_000);
    expect(await socket.takeMessages()).toEqual([]);
  });

  test("a retry from one listener leaves the next one with the current result", async () => {
    const { client, socket, recordResults } = await createLiveClient();
    client.subscribe("first", {}, (result) => result.status === "error" && result.retry());
    const { results } = recordResults("first");
    socket.emitMessage({ type: "error", id: 1, code: "forbidden", message: "no access" });
    expect(results.at(-1)?.status).toBe("loading");
  });

  test("a listener that throws does not affect the others", async () => {
    const { client, socket, second } = await createLiveClient();
    client.subscribe("first", {}, ({ rows }) => {
      if (rows?.[0]?.value === 7) throw new Error("listener failed");
    });
    const queueTask = vi.spyOn(globalThis, "queueMicrotask").mockImplementationOnce(() => undefined);
    socket.emitUpdate([1, 11], buildChange(1, 7), buildChange(2, 7));
    expect(queueTask.mock.calls[0]?.[0]).toThrow("listener failed");
    queueTask.mockRestore();
    expect([second.results.at(-1)?.rows, socket.isClosed]).toEqual([[{ value: 7 }], false]);
  });

  test("a contradictory update is not applied, and the results are fetched whole", async () => {
    const { client, socket, first, acceptSocket } = await createLiveClient();
    socket.emitUpdate([1, 11], buildChange(1, 7), { id: 2, delete: ["unknown"] });
    expect(first.results.at(-1)).toMatchObject({ status: "stale", rows: [{ value: 0 }] });
    expect(client.getConnectionState().error?.code).toBe("protocol_violation");
    expect(JSON.stringify(await (await acceptSocket()).takeMessages())).not.toContain("resume");
  });

  test("close ends results and waits, and leaves no timer", async () => {
    const { client, socket, first } = await createLiveClient();
    const wait = client.waitForVersion([1, 20]);
    client.close();
    await expect(wait).rejects.toMatchObject({ code: "closed" });
    expect([first.results.at(-1)?.error?.code, socket.isClosed, vi.getTimerCount()]).toEqual(["closed", true, 0]);
    const listener = vi.fn();
    client.subscribe("third", {}, listener)();
    first.unsubscribe();
    expect(listener.mock.calls).toMatchObject([[{ error: { code: "closed" } }]]);
    expect(vi.getTimerCount()).toBe(0);
    await expect(client.fetchRows("first", {})).rejects.toMatchObject({ code: "closed" });
  });
});

describe("subscriptions", () => {
  test("equal queries share a subscription until the last listener has left", async () => {
    const { recordResults, acceptSocket } = createFakeClient();
    const [left, right] = [recordResults("first", { a: 1, b: 2n }), recordResults("first", { b: 2, a: 1 })];
    const socket = await acceptSocket();
    expect(await socket.takeMessages()).toEqual([
      {
        type: "hello",
        token: "token",
        reset_differences: true,
        suspension: true,
        outcome_unknown: true,
        compact: true,
        move_count: 0,
      },
      { type: "heartbeat", interval_ms: 5_000 },
      { type: "describe" },
      { type: "subscribe", subscriptions: [{ id: 1, query: "first", params: { a: 1, b: 2 } }] },
    ]);
    left.unsubscribe();
    left.unsubscribe();
    await vi.advanceTimersByTimeAsync(2_000);
    expect(await socket.takeMessages()).toEqual([]);
    right.unsubscribe();
    await vi.advanceTimersByTimeAsync(1_000);
    expect(await socket.takeMessages()).toEqual([{ type: "unsubscribe", ids: [1] }]);
    socket.emitSubscribed([1, 1], buildResult(1, 0));
    expect([right.results.length, socket.isClosed]).toEqual([1, false]);
  });

  test("a listener that returns at once finds the rows", async () => {
    const { first, recordResults, socket } = await createLiveClient();
    first.unsubscribe();
    expect(recordResults("first").results).toMatchObject([{ status: "live" }]);
    await vi.advanceTimersByTimeAsync(5_000);
    expect(await socket.takeMessages()).toEqual([]);
  });

  test("parameters keep every digit, or are refused", async () => {
    const { recordResults, socket } = await createLiveClient();
    recordResults("third", { ids: [2n ** 63n - 1n], score: NaN, since: new Date(0) });
    const params = { ids: ["9223372036854775807"], score: "NaN", since: "1970-01-01T00:00:00.000Z" };
    expect(await socket.takeMessages()).toMatchObject([{ subscriptions: [{ params }] }]);
    expect(() => recordResults("third", { id: 2 ** 53 })).toThrow('parameter "id" is 9007199254740992');
  });

  test("a resume holds back new queries, so that all rows stay at one version", async () => {
    const { client, socket, first, recordResults, acceptSocket } = await createLiveClient();
    socket.emitUpdate([1, 11], buildChange(1, 7));
    socket.emitUpdate([1, 12]);
    socket.emitEvent("close");
    const nextSocket = await acceptSocket();
    expect((await nextSocket.takeMessages())[3]).toMatchObject({
      subscriptions: [
        { id: 3, resume: { handle: "handle-1-7", version: [1, 12] } },
        { id: 4, resume: { handle: "handle-2", version: [1, 12] } },
      ],
    });
    recordResults("third");
    nextSocket.emitUpdate([1, 30]);
    expect([await nextSocket.takeMessages(), client.getVersion()]).toEqual([[], [1, 12]]);

    const staleRows = first.results.at(-1)?.rows;
    nextSocket.emitSubscribed([1, 30], { id: 3, resumed: true }, { ...buildChange(4, 9), resumed: true });
    expect(first.results.at(-1)?.status).toBe("live");
    expect(first.results.at(-1)?.rows).toBe(staleRows);
    expect(await nextSocket.takeMessages()).toMatchObject([{ subscriptions: [{ query: "third" }] }]);
  });

  test("invalid options are refused", () => {
    expect(() => new LiveClient({ url: "localhost:7400", token: "" })).toThrow("url must start with http://");
    expect(() => new LiveClient({ url: [], token: "" })).toThrow("url is an empty list");
  });
});

describe("waitForVersion", () => {
  test("resolves after the results include the version, also across a reconnect", async () => {
    const { client, socket, acceptSocket } = await createLiveClient();
    await client.waitForVersion([1, 10]);
    const rows = client.waitForVersion([1, 12]).then(() => client.getResult("first", {}).rows);
    expect(await socket.takeMessages()).toEqual([{ type: "sync", version: [1, 12] }]);
    socket.emitEvent("close");
    const nextSocket = await acceptSocket();
    nextSocket.emitSubscribed([1, 11], { id: 3, resumed: true }, { id: 4, resumed: true });
    expect((await nextSocket.takeMessages()).at(-1)).toEqual({ type: "sync", version: [1, 12] });
    nextSocket.emitUpdate([1, 13], buildChange(3, 7));
    expect(await rows).toEqual([{ value: 7 }]);
  });

  test("can be aborted, and refuses a malformed version", async () => {
    const { client } = await createLiveClient();
    const controller = new AbortController();
    const wait = client.waitForVersion([1, 12], { signal: controller.signal });
    controller.abort(new Error("aborted by the test"));
    await expect(wait).rejects.toThrow("aborted by the test");
    await expect(client.waitForVersion([1, -1])).rejects.toThrow("version must be [timeline, position], got [1,-1]");
  });
});

test("a client without rows continues from its previous version", async () => {
  const { client, acceptSocket } = createFakeClient();
  const wait = client.waitForVersion([1, 20]);
  let socket = await acceptSocket();
  socket.emitDescription();
  socket.emitUpdate([1, 20]);
  await wait;
  for (const logTag of [7, 8, 7]) {
    socket.emitEvent("close");
    socket = await acceptSocket();
    expect(await socket.takeMessages()).toContainEqual({
      type: "describe",
      previous: { log_tag: 7, version: [1, 20] },
    });
    socket.emitDescription({ log_tag: logTag });
  }
});

test("hello has the token of a refresh during the handshake", async () => {
  let token = "old.claims.";
  const { client, recordResults, waitForSocket } = createFakeClient(() => token);
  recordResults("first");
  const socket = await waitForSocket();
  token = "new.claims.";
  await client.refreshToken();
  socket.emitEvent("open");
  expect((await socket.takeMessages())[0]).toMatchObject({ type: "hello", token });
});
