/**
 * The rows that a new subscription can start from: those of an ended one, and preloaded ones.
 *
 * They are immutable, and carry the claims and the version that they are from. Both are checked at each read, so it does not
 * matter when the rows were stored.
 */

import type { ClaimsHash } from "./claims.js";
import { parseJson } from "./json.js";
import { type PreloadedResult, createCachedResult } from "./preloaded-result.js";
import { compareVersions, findHighestVersion } from "./protocol.js";
import { ResultCache } from "./result-cache.js";
import type { RowSet } from "./rows.js";
import type { QueryResult, Version } from "./types.js";

const LIST_COUNT_MAX = 10_000;

export interface StoredRows {
  /** A preloaded result of an earlier release has none. */
  readonly claimsHash: ClaimsHash | undefined;
  readonly version: Version;
  readonly handle: string;
  readonly rowSet: RowSet;
  readonly result: QueryResult;
}

export interface CurrentClaims {
  /** Absent before the first token, and from `refreshToken` until the next one. */
  readonly claimsHash: ClaimsHash | undefined;
  /** Until then, preloaded rows are taken to be this user's, since a server may use other tokens than the tab. */
  readonly haveClaimsChanged: boolean;
}

const rowsByPreloadedResult = new WeakMap<PreloadedResult, StoredRows>();

export class StoredResults {
  readonly #cache: ResultCache<StoredRows>;
  readonly #claims: CurrentClaims;
  /** By `formatListKey`: the version of the last change that a subscription has received. */
  readonly #changeVersions = new Map<string, Version>();
  /** The highest version that `mutate` or `waitForVersion` has confirmed. */
  #writeVersion: Version | undefined;

  constructor(claims: CurrentClaims, cachedRowCountMax: number) {
    this.#claims = claims;
    this.#cache = new ResultCache(cachedRowCountMax);
  }

  /** Returns the newest rows that may be shown. */
  findRows(query: string, paramsJson: string, preloaded: PreloadedResult | undefined): StoredRows | undefined {
    const { claimsHash, haveClaimsChanged } = this.#claims;
    const hasCurrentClaims = (rows: StoredRows) => claimsHash !== undefined && rows.claimsHash === claimsHash;
    const cachedRows = this.#cache.getValue(formatKey(query, paramsJson));
    const preloadedRows = preloaded && getPreloadedRows(preloaded);
    const candidates: StoredRows[] = [];
    if (cachedRows && hasCurrentClaims(cachedRows)) candidates.push(cachedRows);
    if (preloadedRows && (!haveClaimsChanged || hasCurrentClaims(preloadedRows))) candidates.push(preloadedRows);
    const [rows] = candidates.sort((left, right) => compareVersions(right.version, left.version));
    if (!rows) return undefined;
    const changeVersion = this.#changeVersions.get(formatListKey(query, paramsJson));
    const minimumVersion = findHighestVersion([this.#writeVersion, changeVersion]);
    return minimumVersion && compareVersions(rows.version, minimumVersion) < 0 ? undefined : rows;
  }

  /** As `findRows`, and removes the cache's entry. */
  takeRows(query: string, paramsJson: string, preloaded: PreloadedResult | undefined): StoredRows | undefined {
    const rows = this.findRows(query, paramsJson, preloaded);
    this.#cache.takeValue(formatKey(query, paramsJson));
    return rows;
  }

  addRows(key: string, rows: Omit<StoredRows, "result">): void {
    this.#cache.addValue(key, { ...rows, result: createCachedResult(rows.rowSet) }, rows.rowSet.rows.length);
  }

  clearCache(): void {
    this.#cache.deleteValues();
  }

  recordWrite(version: Version): void {
    this.#writeVersion = findHighestVersion([this.#writeVersion, version]);
  }

  recordChange(listKey: string, version: Version): void {
    this.#changeVersions.set(listKey, version);
    for (const oldKey of this.#changeVersions.keys()) {
      if (this.#changeVersions.size <= LIST_COUNT_MAX) break;
      this.#changeVersions.delete(oldKey);
    }
  }
}

/** Returns the same object for each call with `preloaded`. */
export function getPreloadedRows(preloaded: PreloadedResult): StoredRows {
  const { claimsHash, version, handle, columns, keys, rows } = preloaded;
  const rowSet = { columns, keys, rows };
  if (!rowsByPreloadedResult.has(preloaded))
    rowsByPreloadedResult.set(preloaded, { claimsHash, version, handle, rowSet, result: createCachedResult(rowSet) });
  return rowsByPreloadedResult.get(preloaded) as StoredRows;
}

export function formatKey(query: string, paramsJson: string): string {
  return `${query} ${paramsJson}`;
}

/** Equal for the subscriptions of one `useLiveList`, which differ only in `limit`. */
export function formatListKey(query: string, paramsJson: string): string {
  return formatKey(query, JSON.stringify({ ...(parseJson(paramsJson) as object), limit: undefined }));
}
