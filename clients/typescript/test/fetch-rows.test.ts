import type { Version } from "livejoin";
import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

beforeEach(() => void vi.useFakeTimers());

function createFetchingClient() {
  const fixture = createFakeClient();
  const fetchMock = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => fetchMock.mockRestore());
  /** Runs `fetchRows` with an answer at `version`, and returns the `previous` of the request. */
  async function fetchAtVersion(version: Version, logTag = 7): Promise<unknown> {
    fetchMock.mockResolvedValueOnce(Response.json({ version, log_tag: logTag, columns: [], rows: [] }));
    await fixture.client.fetchRows("other", {});
    return (JSON.parse(fetchMock.mock.lastCall?.[1]?.body as string) as { previous?: unknown }).previous;
  }
  return { ...fixture, fetchMock, fetchAtVersion };
}

/** The connection is at [1, 10], `fetchRows` has seen [1, 20], and the first result of `second` is at [1, 10]. */
async function createTrailingClient(logTag = 7) {
  const fixture = createFetchingClient();
  fixture.recordResults("first");
  const socket = await fixture.acceptSocket();
  socket.emitDescription();
  socket.emitSubscribed([1, 10], buildResult(1, 0));
  await fixture.fetchAtVersion([1, 20], logTag);
  const { results } = fixture.recordResults("second");
  await socket.takeMessages();
  socket.emitSubscribed([1, 10], buildResult(2, 0));
  return { ...fixture, socket, results };
}

