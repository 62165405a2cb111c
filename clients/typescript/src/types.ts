import type { LiveError } from "./error.js";

/** A point in the database's history. Versions are ordered by timeline, then position. */
export type Version = readonly [timeline: number, position: number];

/** A `bigint` column: a number within ±(2^53 − 1), and otherwise a decimal string. Equal values are `===`. */
export type Int64 = number | string;

/** A `real` or `double precision` column. */
export type Float = number | "NaN" | "Infinity" | "-Infinity";

export type Json = null | boolean | number | string | readonly Json[] | { readonly [key: string]: Json };

export type UntypedRow = Readonly<Record<string, Json>>;

/** The name of a query. `livejoin codegen` adds the types of its parameters and rows; any string works without them. */
export type Query<Params extends object = object, Row = UntypedRow> = string & {
  /** Exists only in the type system. */
  readonly types?: { readonly params: Params; readonly row: Row };
};

/** No result has arrived yet. This differs from a result without rows. */
export interface LoadingResult {
  readonly status: "loading";
  readonly rows?: undefined;
  readonly keys?: undefined;
  readonly error?: undefined;
}

export interface RowsResult<Row> {
  /** `stale` rows are those from before a disconnect. They still agree with all other results of the client. */
  readonly status: "live" | "stale";
  /** In the query's order. A row is the same object for as long as its values stay the same. */
  readonly rows: readonly Row[];
  /** The stable identity of each row, for use as a React key. */
  readonly keys: readonly string[];
  readonly error?: undefined;
}

/** The subscription has ended. It is tried again by `retry`, and after each reconnect. */
export interface ErrorResult {
  readonly status: "error";
  readonly rows?: undefined;
  readonly keys?: undefined;
  readonly error: LiveError;
  readonly retry: () => void;
}

/** An immutable snapshot of a query. It is the same object until something in it changes. */
export type QueryResult<Row = UntypedRow> = LoadingResult | RowsResult<Row> | ErrorResult;

export interface ConnectionState {
  /** A client is `idle` until it is first used. */
  readonly status: "idle" | "connecting" | "connected" | "reconnecting" | "closed";
  /** Why the last connection or attempt ended, while `reconnecting`. */
  readonly error?: LiveError;
}

export type ResetReason = "rewind" | "frontier_violation" | "expired" | "query_changed" | "unknown_history";

/** The server replaced a result, instead of continuing it. State derived from the earlier rows may be wrong. */
export interface ResetEvent {
  readonly query: string;
  readonly params: object;
  readonly reason: ResetReason;
  readonly version: Version;
}

export type Unsubscribe = () => void;
