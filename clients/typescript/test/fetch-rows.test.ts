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
    expect(await fetchAtVersion([1, 30])).toEqual({ log_tag: 7, version: [1, 20] });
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

  test.fails("N451: delays the failure of a first result from a lower version", async () => {
    const { recordResults, socket } = await createTrailingClient();
    const { results } = recordResults("third");
    await socket.takeMessages();
    socket.emitMessage({ type: "error", id: 3, code: "query_failed", message: "division by zero" });
    expect(results).toEqual([{ status: "loading" }]);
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
