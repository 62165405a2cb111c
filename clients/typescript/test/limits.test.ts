/** The client keeps to its gateway's limits, so that an excess fails only the queries that cause it. */

import { beforeEach, expect, test, vi } from "vitest";

import type { ClientMessage } from "../src/protocol.js";
import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

beforeEach(() => void vi.useFakeTimers());

const listIds = (messages: ClientMessage[]) =>
  messages.filter((message) => message.type === "subscribe").map((it) => it.subscriptions.map(({ id }) => id));

async function createLimitedClient(limits: object) {
  const fixture = createFakeClient();
  const acceptSocket = async () => {
    const socket = await fixture.acceptSocket();
    socket.emitDescription(limits);
    return socket;
  };
  const first = fixture.recordResults("first");
  const socket = await acceptSocket();
  socket.emitSubscribed([1, 1], buildResult(1, 0));
  await socket.takeMessages();
  const subscribeMany = (query: string, length: number, text = "") =>
    Array.from({ length }, (_, index) => fixture.recordResults(query, { index, text }));
  return { ...fixture, acceptSocket, first, socket, subscribeMany };
}

async function startSplitResume() {
  const fixture = await createLimitedClient({ max_message_bytes: 1_000 });
  const queries = [fixture.first, ...fixture.subscribeMany("large", 2, "汉".repeat(200))];
  expect(listIds(await fixture.socket.takeMessages())).toEqual([[2], [3]]);
  fixture.socket.emitSubscribed([1, 1], buildResult(2, 0), buildResult(3, 0));
  fixture.socket.emitEvent("close");
  const socket = await fixture.acceptSocket();
  expect(listIds(await socket.takeMessages())).toEqual([[4, 5], [6]]);
  socket.emitSubscribed([1, 2], { ...buildChange(4, 2), resumed: true }, { ...buildChange(5, 2), resumed: true });
  socket.emitUpdate([1, 3], buildChange(4, 3), buildChange(5, 3));
  const listValues = () => queries.map(({ results }) => results.at(-1)?.rows?.[0]?.value);
  expect(listValues()).toEqual([0, 0, 0]);
  return { ...fixture, socket, queries, listValues };
}

test("a resume above the message limit is split, and its results return at one version", async () => {
  const { socket, first, listValues } = await startSplitResume();
  socket.emitSubscribed([1, 3], { ...buildChange(6, 3), resumed: true });
  expect(listValues()).toEqual([3, 3, 3]);
  expect(first.results.map(({ status }) => status)).toEqual(["loading", "live", "stale", "live"]);
});

test("a split resume ends when its last unanswered query is unsubscribed", async () => {
  const { queries, listValues } = await startSplitResume();
  queries[2]?.unsubscribe();
  await vi.advanceTimersByTimeAsync(1_000);
  expect(listValues().slice(0, 2)).toEqual([3, 3]);
});

test("a disconnect during a split resume keeps the previous resume tokens", async () => {
  const { socket, acceptSocket } = await startSplitResume();
  socket.emitEvent("close");
  const messages = await (await acceptSocket()).takeMessages();
  expect(messages.at(-2)).toMatchObject({ subscriptions: [{ resume: { handle: "handle-1", version: [1, 1] } }, {}] });
});

test("a query above the message limit fails alone", async () => {
  const { socket, first, subscribeMany } = await createLimitedClient({ max_message_bytes: 1_000 });
  const [large] = subscribeMany("large", 1, "x".repeat(1_000));
  subscribeMany("small", 1);
  expect(listIds(await socket.takeMessages()).flat()).toHaveLength(1);
  expect([first.results.at(-1)?.status, large?.results.at(-1)?.error?.code]).toEqual(["live", "message_too_large"]);
});

test("excess queries fail without a request, and are requested once others end", async () => {
  const { socket, first, subscribeMany } = await createLimitedClient({});
  const queries = subscribeMany("row", 1_100);
  expect(listIds(await socket.takeMessages()).flat()).toHaveLength(255);
  expect(queries.filter(({ results }) => results.at(-1)?.error?.code === "too_many_subscriptions")).toHaveLength(845);
  first.unsubscribe();
  await vi.advanceTimersByTimeAsync(1_000);
  expect(await socket.takeMessages()).toMatchObject([{ ids: [1] }, { subscriptions: [{ params: { index: 255 } }] }]);
  expect(queries.at(-1)?.results).toHaveLength(2);
});

test("requests keep to the gateway's rate", async () => {
  const { socket, subscribeMany } = await createLimitedClient({ max_request_rate: 10 });
  subscribeMany("row", 100);
  let requestCount = 0;
  for (let seconds = 0; seconds < 10; seconds++) {
    requestCount += listIds(await socket.takeMessages()).flat().length;
    expect(requestCount).toBeLessThan(10 * (5 + seconds));
    socket.emitMessage({ type: "heartbeat" });
    await vi.advanceTimersByTimeAsync(1_000);
  }
  expect(requestCount).toBe(100);
});

test("subscriptions without a listener end early if new ones need their slots", async () => {
  const { socket, subscribeMany } = await createLimitedClient({});
  const oldPage = subscribeMany("old", 150);
  await socket.takeMessages();
  oldPage.forEach(({ unsubscribe }) => unsubscribe());
  subscribeMany("new", 150);
  const messages = await socket.takeMessages();
  expect(messages.map(({ type }) => type)).toEqual(["unsubscribe", "subscribe"]);
  expect(listIds(messages).flat()).toHaveLength(150);
});

test("waits above the gateway's rate do not delay a subscription", async () => {
  const { client, socket, subscribeMany } = await createLimitedClient({ max_request_rate: 10 });
  for (let position = 2; position < 500; position++) {
    const wait = client.waitForVersion([1, position]);
    await socket.takeMessages();
    socket.emitUpdate([1, position]);
    await wait;
  }
  subscribeMany("row", 1);
  await vi.advanceTimersByTimeAsync(1_000);
  expect(listIds(await socket.takeMessages())).toEqual([[2]]);
});

test("a query that exceeds a lower limit before the description is requested once a slot is free", async () => {
  const { acceptSocket, recordResults } = createFakeClient();
  const [first, second] = [recordResults("first"), recordResults("second")];
  const socket = await acceptSocket();
  expect(listIds(await socket.takeMessages())).toEqual([[1, 2]]);
  socket.emitDescription({ max_subscriptions: 1 });
  socket.emitMessage({ type: "error", id: 2, code: "too_many_subscriptions", message: "at most 1" });
  expect(await socket.takeMessages()).toEqual([]);
  expect(second.results.at(-1)?.error?.code).toBe("too_many_subscriptions");
  first.unsubscribe();
  await vi.advanceTimersByTimeAsync(1_000);
  expect(listIds(await socket.takeMessages())).toEqual([[3]]);
});

test("the message size limit of the ws package is turned off", async () => {
  const { socket } = await createLimitedClient({});
  expect(socket.options).toEqual({ maxPayload: 0 });
});
