/** The compact protocol: its decoder by itself, and against the JSON answers of `livejoin up`. */

import { LiveClient, type Version } from "livejoin";
import { beforeAll, describe, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";

import { CompactDecoder, updateHandle } from "../src/compact.js";
import type { ResultsMessage } from "../src/protocol.js";
import { applyDelta, replaceRows } from "../src/rows.js";
import { postToPrimary, readManifest, signToken, startCluster } from "./support/cluster.js";
import { buildResult, createFakeClient } from "./support/fake-gateway.js";

const DESCRIPTION = '{"columns":[{"name":"id","type":"bigint"},{"name":"status","type":"text"}],"ordered":true}';
const HANDLE = Array.from({ length: 16 }, (_, index) => 240 + index);

function joinBytes(...parts: (number | number[] | string)[]): Uint8Array {
  return Uint8Array.from(parts.flatMap((part) => (typeof part === "string" ? [...Buffer.from(part)] : part)));
}

/** Inserts `[31, "open"]` and `[null, "open"]`. */
const SUBSCRIBED = joinBytes(
  ...[[0, 1, 0xd2, 6], [1, 2 * 37 + 1], HANDLE, [4, 0, DESCRIPTION.length], DESCRIPTION],
  ...[8 * 4 + 4, "open", 0, "key-number-1", [2, 4 * 31, 4 * 4 + 1], 8, "key-number-2", [2, 2, 3]],
);
/** Sets the first row's status to "done", and moves that row to the end. The example of `docs/reference/compact-protocol.md`. */
const UPDATE = joinBytes([1, 1, 0xdd, 6], [1, 2 * 10], [1, 2, 3, 4, 5, 6, 7, 8], 0x24, "done", [1, 2, 0x11], [3, 1]);

function applyMessages(...messages: Uint8Array[]) {
  const decoder = new CompactDecoder();
  const deltas = messages.flatMap((bytes) => (decoder.decodeMessage(bytes) as ResultsMessage).results ?? []);
  const rowSet = deltas.slice(1).reduce(applyDelta, replaceRows(undefined, deltas[0] ?? { id: 0 }));
  return { ...rowSet, handle: deltas.reduce<string | undefined>(updateHandle, undefined) };
}

/** Returns a seeded generator of integers below its argument. */
function createRandom(state: number): (bound: number) => number {
  return (bound) => (state = (state * 48_271) % 0x7fff_ffff) % bound;
}

describe("the decoder", () => {
  test("applies a first result and an update", () => {
    const { rows, keys, handle } = applyMessages(SUBSCRIBED, UPDATE);
    expect(rows).toEqual([
      { id: null, status: "open" },
      { id: 31, status: "done" },
    ]);
    expect(keys).toEqual(["key-number-2", "key-number-1"].map((key) => Buffer.from(key).toString("base64url")));
    expect(handle).toBe(Buffer.from([...HANDLE.slice(0, 8), 1, 2, 3, 4, 5, 6, 7, 8]).toString("base64url"));
  });

  test("reads heartbeats and the further members of a message", () => {
    const decoder = new CompactDecoder();
    expect(decoder.decodeMessage(joinBytes())).toEqual({ type: "heartbeat" });
    const message = decoder.decodeMessage(joinBytes([3, 1, 0x80, 0x80, 0x80, 0x80, 0x80, 1, 7], '{"a":1}'));
    expect(message).toEqual({ type: "update", version: [1, 2 ** 35], results: [], a: 1 });
  });

  test("refuses a message that ends within a result", () => {
    for (let length = 5; length < SUBSCRIBED.length; length++)
      expect(() => applyMessages(SUBSCRIBED.subarray(0, length))).toThrow("truncated");
  });

  test("gives whole rows or an error for mutated messages", () => {
    const drawInteger = createRandom(1);
    let errorCount = 0;
    for (let count = 0; count < 20_000; count++) {
      const messages = [SUBSCRIBED.slice(), UPDATE.slice()];
      const bytes = messages[drawInteger(2)] as Uint8Array;
      bytes[drawInteger(bytes.length)] = drawInteger(256);
      let result;
      try {
        result = applyMessages(...messages);
      } catch {
        errorCount++;
        continue;
      }
      if ([...result.rows, ...result.keys].some((element) => !element)) expect.fail(messages.join(" "));
    }
    expect(errorCount).toBeGreaterThan(5_000);
  });

  test("is not requested for the resume of rows that came as JSON", async () => {
    vi.useFakeTimers();
    onTestFinished(() => void vi.useRealTimers());
    const { acceptSocket, recordResults } = createFakeClient();
    recordResults("first");
    const socket = await acceptSocket();
    expect((await socket.takeMessages())[0]).toMatchObject({ compact: true });
    socket.emitSubscribed([1, 1], buildResult(1, 7));
    socket.emitEvent("close");
    expect((await (await acceptSocket()).takeMessages())[0]).toMatchObject({ compact: false });
  });
});

describe("against a cluster", () => {
  const SCHEMA = "CREATE TABLE notes (id bigint PRIMARY KEY, rank bigint, body text, extra jsonb);";
  const QUERIES = `
-- name: ordered
SELECT * FROM notes ORDER BY rank, id;
-- name: unordered
SELECT * FROM notes;
`;
  const WORDS = ["\uFEFF", "the ", "board ", "看板", "🚀", '"', "\\", "\n", "a", "timeout ", "é"];
  const RANKS = [null, 0, 31, 32, -1, 2 ** 51 - 1, 2 ** 51, "9007199254740993"];

  beforeAll(() => startCluster(SCHEMA, QUERIES));

  test("rows equal the JSON answers after random commits and resumes", async () => {
    const drawInteger = createRandom(2);
    const drawWord = () => (drawInteger(8) === 0 ? drawInteger(1e9).toString(36) : WORDS[drawInteger(WORDS.length)]);
    const drawValues = () => ({
      rank: RANKS[drawInteger(RANKS.length)],
      body: Array.from({ length: drawInteger(2 ** drawInteger(17)) }, drawWord).join(""),
      extra: [null, true, { list: [1.5, "a"] }][drawInteger(3)],
    });
    const sockets: WebSocket[] = [];
    let textResultCount = 0;
    class RecordedSocket extends WebSocket {
      constructor(url: string) {
        super(url);
        this.addEventListener("message", ({ data }) => {
          if (typeof data === "string" && data.includes('"results"')) textResultCount++;
        });
        sockets.push(this);
      }
    }
    const client = new LiveClient({
      url: readManifest().gateway_urls,
      token: signToken("a"),
      WebSocket: RecordedSocket,
    });
    onTestFinished(() => client.close());
    const onReset = vi.fn();
    client.addResetListener(onReset);
    for (const query of ["ordered", "unordered"]) client.subscribe(query, {}, () => undefined);

    const ids = new Set<number>();
    const drawOperation = () => {
      const key = { id: drawInteger(40) };
      if (!ids.has(key.id)) {
        ids.add(key.id);
        return { op: "insert", row: { ...key, ...drawValues() } };
      }
      if (drawInteger(3) > 0) return { op: "update", key, set: drawValues() };
      ids.delete(key.id);
      return { op: "delete", key };
    };
    for (let round = 1; round <= 30; round++) {
      if (round % 10 === 0) sockets.at(-1)?.terminate();
      let version: Version = [0, 0];
      for (let count = 0; count < 3; count++) {
        const operations = Array.from({ length: 3 }, () => ({ table: "notes", ...drawOperation() }));
        version = await postToPrimary("transactions", { operations });
      }
      for (const query of ["ordered", "unordered"]) {
        const { rows } = await client.fetchRows(query, {}, { minimumVersion: version });
        await expect.poll(() => client.getResult(query, {}), { interval: 5 }).toMatchObject({ status: "live", rows });
      }
    }
    expect([textResultCount, onReset.mock.calls]).toEqual([0, []]);
  });
});
