// @vitest-environment happy-dom

import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";

import { HandshakeLimiter } from "../src/handshake-limiter.js";
import { type FakeSocket, buildChange, buildResult, createFakeClient, createToken } from "./support/fake-gateway.js";

const MINUTE_MS = 60_000;

beforeEach(() => {
  vi.useFakeTimers();
  let state = 1;
  const random = vi.spyOn(Math, "random").mockImplementation(() => (state = (state * 48271) % 2147483647) / 2147483647);
  return () => random.mockRestore();
});

async function createLiveClient(lifetimeMs = 60 * MINUTE_MS) {
  const getToken = vi.fn(() => Promise.resolve(createToken(lifetimeMs)));
  const fixture = createFakeClient(getToken);
  const { results } = fixture.recordResults("first");
  const socket = await fixture.acceptSocket();
  socket.emitSubscribed([1, 10], buildResult(1, 0));
  await socket.takeMessages();
  return { ...fixture, getToken, results, socket };
}

async function emitHeartbeats(socket: FakeSocket, durationMs: number) {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5_000) {
    await vi.advanceTimersByTimeAsync(5_000);
    socket.emitMessage({ type: "heartbeat" });
  }
}

describe("reconnecting", () => {
  test("the clients of a restarted gateway spread their retries, and reuse their tokens", async () => {
    const fixtures = [];
    for (let index = 0; index < 500; index++) fixtures.push(await createLiveClient());
    const closeTime = Date.now();
    for (const { socket } of fixtures) socket.emitEvent("close");
    await vi.advanceTimersByTimeAsync(1_000);
    const bucketIndexes = fixtures.map(({ sockets }) =>
      Math.floor(((sockets[1]?.creationTime ?? NaN) - closeTime) / 100),
    );
    for (let bucketIndex = 0; bucketIndex < 10; bucketIndex++) {
      const clientCount = bucketIndexes.filter((index) => index === bucketIndex).length;
      expect(Math.abs(clientCount - 50)).toBeLessThan(25);
    }
    expect(fixtures.every(({ getToken }) => getToken.mock.calls.length === 1)).toBe(true);
  });

  test("Firefox, which delays handshakes after failures, waits for the end of an outage over HTTP", async () => {
    const { socket, sockets, waitForSocket } = await createLiveClient();
    const fetchResponse = vi.fn(() => Promise.resolve({ status: 502 }));
    vi.stubGlobal("fetch", fetchResponse).stubGlobal("WebSocket", socket.constructor);
    vi.stubGlobal("navigator", { userAgent: "Gecko/20100101 Firefox/140.0" });
    onTestFinished(() => void vi.unstubAllGlobals());
    const startTime = Date.now();
    socket.emitEvent("close");
    while (Date.now() < startTime + 5 * MINUTE_MS) (await waitForSocket()).emitEvent("close");
    expect(sockets).toHaveLength(9);
    fetchResponse.mockResolvedValue({ status: 400 });
    const recoveryTime = Date.now();
    expect((await waitForSocket()).creationTime - recoveryTime).toBeLessThanOrEqual(15_000);
  });

  test.fails("N563: six Firefox tabs together fail few enough handshakes to resume within 15 s", async () => {
    // Firefox's delay is 300 ms times 1.5 per failure of any tab.
    const FAILURE_COUNT_MAX = 10;
    vi.stubGlobal("fetch", () => Promise.resolve({ status: 502 }));
    onTestFinished(() => void vi.unstubAllGlobals());
    const limiters = Array.from({ length: 6 }, () => new HandshakeLimiter());
    const url = new URL("http://gateway.test");
    const attempts = limiters.flatMap((limiter) =>
      [0, 1, 2, 3, 4, 5, 6].map((count) => limiter.admitHandshake(url, count)),
    );
    const handshakes = (await Promise.allSettled(attempts)).filter(({ status }) => status === "fulfilled");
    expect(handshakes.length).toBeLessThanOrEqual(FAILURE_COUNT_MAX);
  });

  test("gateways are tried in turn, and the delay doubles after each round, up to 15 s", async () => {
    vi.spyOn(Math, "random").mockReturnValue(0.5);
    const { sockets, recordResults, waitForSocket } = createFakeClient("token", [
      "https://a.test/live",
      "ws://b.test/v1/live",
    ]);
    recordResults("first");
    for (let index = 0; index < 13; index++) (await waitForSocket()).emitEvent("close");
    const delaysMs = sockets.slice(1).map((socket, index) => socket.creationTime - (sockets[index]?.creationTime ?? 0));
    expect(delaysMs).toEqual([500, 1_000, 2_000, 4_000, 7_500, 7_500].flatMap((delayMs) => [delayMs, delayMs]));
    expect(sockets.slice(0, 2).map(({ url }) => url)).toEqual(["wss://a.test/live/v1/live", "ws://b.test/v1/live"]);
  });

  test("the clients of a failed gateway spread over all others", async () => {
    const routeCounts = new Map<string, number>();
    for (let index = 0; index < 600; index++) {
      const { client, recordResults, waitForSocket } = createFakeClient("token", ["ws://a", "ws://b", "ws://c"]);
      recordResults("first");
      const failedSocket = await waitForSocket();
      failedSocket.emitEvent("close");
      const route = `${failedSocket.url} ${(await waitForSocket()).url}`;
      routeCounts.set(route, (routeCounts.get(route) ?? 0) + 1);
      client.close();
    }
    expect(routeCounts.size).toBe(6);
    for (const clientCount of routeCounts.values()) expect(Math.abs(clientCount - 100)).toBeLessThan(40);
  });

  test("a handshake that never completes is abandoned", async () => {
    const { recordResults, waitForSocket } = createFakeClient();
    recordResults("first");
    const socket = await waitForSocket();
    await waitForSocket();
    expect(socket.isClosed).toBe(true);
  });

  test("a silent connection is probed, and replaced if the probe gets no answer", async () => {
    const { socket, results } = await createLiveClient();
    await vi.advanceTimersByTimeAsync(6_000);
    expect(await socket.takeMessages()).toMatchObject([{ type: "refresh" }]);
    socket.emitMessage({ type: "refreshed", expires_at: 0 });
    await vi.advanceTimersByTimeAsync(7_000);
    expect(socket.isClosed).toBe(false);
    await vi.advanceTimersByTimeAsync(1_000);
    expect([socket.isClosed, results.at(-1)?.status]).toEqual([true, "stale"]);
  });

  test("coming online skips the backoff", async () => {
    const { socket, sockets } = await createLiveClient();
    socket.emitEvent("close");
    window.dispatchEvent(new Event("online"));
    await vi.advanceTimersByTimeAsync(0);
    expect(sockets).toHaveLength(2);
    await vi.advanceTimersByTimeAsync(5_000);
    expect(sockets).toHaveLength(2);
  });
});

