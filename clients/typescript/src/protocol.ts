/** The messages of the client protocol. */

import { RawJson, stringifyJson } from "./json.js";
import type { Json, ResetReason, Staleness, Version } from "./types.js";

export const MUTATION_QUERY = "livejoin.mutations";

export interface Column {
  name: string;
  type: string;
}

export interface ResultDelta {
  id: number;
  handle?: string;
  columns?: Column[];
  resumed?: boolean;
  reset?: ResetReason;
  difference?: boolean;
  insert?: Record<string, Json[]>;
  update?: Record<string, Record<string, Json>>;
  delete?: string[];
  index?: Record<string, number>;
  /** Of a binary message: replaces the last bytes of the previous handle. */
  checksum?: Uint8Array;
  /** Of a binary message: replaces `insert`, `update`, `delete` and `index`. */
  operations?: RowOperations;
}

/** An `oldIndex`, and each of `deletes`, is a row's index before all operations. A `newIndex` is its index after them. */
export interface RowOperations {
  inserts: { newIndex: number; key: string; values: Json[] }[];
  updates: { oldIndex: number; columns: [columnIndex: number, value: Json][] }[];
  deletes: number[];
  moves: { oldIndex: number; newIndex: number }[];
}

export interface ResultsMessage {
  type: "subscribed" | "update";
  version: Version;
  results?: ResultDelta[];
}

export interface GatewayLimits {
  max_message_bytes: number;
  max_subscriptions: number;
  max_request_rate: number;
}

export interface LogVersion {
  log_tag: number;
  version: Version;
}

export interface RouteEntry {
  name: string;
  host?: string;
}

export interface RouteMessage {
  type: "route";
  gateways: RouteEntry[];
  move?: boolean;
}

export type ServerMessage =
  | RouteMessage
  | ResultsMessage
  | ({ type: "description"; log_tag: number } & GatewayLimits)
  | { type: "rewound" | "outcome_unknown"; version: Version }
  | { type: "gaps"; gaps: PositionGap[]; outcome_unknown?: boolean }
  | ({ type: "stale" } & Staleness)
  | { type: "current" }
  | { type: "deployed" }
  | ({ type: "suspended"; id: number } & Staleness)
  | { type: "heartbeat"; next_bytes?: number }
  // `Connection` adds `claimsHash`, of the token that the message confirms.
  | { type: "refreshed"; expires_at: number; claimsHash?: string }
  | { type: "error"; id?: number; code: string; message: string };

export interface SubscribeEntry {
  id: number;
  query: string;
  params: object;
  resume?: { handle: string; version: Version };
}

/** The versions of `timeline` from `start_position` (inclusive) to `end_position` (exclusive). */
export interface PositionGap {
  timeline: number;
  start_position: number;
  end_position: number;
}

export type ClientMessage =
  | {
      type: "hello";
      token: string;
      reset_differences: boolean;
      suspension: boolean;
      move_count: number;
      outcome_unknown: boolean;
      compact: boolean;
    }
  | { type: "heartbeat"; interval_ms: number }
  | { type: "describe"; previous?: LogVersion }
  | { type: "refresh"; token: string }
  | { type: "subscribe"; subscriptions: SubscribeEntry[] }
  | { type: "unsubscribe"; ids: number[] }
  | { type: "sync"; version: Version };

export function compareVersions(left: Version, right: Version): number {
  return left[0] - right[0] || left[1] - right[1];
}

export function findHighestVersion(versions: readonly (Version | undefined)[]): Version | undefined {
  return versions.reduce(
    (left, right) => (left && (!right || compareVersions(left, right) >= 0) ? left : right),
    undefined,
  );
}

/**
 * Returns the wire form of `params`, with sorted names, so that equal parameters give equal text.
 *
 * @throws RangeError for an integer beyond ±(2^53 − 1) that is a `number`, since it may have lost digits already.
 */
export function serializeParams(params: object): string {
  if (params instanceof RawJson) return params.text;
  const entries = Object.entries(params).sort(([left], [right]) => (left < right ? -1 : 1));
  return stringifyJson(Object.fromEntries(entries));
}
