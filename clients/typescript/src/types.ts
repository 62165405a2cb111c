import type { LiveError } from "./error.js";

/** A point in the database's history. Versions are ordered by timeline, then position. */
export type Version = readonly [timeline: number, position: number];

/** A `bigint` column: a number within ±(2^53 − 1), and otherwise a decimal string. Equal values are `===`. */
export type Int64 = number | string;

/** A `real` or `double precision` column. */
export type Float = number | "NaN" | "Infinity" | "-Infinity";

/**
 * A number inside a `json` or `jsonb` value. It is a string with every digit if it is an integer beyond ±(2^53 − 1), or
 * if a `number` would round it.
 */
export type JsonNumber = number | `${number}`;

export type Json = null | boolean | JsonNumber | string | readonly Json[] | { readonly [key: string]: Json };

/** A `json` or `jsonb` parameter. A `bigint` in it is sent as a JSON number. */
export type JsonParam = Json | bigint | readonly JsonParam[] | { readonly [key: string]: JsonParam };

/** The tests of a declared filter field. A row must pass all that are present. */
export interface Tests<Value> {
  readonly eq?: Value;
  readonly ne?: Value;
  readonly lt?: Value;
  readonly lte?: Value;
  readonly gt?: Value;
  readonly gte?: Value;
  readonly in?: readonly Value[];
  readonly is_null?: boolean;
}

export interface TextTests extends Tests<string> {
  readonly ilike?: string;
}

export type Direction = "asc" | "desc";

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

/** The first three are the client's own. The others are those of the protocol, which may gain more. */
export type StaleCause =
  | "disconnected"
  | "cached"
  | "previous_params"
  | "upstream_disconnected"
  | "upstream_loading"
  | "upstream_behind"
  | "no_writer"
  | "log"
  | "no_engine"
  | "table"
  | "query";

/** Why rows may lack commits. */
export interface Staleness {
  readonly cause: StaleCause;
  readonly message: string;
}

export interface RowsResult<Row> {
  /**
   * All `live` results show one commit, at most about 2 s old. `stale` rows are exact for an older commit, which is
   * that of the other results unless the query is suspended.
   */
  readonly status: "live" | "stale";
  /** Present while `stale`. */
  readonly staleness?: Staleness;
  /** In the query's order. A row is the same object for as long as its values stay the same. */
  readonly rows: readonly Row[];
  /** The stable identity of each row, for use as a React key. */
  readonly keys: readonly string[];
  readonly error?: undefined;
}

/** The subscription has ended. It is tried again by `retry`, after each reconnect, and periodically while `forbidden` or `unavailable`. */
export interface ErrorResult {
  readonly status: "error";
  readonly rows?: undefined;
  readonly keys?: undefined;
  readonly error: LiveError;
  readonly retry: () => void;
}

/** An immutable snapshot of a query. It is the same object until something in it changes. */
export type QueryResult<Row = UntypedRow> = LoadingResult | RowsResult<Row> | ErrorResult;

/** The loaded pages of a query. */
export type ListResult<Row = UntypedRow> = QueryResult<Row> & {
  /** Whether the query has rows after `rows`. */
  readonly hasMore: boolean;
  readonly isLoadingMore: boolean;
  /** Why the next page failed. The loaded pages stay live, and `loadMore` tries again. */
  readonly loadMoreError: LiveError | undefined;
  /** Adds one page. It does nothing while `isLoadingMore`, or without `hasMore`. */
  readonly loadMore: () => void;
};

export interface ConnectionState {
  /** A client is `idle` until it is first used. */
  readonly status: "idle" | "connecting" | "connected" | "reconnecting" | "closed";
  /** Why the last connection or attempt ended, while `reconnecting`. */
  readonly error?: LiveError;
  /** Present while the connection is `connected`, but more than 2 s behind the database, silent, or still resuming. */
  readonly staleness?: Staleness;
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