describe("tokens", () => {
  test("a background tab whose timers run once per minute stays connected and refreshes in time", async () => {
    const { socket, results, getToken } = await createLiveClient(10 * MINUTE_MS);
    let expiryTime = Date.now() + 10 * MINUTE_MS;
    for (let minute = 1; minute <= 60; minute++) {
      vi.setSystemTime(Date.now() + MINUTE_MS - 1_000);
      await vi.advanceTimersByTimeAsync(1_000);
      expect(Date.now()).toBeLessThan(expiryTime);
      for (const message of await socket.takeMessages()) {
        if (message.type === "refresh" && message.token === createToken(10 * MINUTE_MS))
          expiryTime = Date.now() + 10 * MINUTE_MS;
        socket.emitMessage({ type: "refreshed", expires_at: expiryTime / 1000 });
      }
    }
    socket.emitUpdate([1, 11], buildChange(1, 7));
    expect(results.map(({ status }) => status)).toEqual(["loading", "live", "live"]);
    expect(getToken).toHaveBeenCalledTimes(8);
  });

  test("after a sleep past the expiry, the client gets a new token and resumes", async () => {
    const { socket, results, acceptSocket } = await createLiveClient(10 * MINUTE_MS);
    vi.setSystemTime(Date.now() + 600 * MINUTE_MS);
    socket.emitMessage({ type: "error", code: "unauthorized", message: "the token has expired" });
    const nextSocket = await acceptSocket();
    expect(await nextSocket.takeMessages()).toMatchObject([
      { type: "hello", token: createToken(10 * MINUTE_MS), reset_differences: true },
      { type: "heartbeat" },
      { type: "describe" },
      { subscriptions: [{ resume: { version: [1, 10] } }] },
    ]);
    nextSocket.emitSubscribed([1, 10], { id: 2, resumed: true });
    expect(results.map(({ status }) => status)).toEqual(["loading", "live", "stale", "live"]);
  });

  test("a refused new token is an error of every query, until one is accepted", async () => {
    const { recordResults, acceptSocket } = createFakeClient(() => createToken(MINUTE_MS));
    const { results } = recordResults("first");
    (await acceptSocket()).emitMessage({ type: "error", code: "unauthorized", message: "bad signature" });
    expect(results.at(-1)?.error).toMatchObject({ code: "unauthorized", message: "bad signature" });
    (await acceptSocket()).emitSubscribed([1, 1], buildResult(2, 0));
    expect(results.at(-1)?.status).toBe("live");
  });

  test("a token function that fails or hangs is reported and called again", async () => {
    const getToken = vi.fn(() => Promise.resolve(createToken(MINUTE_MS)));
    getToken.mockRejectedValueOnce(new Error("offline")).mockReturnValueOnce(new Promise(() => undefined));
    const { client, recordResults, acceptSocket } = createFakeClient(getToken);
    const messages: unknown[] = [];
    client.addChangeListener(() => messages.push(client.getConnectionState().error?.message));
    recordResults("first");
    await acceptSocket();
    expect(messages.filter(Boolean)).toEqual([
      "the token function failed: offline",
      "the token function did not return within 15000 ms",
    ]);
  });

  test("an error page instead of a token keeps the rows, first live and after the expiry stale", async () => {
    const { client, socket, results, getToken, acceptSocket } = await createLiveClient(MINUTE_MS);
    const firstToken = createToken(MINUTE_MS);
    getToken.mockResolvedValue("<html><h1>502 Bad Gateway</h1></html>");
    vi.setSystemTime(Date.now() + 40_000);
    socket.emitEvent("close");
    const secondSocket = await acceptSocket();
    secondSocket.emitSubscribed([1, 10], { id: 2, resumed: true });
    await vi.advanceTimersByTimeAsync(1_000);
    const messages = await secondSocket.takeMessages();
    expect(messages.flatMap((message) => ("token" in message ? message.token : []))).toEqual([firstToken]);

    vi.setSystemTime(Date.now() + 20_000);
    secondSocket.emitMessage({ type: "error", code: "unauthorized", message: "the token expired" });
    await vi.advanceTimersByTimeAsync(MINUTE_MS);
    expect(client.getConnectionState().error?.message).toBe(
      "the token function failed: expected a JWT, got 37 characters of other text",
    );
    getToken.mockImplementation(() => Promise.resolve(`${createToken(MINUTE_MS)}\n`));
    (await acceptSocket()).emitSubscribed([1, 10], { id: 3, resumed: true });
    expect(results.map(({ status }) => status)).toEqual(["loading", "live", "stale", "live", "stale", "live"]);
  });

  /** Runs a gateway for 10 minutes that issues tokens of 60 s, and returns how often one expired on a connection. */
  async function countExpiries(options: {
    clockErrorMs: number;
    hasIssueTime: boolean;
    isThrottled: boolean;
    /** The token function returns its previous token while that is valid for longer than this. */
    renewalMarginMs?: number;
  }) {
    const getServerTime = () => Date.now() - options.clockErrorMs;
    const expiryTimes = new Map<string, number>();
    const { recordResults, acceptSocket } = createFakeClient(() => {
      const [previousToken, expiryTime = 0] = [...expiryTimes].at(-1) ?? [];
      if (previousToken && expiryTime - getServerTime() > (options.renewalMarginMs ?? Infinity)) return previousToken;
      const issueTime = getServerTime() / 1000;
      const token = createToken(0, { exp: issueTime + 60, iat: options.hasIssueTime ? issueTime : undefined });
      expiryTimes.set(token, getServerTime() + MINUTE_MS);
      return token;
    });
    if (options.isThrottled) {
      const visibility = vi.spyOn(document, "visibilityState", "get").mockReturnValue("hidden");
      onTestFinished(() => visibility.mockRestore());
    }
    recordResults("first");
    let socket = await acceptSocket();
    let expiryTime = Infinity;
    let heartbeatIntervalMs = 0;
    let expiryCount = 0;
    for (let second = 1; second <= 600; second++) {
      for (const message of await socket.takeMessages()) {
        if ("token" in message) expiryTime = expiryTimes.get(message.token) ?? 0;
        if (message.type === "refresh") socket.emitMessage({ type: "refreshed", expires_at: expiryTime / 1000 });
        if (message.type === "heartbeat") heartbeatIntervalMs = message.interval_ms;
      }
      if (options.isThrottled && second % 60 !== 0) vi.setSystemTime(Date.now() + 1_000);
      else await vi.advanceTimersByTimeAsync(1_000);
      if (getServerTime() >= expiryTime) {
        expiryCount++;
        socket.emitMessage({ type: "error", code: "unauthorized", message: "the token expired at Unix time 1" });
        socket = await acceptSocket();
      } else if ((second * 1_000) % heartbeatIntervalMs === 0) {
        socket.emitMessage({ type: "heartbeat" });
      }
    }
    return expiryCount;
  }

  test.each([
    { clockErrorMs: 0, hasIssueTime: false, isThrottled: true, expiryCount: 0 },
    { clockErrorMs: -90_000, hasIssueTime: true, isThrottled: false, expiryCount: 0 },
    { clockErrorMs: -90_000, hasIssueTime: true, isThrottled: true, expiryCount: 0 },
    { clockErrorMs: -90_000, hasIssueTime: false, isThrottled: false, expiryCount: 1 },
    { clockErrorMs: 90_000, hasIssueTime: false, isThrottled: true, expiryCount: 0 },
    { clockErrorMs: 0, hasIssueTime: true, isThrottled: true, renewalMarginMs: 10_000, expiryCount: 0 },
  ])("short tokens are refreshed in time: %j", async ({ expiryCount, ...options }) => {
    expect(await countExpiries(options)).toBe(expiryCount);
  });

  test("the early expiry of a token that arrived old does not shorten the use of later ones", async () => {
    const { socket, getToken, acceptSocket } = await createLiveClient(4 * MINUTE_MS);
    getToken.mockImplementation(() => Promise.resolve(createToken(60 * MINUTE_MS)));
    await emitHeartbeats(socket, 20_000);
    socket.emitMessage({ type: "error", code: "unauthorized", message: "the token expired" });
    await emitHeartbeats(await acceptSocket(), 50 * MINUTE_MS);
    expect(getToken).toHaveBeenCalledTimes(2);
  });

  test("the expiry of the previous token is not attributed to one whose refresh is unanswered", async () => {
    const { client, socket, getToken, acceptSocket } = await createLiveClient(MINUTE_MS);
    getToken.mockImplementation(() => Promise.resolve(createToken(60 * MINUTE_MS)));
    await client.refreshToken();
    await emitHeartbeats(socket, MINUTE_MS);
    socket.emitMessage({ type: "error", code: "unauthorized", message: "the token expired" });
    await emitHeartbeats(await acceptSocket(), 50 * MINUTE_MS);
    expect(getToken).toHaveBeenCalledTimes(3);
  });

  test("a failed refreshToken keeps the valid token for a reconnect, and is repeated", async () => {
    const { client, socket, sockets, getToken, acceptSocket } = await createLiveClient();
    const firstToken = createToken(60 * MINUTE_MS);
    getToken.mockRejectedValue(new Error("offline"));
    await expect(client.refreshToken()).rejects.toMatchObject({ code: "token_failed" });
    socket.emitEvent("close");
    await vi.advanceTimersByTimeAsync(1_000);
    expect(sockets).toHaveLength(2);
    const nextSocket = await acceptSocket();
    const nextToken = createToken(60 * MINUTE_MS, { role: "admin" });
    getToken.mockResolvedValue(nextToken);
    await emitHeartbeats(nextSocket, 10_000);
    const messages = await nextSocket.takeMessages();
    expect(messages.flatMap((message) => ("token" in message ? message.token : []))).toEqual([firstToken, nextToken]);
  });

  test("a token function that hangs does not delay a reconnect with the valid token", async () => {
    const { socket, sockets, getToken } = await createLiveClient(MINUTE_MS);
    getToken.mockImplementation(() => new Promise(() => undefined));
    await emitHeartbeats(socket, 35_000);
    socket.emitEvent("close");
    await vi.advanceTimersByTimeAsync(2_000);
    expect(sockets).toHaveLength(2);
  });

  test("refreshToken rejects without a connection too", async () => {
    const { client } = createFakeClient(() => Promise.reject(new Error("offline")));
    await expect(client.refreshToken()).rejects.toMatchObject({ code: "token_failed" });
  });

  test("fetchRows is aborted while the token function hangs", async () => {
    const { client } = createFakeClient(() => new Promise(() => undefined));
    const [controller, handleRejection] = [new AbortController(), vi.fn()];
    client.fetchRows("first", {}, { signal: controller.signal }).catch(handleRejection);
    controller.abort("cancelled");
    client.fetchRows("first", {}, { signal: controller.signal }).catch(handleRejection);
    await vi.advanceTimersByTimeAsync(0);
    expect(handleRejection.mock.calls).toEqual([["cancelled"], ["cancelled"]]);
  });

  test("a local clock that is ahead does not cause a refresh loop", async () => {
    const { getToken } = await createLiveClient(-MINUTE_MS);
    await vi.advanceTimersByTimeAsync(20_000);
    expect(getToken).toHaveBeenCalledTimes(1);
  });
});
