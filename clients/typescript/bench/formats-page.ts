/** The part of `formats.js` that runs in the browser. */

import { CompactDecoder } from "../src/compact.js";
import { parseJson } from "../src/json.js";
import type { ResultsMessage } from "../src/protocol.js";
import { type RowSet, applyDelta, replaceRows } from "../src/rows.js";

/** A browser's clock is coarse, so each figure is the mean of the repetitions within this time. */
const MEASUREMENT_MS = 1_000;

interface Options {
  url: string;
  token: string;
  query: string;
  /** As JSON. */
  params: string;
  seconds: number;
}

type Payload = string | ArrayBuffer;

export async function compareFormats(options: Options): Promise<object[]> {
  const recordings = await Promise.all([false, true].map((isCompact) => recordMessages(options, isCompact)));
  return recordings.map((payloads) => {
    const [first, ...updates] = payloads as [Payload, ...Payload[]];
    const countBytes = (parts: Payload[]) => new Blob(parts).size;
    const firstRows = applyMessages([first]);
    return {
      format: typeof first === "string" ? "JSON" : "compact",
      rows: firstRows?.rows.length,
      firstBytes: countBytes([first]),
      firstMicroseconds: measureMicroseconds(() => applyMessages([first])),
      updates: updates.length,
      bytesPerUpdate: Math.round(countBytes(updates) / updates.length),
      microsecondsPerUpdate: measureMicroseconds(() => applyMessages(updates, firstRows), updates.length),
    };
  });
}

async function recordMessages({ url, token, query, params, seconds }: Options, compact: boolean): Promise<Payload[]> {
  const socket = new WebSocket(new URL("v1/live", url).href.replace(/^http/, "ws"));
  const payloads: Payload[] = [];
  socket.binaryType = "arraybuffer";
  socket.addEventListener("message", ({ data }) => payloads.push(data as Payload));
  socket.addEventListener("open", () => {
    socket.send(JSON.stringify({ type: "hello", token, compact }));
    socket.send(JSON.stringify({ type: "subscribe", subscriptions: [{ id: 1, query, params: parseJson(params) }] }));
  });
  await new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
  socket.close();
  return payloads;
}

function applyMessages(payloads: Payload[], rowSet?: RowSet): RowSet | undefined {
  const decoder = new CompactDecoder();
  for (const payload of payloads) {
    const message = typeof payload === "string" ? parseJson(payload) : decoder.decodeMessage(new Uint8Array(payload));
    for (const delta of (message as ResultsMessage).results ?? [])
      rowSet = rowSet ? applyDelta(rowSet, delta) : replaceRows(undefined, delta);
  }
  return rowSet;
}

/** Returns the time of one of the `itemCount` items that `run` handles. The first measurement is the warm-up. */
function measureMicroseconds(run: () => unknown, itemCount = 1): number {
  let runCount = 0;
  for (let round = 0; round < 2; round++) {
    const endTime = performance.now() + MEASUREMENT_MS;
    for (runCount = 0; performance.now() < endTime; runCount++) run();
  }
  return Number(((1000 * MEASUREMENT_MS) / runCount / itemCount).toFixed(1));
}
