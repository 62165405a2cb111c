/** Times a one-row change, from the text of the WebSocket message to the listener's call. */

import assert from "node:assert";
import { LiveClient, type QueryResult } from "livejoin";

const SAMPLE_COUNT = 5_000;
const COLUMN_NAMES = ["id", "title", "status", "priority", "assignee_name", "assignee_avatar_url", "comment_count"];

const socketListeners = new Map<string, (event: never) => void>();
const emitMessage = (data: string) => socketListeners.get("message")?.({ data } as never);

class MemorySocket {
  send = () => undefined;
  close = () => undefined;
  addEventListener = (type: string, listener: (event: never) => void) => socketListeners.set(type, listener);
}

let rowNumber = 0;

function createRow(): [key: string, values: unknown[]] {
  const key = Buffer.from(crypto.getRandomValues(new Uint8Array(8))).toString("base64url");
  return [key, [++rowNumber, `Title of issue ${rowNumber}`, "todo", 2, "Mei Lin", null, 0]];
}

/** Each returns a delta for a row at a random index, and the key that is expected at `targetIndex` afterwards. */
const CHANGES = {
  update: (key: string) => ({ delta: { update: { [key]: { comment_count: ++rowNumber } } }, expectedKey: key }),
  move: (key: string, targetIndex: number) => ({
    delta: { update: { [key]: { priority: ++rowNumber } }, index: { [key]: targetIndex } },
    expectedKey: key,
  }),
  replace: (key: string, targetIndex: number) => {
    const [newKey, values] = createRow();
    return {
      delta: { delete: [key], insert: { [newKey]: values }, index: { [newKey]: targetIndex } },
      expectedKey: newKey,
    };
  },
};

async function measureChanges(rowCount: number): Promise<void> {
  const client = new LiveClient({ url: "http://127.0.0.1", token: "", WebSocket: MemorySocket });
  let result = client.getResult("board", {});
  client.subscribe("board", {}, (nextResult: QueryResult) => (result = nextResult));
  await new Promise((resolve) => setImmediate(resolve));
  socketListeners.get("open")?.(undefined as never);

  const entries = Array.from({ length: rowCount }, createRow);
  const columns = COLUMN_NAMES.map((name) => ({ name, type: "text" }));
  const firstResult = {
    id: 1,
    columns,
    insert: Object.fromEntries(entries),
    index: Object.fromEntries(entries.map(([key], index) => [key, index])),
  };
  const firstMs = timeMessage({ type: "subscribed", version: [1, 0], results: [firstResult] });
  console.log(`${rowCount} rows, first result: ${firstMs.toFixed(1)} ms`);

  for (const [name, createChange] of Object.entries(CHANGES)) {
    const durationsMs = Array.from({ length: 2 * SAMPLE_COUNT }, () => {
      const sourceIndex = Math.floor(Math.random() * rowCount);
      const targetIndex = name === "update" ? sourceIndex : Math.floor(Math.random() * rowCount);
      const previousRows = result.rows;
      const { delta, expectedKey } = createChange(result.keys?.[sourceIndex] as string, targetIndex);
      const durationMs = timeMessage({ type: "update", version: [1, rowNumber], results: [{ id: 1, ...delta }] });
      assert(
        result.rows !== previousRows && result.rows?.length === rowCount && result.keys?.[targetIndex] === expectedKey,
      );
      return durationMs;
    });
    // The first half is the warm-up.
    const samples = durationsMs.slice(SAMPLE_COUNT).sort((left, right) => left - right);
    const formatQuantile = (quantile: number) => (1000 * (samples[quantile * SAMPLE_COUNT] as number)).toFixed(1);
    console.log(`${rowCount} rows, ${name}: p50 ${formatQuantile(0.5)} µs, p99 ${formatQuantile(0.99)} µs`);
  }
  client.close();
}

function timeMessage(message: object): number {
  const text = JSON.stringify(message);
  const startTime = performance.now();
  emitMessage(text);
  return performance.now() - startTime;
}

for (const rowCount of [100, 10_000]) await measureChanges(rowCount);
