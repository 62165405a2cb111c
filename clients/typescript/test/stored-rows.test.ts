/** Which rows may be shown after a change of claims, a confirmed write, or a refusal. */

import type { EditQuery, PreloadedResult, ResetEvent } from "livejoin";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient, createToken } from "./support/fake-gateway.js";

beforeEach(() => void vi.useFakeTimers());

const PRELOADED: PreloadedResult = {
  query: "first",
  paramsJson: "{}",
  version: [1, 4],
  handle: "preloaded",
  columns: [{ name: "value", type: "bigint" }],
  keys: ["k0"],
  rows: [{ value: 3 }],
};
const MUTATION_COLUMNS = ["sequence", "timeline", "position"].map((name) => ({ name, type: "bigint" }));
const TOKEN_LIFETIME_MS = 8_000;

/** `first` and `second` are live at [1, 5], with the value 1. `claims` are those of the next token. */
async function openClient() {
  const claims = { sub: "ada", team: 1 };
  const fake = createFakeClient(() => createToken(TOKEN_LIFETIME_MS, claims));
  const [first, second] = [fake.recordResults("first"), fake.recordResults("second")];
  const socket = await fake.acceptSocket();
  socket.emitDescription();
  socket.emitSubscribed([1, 5], buildResult(1, 1), buildResult(2, 1));
  await socket.takeMessages();
  return { ...fake, claims, socket, first, second };
}

test("refreshToken resolves with the rows of the new claims, and an unaffected result stays the same", async () => {
  const { client, claims, socket, first, second } = await openClient();
  const resets: ResetEvent[] = [];
  client.addResetListener((event) => resets.push(event));
  claims.team = 2;
  const refresh = client.refreshToken().then(() => client.getResult("first", {}).rows);
  expect(await socket.takeMessages()).toMatchObject([
    { type: "refresh" },
    { type: "unsubscribe", ids: [1, 2] },
    { subscriptions: [3, 4].map((id) => ({ id, resume: { version: [1, 5] } })) },
  ]);
  socket.emitUpdate([1, 6], buildChange(1, 7));
  socket.emitMessage({ type: "refreshed", expires_at: 0 });
  socket.emitSubscribed([1, 6], { ...buildResult(3, 2), reset: "expired" }, { id: 4, resumed: true });
  expect(await refresh).toEqual([{ value: 2 }]);
  expect([first.results.length, second.results.length]).toEqual([3, 2]);
  expect(resets).toMatchObject([{ query: "first", reason: "query_changed" }]);
});

test("a return to the first claims within one round trip shows no rows of the second", async () => {
  const { client, claims, socket, first } = await openClient();
  for (const sub of ["bob", "ada"]) {
    claims.sub = sub;
    void client.refreshToken();
    await socket.takeMessages();
  }
  socket.emitMessage({ type: "refreshed", expires_at: 0 });
  socket.emitSubscribed([1, 6], { ...buildResult(3, 99), reset: "expired" }, { id: 4, resumed: true });
  socket.emitMessage({ type: "refreshed", expires_at: 0 });
  socket.emitSubscribed([1, 6], { id: 5, resumed: true }, { id: 6, resumed: true });
  expect(first.results.flatMap((result) => result.rows ?? [])).not.toContainEqual({ value: 99 });
  expect(client.getResult("first", {})).toMatchObject({ status: "live", rows: [{ value: 1 }] });
});

test.each(["silent", "disconnected"])("refreshToken hides the previous rows if the gateway is %s", async (state) => {
  const { client, claims, socket } = await openClient();
  if (state === "disconnected") socket.emitEvent("close");
  claims.team = 2;
  const refresh = client.refreshToken().then(() => client.getResult("first", {}).status);
  await vi.advanceTimersByTimeAsync(state === "silent" ? 1_500 : 0);
  expect(await refresh).toBe("loading");
});

test.each([
  ["no claim", {}, "stale", "live"],
  ["a claim", { team: 2 }, "loading", "live"],
  ["the subject", { sub: "bob" }, "loading", "loading"],
])("after a routine refresh that changes %s", async (_, change, expectedCachedStatus, expectedActiveStatus) => {
  const { client, claims, first } = await openClient();
  first.unsubscribe();
  Object.assign(claims, change);
  await vi.advanceTimersByTimeAsync(TOKEN_LIFETIME_MS / 2 + 2_000);
  expect(client.getResult("first", {}, { preloaded: PRELOADED }).status).toBe(expectedCachedStatus);
  expect(client.getResult("second", {}).status).toBe(expectedActiveStatus);
});

