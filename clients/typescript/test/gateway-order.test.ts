// @vitest-environment happy-dom

import { beforeEach, expect, test, vi } from "vitest";

import { buildResult, createFakeClient } from "./support/fake-gateway.js";

const RECOVERY_LIMIT_MS = 10_000;

beforeEach(() => {
  vi.useFakeTimers();
  // Gives the longest delays, and keeps the order of the URLs.
  const random = vi.spyOn(Math, "random").mockReturnValue(0.999);
  return () => random.mockRestore();
});

async function createLiveClient(urls: string[]) {
  const fixture = createFakeClient("token", urls);
  fixture.recordResults("first");
  const socket = await fixture.acceptSocket();
  socket.emitSubscribed([1, 10], buildResult(1, 0));
  return { ...fixture, socket };
}

/** Returns how long after the loss of the gateways whose URLs contain "lost" a tab tries another one. */
async function measureFailoverMs(urls: string[]) {
  const { waitForSocket } = await createLiveClient(urls);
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

test.fails("N200: a tab leaves a lost machine within 10 s if its gateways have different host names", async () => {
  expect(await measureFailoverMs(["ws://lost0", "ws://lost1", "ws://other"])).toBeLessThan(RECOVERY_LIMIT_MS);
});
