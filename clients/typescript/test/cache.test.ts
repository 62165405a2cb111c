import { beforeEach, expect, test, vi } from "vitest";

import { ResultCache } from "../src/result-cache.js";
import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

beforeEach(() => void vi.useFakeTimers());

/** The subscription to `first` has ended at version [1, 6], with the value 1. */
async function cacheResult() {
  const fake = createFakeClient();
  const { unsubscribe } = fake.recordResults("first");
  const socket = await fake.acceptSocket();
  socket.emitSubscribed([1, 5], buildResult(1, 0));
  socket.emitUpdate([1, 6], buildChange(1, 1));
  unsubscribe();
  await vi.advanceTimersByTimeAsync(1_000);
  expect((await socket.takeMessages()).at(-1)).toEqual({ type: "unsubscribe", ids: [1] });
  return { ...fake, socket };
}

test("a recent result is shown at once, and resumes from its own version", async () => {
  const { client, socket, recordResults } = await cacheResult();
  socket.emitUpdate([1, 9]);
  const cachedResult = client.getResult("first", {});
  expect(cachedResult).toMatchObject({ status: "stale", staleness: { cause: "cached" }, rows: [{ value: 1 }] });
  const { results } = recordResults("first");
  const resume = { handle: "handle-1-1", version: [1, 6] };
  expect(await socket.takeMessages()).toMatchObject([{ subscriptions: [{ id: 2, resume }] }]);
  socket.emitSubscribed([1, 9], { id: 2, resumed: true });
  expect(results.map(({ status }) => status)).toEqual(["stale", "live"]);
  expect(results[0]).toBe(cachedResult);
  expect(results[1]?.rows).toBe(cachedResult.rows);
});

test.each(["waitForVersion", "mutate", "refreshToken"])(
  "%s removes the rows that it may have outdated",
  async (name) => {
    const { client, socket } = await cacheResult();
    if (name === "waitForVersion") void client.waitForVersion([1, 7]);
    else if (name === "refreshToken") void client.refreshToken();
    else
      client
        .mutate({ optimistic: (editQuery) => editQuery("first", () => 0), send: () => Promise.resolve() })
        .catch(String);
    await socket.takeMessages();
    socket.emitUpdate([1, 7]);
    await socket.takeMessages();
    expect(client.getResult("first", {}).status).toBe("loading");
  },
);

test("the cache is bounded by rows and by age", () => {
  const cache = new ResultCache<string>(10);
  const listKeys = () => ["a", "b", "c", "large"].filter((key) => cache.getValue(key));
  for (const [key, rowCount] of Object.entries({ a: 4, b: 4, large: 10 })) cache.addValue(key, key, rowCount);
  expect(listKeys()).toEqual(["a", "b"]);
  vi.advanceTimersByTime(200_000);
  cache.addValue("c", "c", 0);
  expect(listKeys()).toEqual(["b", "c"]);
  vi.advanceTimersByTime(200_000);
  expect(listKeys()).toEqual(["c"]);
});
