/** Results that a server has loaded, and that a tab resumes. */

import type { Column } from "./protocol.js";
import type { RowsResult, Staleness, UntypedRow, Version } from "./types.js";

/** Plain JSON, so that it can be a prop of a client component. Only `rows` and `version` are for applications. */
export interface PreloadedResult<Row = UntypedRow> {
  readonly query: string;
  readonly paramsJson: string;
  readonly version: Version;
  readonly handle: string;
  readonly claimsHash?: string;
  readonly columns: readonly Column[];
  readonly keys: readonly string[];
  readonly rows: readonly Row[];
}

export const CACHED: Staleness = Object.freeze({ cause: "cached", message: "the rows have not been resumed yet" });

export function createCachedResult<Row>({ keys, rows }: Pick<RowsResult<Row>, "keys" | "rows">): RowsResult<Row> {
  return { status: "stale", rows, keys, staleness: CACHED };
}

/** Returns `preloaded` only if it is the result of `query` and `paramsJson`. */
export function filterPreloadedResult<Row>(
  preloaded: PreloadedResult<Row> | undefined,
  query: string,
  paramsJson: string | null,
): PreloadedResult<Row> | undefined {
  return preloaded?.paramsJson === paramsJson && preloaded.query === query ? preloaded : undefined;
}
