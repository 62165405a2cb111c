// @vitest-environment happy-dom

import { beforeEach, expect, onTestFinished, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

const RECOVERY_LIMIT_MS = 10_000;

beforeEach(() => {
  vi.useFakeTimers();
  // Gives the longest delays, and keeps the order of the URLs.
  const random = vi.spyOn(Math, "random").mockReturnValue(0.999);
  return () => random.mockRestore();
});

async function createLiveClient(urls: string[]) {
  const fixture = createFakeClient("token", urls);
  const { results } = fixture.recordResults("first");
  const socket = await fixture.acceptSocket();
  socket.emitSubscribed([1, 10], buildResult(1, 0));
  return { ...fixture, socket, results };
}

/** Returns how long after the loss of the gateways whose URLs contain "lost" a tab tries another one. */
async function measureFailoverMs(urls: string[], fallbackHost?: string) {
  const { socket: lostSocket, waitForSocket } = await createLiveClient(urls);
  if (fallbackHost) lostSocket.emitMessage({ type: "route", gateways: [{ name: "fallback", host: fallbackHost }] });
  const lossTime = Date.now();
  let socket = await waitForSocket();
  while (socket.url.includes("lost")) socket = await waitForSocket();
  return socket.creationTime - lossTime;
}

test.each([3, 27, 100])("a tab reaches the only one of %i gateways that has room within 10 s", async (gatewayCount) => {
  const urls = Array.from({ length: gatewayCount }, (_, index) => `ws://host${index >> 2}:${7400 + index}`);
  const { socket, sockets, waitForSocket } = await createLiveClient(urls);
  const closeTime = Date.now();
  socket.emitEvent("close");
  while (sockets.length < gatewayCount) (await waitForSocket()).emitEvent("close");
  expect(new Set(sockets.map(({ url }) => url)).size).toBe(gatewayCount);
  expect(Date.now() - closeTime).toBeLessThan(RECOVERY_LIMIT_MS);
});

test("a tab leaves a lost host without trying its other gateways first", async () => {
  const urls = ["lost", "other"].flatMap((host) => [7400, 7410, 7420, 7430].map((port) => `ws://${host}:${port}`));
  expect(await measureFailoverMs(urls)).toBeLessThan(RECOVERY_LIMIT_MS);
});

test("a tab leaves a lost machine within 10 s if its gateways have different host names", async () => {
  expect(await measureFailoverMs(["ws://lost0", "ws://lost1", "ws://other"], "other")).toBeLessThan(RECOVERY_LIMIT_MS);
});

test("a tab that has timed out tries the next gateway without a further delay", async () => {
  expect(await measureFailoverMs(["ws://lost", "ws://other"])).toBeLessThanOrEqual(8_000);
});

async function startMove(urls: string[], host = "third") {
  const fixture = await createLiveClient(urls);
  fixture.socket.emitMessage({ type: "route", gateways: [{ name: "gateway-2", host }], move: true });
  return { ...fixture, successor: await fixture.waitForSocket() };
}

test("a move resumes on the named gateway before it closes the old socket, and the rows stay live", async () => {
  const { socket, successor, results } = await startMove(["ws://first", "ws://second", "ws://third"]);
  expect(successor.url).toBe("ws://third/v1/live?gateway=gateway-2");
  socket.emitUpdate([1, 11], buildChange(1, 1));
  successor.emitEvent("open");
  socket.emitUpdate([1, 12], buildChange(1, 2));
  const messages = await successor.takeMessages();
  expect(messages[0]).toMatchObject({ type: "hello", move_count: 1 });
  expect(messages.pop()).toMatchObject({ subscriptions: [{ resume: { handle: "handle-1-1", version: [1, 11] } }] });
  expect(socket.isClosed).toBe(false);
  successor.emitSubscribed([1, 13], { ...buildChange(2, 3), resumed: true });
  expect(socket.isClosed).toBe(true);
  expect(results.slice(1)).toMatchObject([0, 1, 3].map((value) => ({ status: "live", rows: [{ value }] })));
});

test("a refused move is repeated behind a load balancer, while the old socket delivers", async () => {
  const { socket, successor, results, waitForSocket, client } = await startMove(["ws://balancer"]);
  expect(successor.url).toBe("ws://balancer/v1/live?gateway=gateway-2");
  successor.emitEvent("close");
  const nextSuccessor = await waitForSocket();
  socket.emitUpdate([1, 11], buildChange(1, 1));
  expect(results.map(({ status }) => status)).toEqual(["loading", "live", "live"]);
  client.close();
  expect([socket.isClosed, nextSuccessor.isClosed]).toEqual([true, true]);
});

test("rows become stale if the resume of a move is slow", async () => {
  const { successor, results } = await startMove(["ws://balancer"]);
  successor.emitEvent("open");
  await vi.advanceTimersByTimeAsync(1_500);
  expect(results.map(({ status }) => status)).toEqual(["loading", "live", "stale"]);
});

test("a route cannot add a host to the client's URLs", async () => {
  const { successor } = await startMove(["ws://first", "ws://second"], "unlisted");
  expect(successor.url).toBe("ws://second/v1/live");
});

test("without a route, a tab leaves a lost machine with several host names within 10 s", async () => {
  expect(await measureFailoverMs(["ws://lost0", "ws://lost1", "ws://other"])).toBeLessThan(RECOVERY_LIMIT_MS);
});

const listUrls = (count: number) => Array.from({ length: count }, (_, index) => `ws://host${index}`);

test("a new tab passes nine frozen gateways within 10 s, and sends `hello` to the first that opens", async () => {
  const { recordResults, sockets, waitForSocket } = createFakeClient("token", listUrls(30));
  const startTime = Date.now();
  recordResults("first");
  while (sockets.length < 10) await waitForSocket();
  expect(Date.now() - startTime).toBeLessThan(RECOVERY_LIMIT_MS);
  expect(sockets.filter(({ isClosed }) => !isClosed).length).toBeLessThanOrEqual(5);
  for (const index of [8, 9, 7]) sockets[index]?.emitEvent("open");
  expect(sockets.filter(({ isClosed }) => !isClosed)).toEqual([sockets[8]]);
  const messages = await Promise.all(sockets.map((socket) => socket.takeMessages()));
  expect(messages.flatMap((it, index) => (it.length > 0 ? [index] : []))).toEqual([8]);
  await vi.advanceTimersByTimeAsync(5_000);
  expect(sockets).toHaveLength(10);
});

test.each([1, 2, 30])("handshakes with %i gateways that all stay frozen become serial", async (gatewayCount) => {
  const { recordResults, sockets } = createFakeClient("token", listUrls(gatewayCount));
  recordResults("first");
  for (let seconds = 0; seconds < 120; seconds++) {
    await vi.advanceTimersByTimeAsync(1_000);
    const urls = sockets.filter(({ isClosed }) => !isClosed).map(({ url }) => url);
    expect(new Set(urls).size).toBe(urls.length);
    if (seconds > 60) expect(urls.length).toBeLessThanOrEqual(1);
  }
  expect(Date.now() - (sockets.at(-1)?.creationTime ?? 0)).toBeLessThan(36_000);
});

test("a tab resumes on another gateway as soon as a heartbeat is overdue", async () => {
  const { socket, acceptSocket, results } = await createLiveClient(listUrls(2));
  const lossTime = Date.now();
  const successor = await acceptSocket();
  expect([Date.now() - lossTime, socket.isClosed]).toEqual([5_500, true]);
  expect((await successor.takeMessages()).pop()).toMatchObject({ subscriptions: [{ resume: { version: [1, 10] } }] });
  successor.emitSubscribed([1, 11], { ...buildChange(2, 1), resumed: true });
  expect(results.map(({ status }) => status)).toEqual(["loading", "live", "stale", "live"]);
});

test("a late gateway that answers before the handshake ends keeps its tab, and the tab its route", async () => {
  const { socket, sockets, waitForSocket, results } = await createLiveClient(listUrls(3));
  socket.emitMessage({ type: "route", gateways: [{ name: "fallback", host: "host2" }] });
  for (const count of [2, 3]) {
    const hedge = await waitForSocket();
    socket.emitMessage({ type: "refreshed", expires_at: 0 });
    hedge.emitEvent("open");
    await vi.advanceTimersByTimeAsync(5_000);
    expect(hedge).toMatchObject({ url: "ws://host2/v1/live?gateway=fallback", isClosed: true });
    expect([socket.isClosed, sockets.length]).toEqual([false, count]);
  }
  expect(results.map(({ status }) => status)).toEqual(["loading", "live"]);
});

test("the wait for an announced message starts no handshake", async () => {
  const { socket, sockets } = await createLiveClient(listUrls(2));
  socket.emitMessage({ type: "heartbeat", next_bytes: 800_000 });
  await vi.advanceTimersByTimeAsync(60_000);
  expect(sockets).toEqual([socket]);
});

test("a move to a frozen gateway continues with the next one after 1 s", async () => {
  const { socket, successor, acceptSocket, results } = await startMove(["ws://first", "ws://second", "ws://third"]);
  const hedge = await acceptSocket();
  expect(hedge.creationTime - successor.creationTime).toBe(1_000);
  expect([socket.isClosed, successor.isClosed, results.at(-1)?.status]).toEqual([false, true, "live"]);
});

test("a quiet tab that is shown again probes its gateway, and starts no handshake", async () => {
  const { socket, sockets } = await createLiveClient(listUrls(2));
  const visibility = vi.spyOn(document, "visibilityState", "get").mockReturnValue("hidden");
  onTestFinished(() => visibility.mockRestore());
  document.dispatchEvent(new Event("visibilitychange"));
  await vi.advanceTimersByTimeAsync(20_000);
  visibility.mockReturnValue("visible");
  document.dispatchEvent(new Event("visibilitychange"));
  await vi.advanceTimersByTimeAsync(1_000);
  expect((await socket.takeMessages()).pop()).toMatchObject({ type: "refresh" });
  expect(sockets).toEqual([socket]);
});