test("a resume with other claims is reported as query_changed", async () => {
  const { client, claims, socket, acceptSocket } = await openClient();
  const resets: ResetEvent[] = [];
  client.addResetListener((event) => resets.push(event));
  claims.team = 2;
  await vi.advanceTimersByTimeAsync(TOKEN_LIFETIME_MS / 2);
  socket.emitEvent("close");
  (await acceptSocket()).emitSubscribed([1, 6], { ...buildResult(3, 2), reset: "expired" }, { id: 4, resumed: true });
  expect(resets).toMatchObject([{ reason: "query_changed" }]);
});

test("preloaded rows do not return after a change, also without a cache entry", async () => {
  const { client, socket, first } = await openClient();
  socket.emitUpdate([1, 6], buildChange(1, 7));
  first.unsubscribe();
  await vi.advanceTimersByTimeAsync(301_000);
  const listener = vi.fn();
  client.subscribe("first", {}, listener, { preloaded: PRELOADED });
  expect(listener.mock.calls).toEqual([[{ status: "loading" }]]);
});

test("mutate resolves once the suspended result that it waits for has ended", async () => {
  const { client, socket, second } = await openClient();
  const handleValue = vi.fn();
  void client.mutate({ send: () => Promise.resolve("saved") }).then(handleValue);
  await socket.takeMessages();
  socket.emitMessage({ type: "suspended", id: 2, cause: "table", message: "" });
  socket.emitUpdate([1, 6]);
  socket.emitSubscribed([1, 6], { id: 3, handle: "mutations", columns: MUTATION_COLUMNS, insert: { m1: [1, 1, 6] } });
  second.unsubscribe();
  await vi.advanceTimersByTimeAsync(999);
  expect(handleValue).not.toHaveBeenCalled();
  await vi.advanceTimersByTimeAsync(1);
  expect(handleValue).toHaveBeenCalledWith("saved");
});

test.each([1e18, 2n ** 60n])("an edit of a row with the value %s is shown", async (value) => {
  const { client } = await openClient();
  const optimistic = (editQuery: EditQuery) =>
    editQuery("first", (editor) => editor.update(Boolean, { value: value as number }));
  client.mutate({ optimistic, send: () => Promise.resolve() }).catch(String);
  expect(client.getResult("first", {}).rows).toEqual([{ value }]);
});

test("a resume that is refused with unavailable keeps its rows and its token, and is repeated with a backoff", async () => {
  const randomMock = vi.spyOn(Math, "random").mockReturnValue(0);
  onTestFinished(() => randomMock.mockRestore());
  const { client, socket, acceptSocket } = await openClient();
  socket.emitEvent("close");
  const nextSocket = await acceptSocket();
  nextSocket.emitSubscribed([1, 9], { id: 4, resumed: true });
  const takeSubscriptions = async () =>
    (await nextSocket.takeMessages()).flatMap((message) => (message.type === "subscribe" ? message.subscriptions : []));
  await takeSubscriptions();
  for (const [id, delayMs, nextId] of [
    [3, 500, 5],
    [5, 1_000, 6],
  ] as const) {
    nextSocket.emitMessage({ type: "error", id, code: "unavailable", message: "no memory" });
    const staleResult = { status: "stale", rows: [{ value: 1 }], staleness: { message: "no memory" } };
    expect([client.getResult("first", {}), client.getResult("second", {})]).toMatchObject([
      staleResult,
      { status: "live" },
    ]);
    await vi.advanceTimersByTimeAsync(delayMs - 1);
    expect(await takeSubscriptions()).toEqual([]);
    await vi.advanceTimersByTimeAsync(1);
    expect(await takeSubscriptions()).toMatchObject([{ id: nextId, resume: { handle: "handle-1", version: [1, 5] } }]);
  }
  nextSocket.emitSubscribed([1, 9], { ...buildChange(6, 2), resumed: true });
  expect(client.getResult("first", {})).toMatchObject({ status: "live", rows: [{ value: 2 }] });
});

test("a query beyond the limit on guarded elements waits for a backoff, or for the end of another one", async () => {
  const { socket, recordResults, first } = await openClient();
  const { results } = recordResults("third");
  let requestCount = 0;
  for (let step = 0; step < 35; step++) {
    for (const message of await socket.takeMessages())
      for (const { id } of message.type === "subscribe" ? message.subscriptions : []) {
        requestCount++;
        socket.emitMessage({ type: "error", id, code: "too_many_subscriptions", message: "" });
      }
    await vi.advanceTimersByTimeAsync(100);
  }
  expect(requestCount).toBeLessThanOrEqual(4);
  expect(results.map(({ status }) => status)).toEqual(["loading", "error"]);
  first.unsubscribe();
  await vi.advanceTimersByTimeAsync(1_000);
  expect(await socket.takeMessages()).toContainEqual({
    type: "subscribe",
    subscriptions: [expect.objectContaining({ query: "third" })],
  });
});