describe("the version of a fetchRows answer", () => {
  test("bounds later requests and the first connection, until the log is replaced", async () => {
    const { fetchAtVersion, recordResults, acceptSocket } = createFetchingClient();
    expect(await fetchAtVersion([1, 20])).toBeUndefined();
    expect(await fetchAtVersion([1, 15])).toEqual({ log_tag: 7, version: [1, 20] });
    expect(await fetchAtVersion([1, 3], 8)).toEqual({ log_tag: 7, version: [1, 20] });
    recordResults("first");
    const messages = await (await acceptSocket()).takeMessages();
    expect(messages).toContainEqual({ type: "describe", previous: { log_tag: 8, version: [1, 3] } });
  });

  test("delays a lower first result of an open connection", async () => {
    const { socket, results, fetchAtVersion } = await createTrailingClient();
    expect(await socket.takeMessages()).toEqual([{ type: "sync", version: [1, 20] }]);
    socket.emitUpdate([1, 15], buildChange(2, 5));
    expect(await fetchAtVersion([1, 20])).toEqual({ log_tag: 7, version: [1, 20] });
    expect(results).toEqual([{ status: "loading" }]);
    socket.emitUpdate([1, 20]);
    expect(results.slice(1)).toMatchObject([{ status: "live", rows: [{ value: 5 }] }]);
  });

  test("delays that result through a suspension", async () => {
    const { socket, results } = await createTrailingClient();
    socket.emitMessage({ type: "suspended", id: 2, cause: "query", message: "the query is behind" });
    socket.emitUpdate([1, 20]);
    expect(results).toEqual([{ status: "loading" }]);
    socket.emitSubscribed([1, 20], { ...buildChange(2, 5), resumed: true });
    expect(results.slice(1)).toMatchObject([{ status: "live", rows: [{ value: 5 }] }]);
  });

  test("is enforced by the gateway after a reconnect", async () => {
    const { socket, results, acceptSocket } = await createTrailingClient();
    socket.emitEvent("close");
    const nextSocket = await acceptSocket();
    const messages = await nextSocket.takeMessages();
    expect(messages).toContainEqual({ type: "describe", previous: { log_tag: 7, version: [1, 20] } });
    expect(results).toEqual([{ status: "loading" }]);
    // The gateway answers below `previous` only if the log has lost that version.
    nextSocket.emitSubscribed([1, 12], { id: 3, resumed: true }, buildResult(4, 5));
    expect(results.slice(1)).toMatchObject([{ status: "live", rows: [{ value: 5 }] }]);
  });

  test("is replaced by the next timeline if a rewind discards it", async () => {
    const { socket, results } = await createTrailingClient();
    await socket.takeMessages();
    socket.emitMessage({ type: "rewound", version: [1, 20] });
    expect(await socket.takeMessages()).toEqual([{ type: "sync", version: [2, 0] }]);
    socket.emitUpdate([2, 15]);
    expect(results.at(-1)?.status).toBe("live");
  });

  describe.each(["query_failed", "forbidden", "unknown_query"])("precedes the error %s", (code) => {
    /** `third` is requested at [1, 10], and has the id 3. */
    async function subscribeBelowAnswer() {
      const fixture = await createTrailingClient();
      const { results } = fixture.recordResults("third");
      await fixture.socket.takeMessages();
      const emitError = (id: number) => fixture.socket.emitMessage({ type: "error", id, code, message: "" });
      return { ...fixture, results, emitError };
    }
    const REPEATED_REQUEST = { type: "subscribe", subscriptions: [{ id: 4, query: "third", params: {} }] };

    test("by a second request once the connection has reached it", async () => {
      const { socket, results, emitError } = await subscribeBelowAnswer();
      emitError(3);
      socket.emitUpdate([1, 15]);
      expect(await socket.takeMessages()).toEqual([{ type: "sync", version: [1, 20] }]);
      socket.emitUpdate([1, 20]);
      expect(await socket.takeMessages()).toEqual([REPEATED_REQUEST]);
      socket.emitSubscribed([1, 20], buildResult(4, 0));
      expect(results.map(({ status }) => status)).toEqual(["loading", "live"]);
    });

    test("of a request that was sent before the connection reached it", async () => {
      const { socket, results, emitError } = await subscribeBelowAnswer();
      socket.emitUpdate([1, 20]);
      emitError(3);
      expect(await socket.takeMessages()).toEqual([REPEATED_REQUEST]);
      expect(results).toEqual([{ status: "loading" }]);
    });

    test("of rows that are not shown yet", async () => {
      const { socket, results, emitError } = await subscribeBelowAnswer();
      socket.emitSubscribed([1, 10], buildResult(3, 0));
      emitError(3);
      socket.emitUpdate([1, 20]);
      expect(await socket.takeMessages()).toContainEqual(REPEATED_REQUEST);
      expect(results).toEqual([{ status: "loading" }]);
    });

    test("only once, while later answers keep arriving", async () => {
      const { socket, results, emitError, fetchAtVersion } = await subscribeBelowAnswer();
      emitError(3);
      await fetchAtVersion([1, 30]);
      socket.emitUpdate([1, 20]);
      await socket.takeMessages();
      emitError(4);
      expect(results.slice(1)).toMatchObject([{ status: "error", error: { code } }]);
    });

    test("until the next timeline if a rewind discards it", async () => {
      const { socket, emitError } = await subscribeBelowAnswer();
      socket.emitMessage({ type: "error", id: 2, code, message: "" });
      emitError(3);
      await socket.takeMessages();
      socket.emitMessage({ type: "rewound", version: [1, 20] });
      expect(await socket.takeMessages()).toEqual([{ type: "sync", version: [2, 0] }]);
      socket.emitUpdate([2, 15]);
      expect(await socket.takeMessages()).toMatchObject([{ subscriptions: [{ query: "second" }, { query: "third" }] }]);
    });

    test("until a reconnect, whose gateway enforces it", async () => {
      const { socket, results, emitError, acceptSocket } = await subscribeBelowAnswer();
      emitError(3);
      socket.emitEvent("close");
      const nextSocket = await acceptSocket();
      await nextSocket.takeMessages();
      nextSocket.emitMessage({ type: "error", id: 6, code, message: "" });
      nextSocket.emitSubscribed([1, 20], { id: 4, resumed: true }, buildResult(5, 0));
      expect(results.slice(1)).toMatchObject([{ status: "error", error: { code } }]);
    });
  });

  test("does not delay the error of a result that is shown", async () => {
    const { socket, client } = await createTrailingClient();
    socket.emitMessage({ type: "error", id: 1, code: "query_failed", message: "division by zero" });
    expect(client.getResult("first", {}).status).toBe("error");
  });

  test("delays no error if the connection already has it", async () => {
    const { socket, client, recordResults, fetchAtVersion } = await createTrailingClient();
    socket.emitUpdate([1, 30]);
    await fetchAtVersion([1, 30]);
    recordResults("third");
    await socket.takeMessages();
    socket.emitMessage({ type: "error", id: 3, code: "query_failed", message: "division by zero" });
    expect(client.getResult("third", {}).status).toBe("error");
  });

  test("is reached by an empty update during a resume", async () => {
    const { client, recordResults, acceptSocket, fetchAtVersion } = createFetchingClient();
    recordResults("first");
    recordResults("second");
    const socket = await acceptSocket();
    socket.emitDescription();
    socket.emitSubscribed([1, 10], buildResult(1, 0));
    socket.emitEvent("close");
    const nextSocket = await acceptSocket();
    nextSocket.emitDescription();
    await fetchAtVersion([1, 20]);
    nextSocket.emitMessage({ type: "error", id: 4, code: "invalid_params", message: "" });
    expect(await nextSocket.takeMessages()).toContainEqual({ type: "sync", version: [1, 20] });
    nextSocket.emitUpdate([1, 20]);
    expect(client.getVersion()).toEqual([1, 10]);
    nextSocket.emitMessage({ type: "error", id: 3, code: "forbidden", message: "" });
    expect(await nextSocket.takeMessages()).toMatchObject([{ subscriptions: [{ id: 5, query: "second" }] }]);
    for (const id of [6, 7]) {
      await vi.advanceTimersByTimeAsync(2_000);
      expect(await nextSocket.takeMessages()).toMatchObject([{ subscriptions: [{ id, query: "first" }] }]);
      nextSocket.emitMessage({ type: "error", id, code: "forbidden", message: "" });
    }
  });

  describe("that follows another one", () => {
    /** The first result of `second` has waited for [1, 20], and now waits for [1, 30]. */
    async function postponeFirstResult() {
      const fixture = await createTrailingClient();
      await fixture.fetchAtVersion([1, 30]);
      await fixture.socket.takeMessages();
      fixture.socket.emitUpdate([1, 20]);
      return fixture;
    }

    test("delays a first result that already waits for a lower answer", async () => {
      const { socket, results } = await postponeFirstResult();
      expect(results).toEqual([{ status: "loading" }]);
      expect(await socket.takeMessages()).toEqual([{ type: "sync", version: [1, 30] }]);
      socket.emitUpdate([1, 30], buildChange(2, 5));
      expect(results.slice(1)).toMatchObject([{ status: "live", rows: [{ value: 5 }] }]);
    });

    test("is returned after a first result that polling has postponed", async () => {
      const { socket, results, fetchAtVersion } = await postponeFirstResult();
      const statusAtAnswer = fetchAtVersion([1, 40]).then(() => results.at(-1)?.status);
      await vi.advanceTimersByTimeAsync(1_900);
      socket.emitUpdate([1, 30]);
      expect(await statusAtAnswer).toBe("live");
    });

    test("is returned after 2 s if the connection lags, and postpones the first result again", async () => {
      const { socket, results, fetchAtVersion } = await postponeFirstResult();
      await Promise.all([fetchAtVersion([1, 40]), vi.advanceTimersByTimeAsync(2_100)]);
      socket.emitUpdate([1, 30]);
      expect(results).toEqual([{ status: "loading" }]);
      socket.emitUpdate([1, 40]);
      expect(results.at(-1)?.status).toBe("live");
    });

    test.each(["suspension", "disconnect"])("does not wait for a first result after its %s", async (event) => {
      const { socket, results, fetchAtVersion } = await postponeFirstResult();
      const answer = fetchAtVersion([1, 40]);
      await vi.advanceTimersByTimeAsync(100);
      if (event === "disconnect") socket.emitEvent("close");
      else socket.emitMessage({ type: "suspended", id: 2, cause: "query", message: "the query is behind" });
      await answer;
      expect(results).toEqual([{ status: "loading" }]);
    });
  });

  test("is not below that of an overlapping call that has already resolved", async () => {
    const { client, fetchMock, fetchAtVersion } = createFetchingClient();
    const createResponse = (version: Version) => Response.json({ version, log_tag: 7, columns: [], rows: [] });
    fetchMock.mockImplementationOnce(() => new Promise((resolve) => setTimeout(resolve, 100, createResponse([1, 10]))));
    const slowAnswer = client.fetchRows("slow", {});
    await vi.advanceTimersByTimeAsync(50);
    await fetchAtVersion([1, 20]);
    fetchMock.mockResolvedValueOnce(createResponse([1, 20]));
    await vi.advanceTimersByTimeAsync(100);
    expect((await slowAnswer).version).toEqual([1, 20]);
  });

  test.each([100, 3_000])("is reached by a query of %i ms while a faster one is polled", async (durationMs) => {
    const { client, fetchMock } = createFetchingClient();
    let position = 0;
    fetchMock.mockImplementation((_url, request) => {
      const response = Response.json({ version: [1, ++position], log_tag: 7, columns: [], rows: [] });
      const delayMs = (request?.body as string).includes("slow") ? durationMs : 10;
      return new Promise((resolve) => setTimeout(resolve, delayMs, response));
    });
    const answers: { query: string; position: number }[] = [];
    const fetchAnswer = async (query: string) =>
      answers.push({ query, position: (await client.fetchRows(query, {})).version[1] });
    void fetchAnswer("slow");
    for (let pollCount = 0; pollCount < 16; pollCount++) {
      void fetchAnswer("fast");
      await vi.advanceTimersByTimeAsync(durationMs / 4);
    }
    expect(answers).toHaveLength(17);
    expect(answers).toEqual([...answers].sort((left, right) => left.position - right.position));
  });

  test.each([0, 1_500])("marks an answer of age %i ms as stale once its wait makes it 2 s old", async (ageMs) => {
    const { client, fetchMock } = createFetchingClient();
    fetchMock.mockImplementation((_url, request) => {
      const response = Response.json({ version: [1, Date.now()], log_tag: 7, age_ms: ageMs, columns: [], rows: [] });
      const delayMs = (request?.body as string).includes("slow") ? 3_000 : 0;
      return new Promise((resolve) => setTimeout(resolve, delayMs, response));
    });
    const answers: { isOld: boolean; isMarked: boolean }[] = [];
    void client.fetchRows("slow", {});
    for (let pollCount = 0; pollCount < 16; pollCount++) {
      await vi.advanceTimersByTimeAsync(700);
      void client.fetchRows("fast", {}).then(({ version, staleness }) => {
        answers.push({ isOld: ageMs + Date.now() - version[1] >= 2_000, isMarked: staleness !== undefined });
      });
    }
    expect(answers.some(({ isOld }) => isOld)).toBe(true);
    expect(answers.filter(({ isOld, isMarked }) => isOld !== isMarked)).toEqual([]);
  });

  test("delays no error of another log", async () => {
    const { socket, client, recordResults, fetchAtVersion } = await createTrailingClient(8);
    await fetchAtVersion([1, 30], 8);
    recordResults("third");
    await socket.takeMessages();
    socket.emitMessage({ type: "error", id: 3, code: "query_failed", message: "division by zero" });
    expect(client.getResult("third", {}).status).toBe("error");
  });

  test("delays no result of another log", async () => {
    const { results } = await createTrailingClient(8);
    expect(results.at(-1)?.status).toBe("live");
  });
});

test.each([{ message: "Bad Gateway" }, { error: "Bad Gateway" }, { error: null }, { error: { code: 502 } }, null, "x"])(
  "fetchRows reports a proxy's answer %j as disconnected",
  async (body) => {
    const { client, fetchMock } = createFetchingClient();
    fetchMock.mockResolvedValueOnce(Response.json(body, { status: 502 }));
    await expect(client.fetchRows("first", {})).rejects.toMatchObject({
      code: "disconnected",
      message: "POST http://gateway.test/v1/query failed: the response with status 502 is not from a gateway",
    });
  },
);
