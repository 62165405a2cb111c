"use client";

import {
  type ReactElement,
  type ReactNode,
  createContext,
  createElement,
  useCallback,
  useContext,
  useEffect,
  useLayoutEffect,
  useMemo,
  useReducer,
  useState,
  useSyncExternalStore,
} from "react";

import type { LiveClient } from "./client.js";
import { type InheritedRows, applyInheritedRows, matchRows } from "./inherited-rows.js";
import { type PreloadedResult, filterPreloadedResult } from "./preloaded-result.js";
import { compareVersions, serializeParams } from "./protocol.js";
import { EMPTY_SOURCE, type PreviousResult, type QuerySource, createQuerySource } from "./query-source.js";
import type { ConnectionState, ListResult, Query, QueryResult, RowsResult, UntypedRow, Version } from "./types.js";

const ClientContext = createContext<LiveClient | undefined>(undefined);
const SERVER_CONNECTION_STATE: ConnectionState = { status: "idle" };
/** React 18 warns about a layout effect on a server. */
const useClientLayoutEffect = typeof window === "undefined" ? useEffect : useLayoutEffect;

export interface QueryOptions<Row = UntypedRow> {
  /** From `preloadQuery`. It is rendered on the server and resumed in the tab. One of other parameters is ignored. */
  readonly preloaded?: PreloadedResult<Row>;
  /** While new `params` load, returns the previous rows as `stale`, instead of `loading`. */
  readonly keepPreviousData?: boolean;
}

/** Makes `client` available to the hooks. Create the client outside of components, so that it outlives renders. */
export function LiveProvider({ client, children }: { client: LiveClient; children?: ReactNode }): ReactElement {
  return createElement(ClientContext.Provider, { value: client }, children);
}

export function useLiveClient(): LiveClient {
  const client = useContext(ClientContext);
  if (!client) throw new Error("livejoin hooks must be used inside a <LiveProvider>");
  return client;
}

/**
 * Returns the query's result, and renders again when it changes. All results of one render are at the same version.
 *
 * `params` is compared by value. With `null` nothing is subscribed, and the result is `loading`, as it is on a server
 * without `preloaded`.
 */
export function useLiveQuery<Params extends object, Row = UntypedRow>(
  query: Query<Params, Row>,
  params: NoInfer<Params> | null,
  options: QueryOptions<NoInfer<Row>> = {},
): QueryResult<Row> {
  const { subscribe, getResult, serverResult } = useQuerySource(query, params, options as QueryOptions);
  return useStoreValue(subscribe, getResult, serverResult) as QueryResult<Row>;
}

/**
 * As `useLiveQuery`, but suspends while the result is `loading`, and throws its error. A server without `preloaded` renders the
 * fallback.
 */
export function useSuspenseLiveQuery<Params extends object, Row = UntypedRow>(
  query: Query<Params, Row>,
  params: NoInfer<Params>,
  options: QueryOptions<NoInfer<Row>> = {},
): RowsResult<Row> {
  const source = useQuerySource(query, params, options as QueryOptions);
  const result = useStoreValue(source.subscribe, source.getResult, source.serverResult);
  if (result.status === "error") throw result.error;
  if (result.status !== "loading") return result as RowsResult<Row>;
  if (source === EMPTY_SOURCE) throw new TypeError(`params of query "${query}" must be an object`);
  if (typeof window === "undefined")
    throw new Error(`query "${query}" is not preloaded, so only the browser renders it`);
  // eslint-disable-next-line @typescript-eslint/only-throw-error -- React 18 and Preact lack `use`.
  throw source.waitForResult();
}

function useQuerySource(query: string, params: object | null, options: QueryOptions): QuerySource {
  const client = useLiveClient();
  const paramsJson = serializeHookParams(params);
  const preloaded = filterPreloadedResult(options.preloaded, query, paramsJson);
  const keepsRows = options.keepPreviousData === true && paramsJson !== null;
  // eslint-disable-next-line react-hooks/exhaustive-deps -- The rows of another client or query must not be kept.
  const previous = useMemo((): PreviousResult | undefined => (keepsRows ? {} : undefined), [client, query, keepsRows]);
  return useMemo(
    () => (paramsJson === null ? EMPTY_SOURCE : createQuerySource(client, query, paramsJson, preloaded, previous)),
    [client, query, paramsJson, preloaded, previous],
  );
}

/**
 * Returns the first `pageSize` rows of a query that ends with `LIMIT :limit`, and one more page after each `loadMore`.
 *
 * The rows are always the result of one subscription, so a row that moves is never missing or repeated. The shorter
 * subscription stays in use until the longer one has a result. Other arguments start again with one page.
 */
export function useLiveList<Params extends object, Row = UntypedRow>(
  query: Query<Params, Row>,
  params: NoInfer<Omit<Params, "limit">> | null,
  pageSize: number,
  options: QueryOptions<NoInfer<Row>> = {},
): ListResult<Row> {
  if (!Number.isInteger(pageSize) || pageSize < 1)
    throw new RangeError(`pageSize must be a positive integer, got ${pageSize}`);
  const listKey = `${query} ${pageSize} ${serializeHookParams(params)}`;
  const firstPage = {
    listKey,
    loadedCount: pageSize,
    requestedCount: pageSize,
    inheritedRows: new Map() as InheritedRows<Row>,
  };
  const [storedCounts, setCounts] = useState(firstPage);
  let counts = storedCounts.listKey === listKey ? storedCounts : firstPage;
  // One additional row shows whether the list continues.
  const addLimit = (rowCount: number) =>
    serializeHookParams(params) === null ? null : ({ ...params, limit: rowCount + 1 } as Params);
  const [loadedParams, requestedParams] = [addLimit(counts.loadedCount), addLimit(counts.requestedCount)];
  const loadedResult = useLiveQuery(query, loadedParams, options);
  const requestedResult = useLiveQuery(query, requestedParams);
  const client = useLiveClient();
  const getVersion = (params: Params | null) => (params ? client.getResultVersion(query, params) : undefined);
  // The longer result may be from the cache. It replaces the shorter one only once it is as current.
  const isRequestedCurrent = () => {
    if (loadedResult.status === "live") return requestedResult.status === "live";
    const [loadedVersion, requestedVersion] = [getVersion(loadedParams), getVersion(requestedParams)];
    return !loadedVersion || (requestedVersion !== undefined && compareVersions(requestedVersion, loadedVersion) >= 0);
  };
  const isExtended =
    counts.requestedCount > counts.loadedCount && requestedResult.rows !== undefined && isRequestedCurrent();
  if (isExtended) {
    const shownRows = applyInheritedRows(
      loadedResult.rows ? loadedResult : { keys: [], rows: [] },
      counts.inheritedRows,
    );
    counts = { ...counts, loadedCount: counts.requestedCount, inheritedRows: matchRows(shownRows, requestedResult) };
  }
  if (counts !== storedCounts) setCounts(counts);
  const result = isExtended ? requestedResult : loadedResult;
  const { loadedCount, requestedCount, inheritedRows } = counts;

  return useMemo(() => {
    const hasMore = result.rows !== undefined && result.rows.length > loadedCount;
    const requestNextPage = (current: typeof firstPage) =>
      current.listKey === listKey && current.loadedCount === loadedCount
        ? { ...current, requestedCount: loadedCount + pageSize }
        : current;
    const paging = {
      hasMore,
      isLoadingMore: hasMore && requestedCount > loadedCount && !requestedResult.error,
      loadMoreError: hasMore ? requestedResult.error : undefined,
      loadMore: () => {
        if (!hasMore) return;
        if (requestedResult.status === "error") requestedResult.retry();
        else setCounts(requestNextPage);
      },
    };
    if (!result.rows) return { ...result, ...paging };
    const { keys, rows } = applyInheritedRows(result, inheritedRows);
    return { ...result, rows: rows.slice(0, loadedCount), keys: keys.slice(0, loadedCount), ...paging };
  }, [result, requestedResult, listKey, loadedCount, requestedCount, inheritedRows, pageSize]);
}

export function useConnectionState(): ConnectionState {
  return useClientValue((client) => client.getConnectionState(), SERVER_CONNECTION_STATE);
}

/** Returns the version of all results. The component renders again after every update. */
export function useVersion(): Version | undefined {
  return useClientValue((client) => client.getVersion(), undefined);
}

/** Returns `null` if nothing is to be subscribed. Untyped callers may omit `params`, or pass `condition && params`. */
function serializeHookParams(params: object | null = {}): string | null {
  return params ? serializeParams(params) : null;
}

function useClientValue<Value>(getValue: (client: LiveClient) => Value, serverValue: Value): Value {
  const client = useLiveClient();
  const subscribe = useCallback((listener: () => void) => client.addChangeListener(listener), [client]);
  return useStoreValue(subscribe, () => getValue(client), serverValue);
}

/**
 * As `useSyncExternalStore`. That subscribes in a passive effect, so a component that `<Activity>` shows again would paint
 * the value from before it was hidden. A layout effect also runs when it is shown, and renders again before the paint.
 */
function useStoreValue<Value>(
  subscribe: (listener: () => void) => () => void,
  getValue: () => Value,
  serverValue: Value,
): Value {
  const value = useSyncExternalStore(subscribe, getValue, () => serverValue);
  const [, forceRender] = useReducer((renderCount: number) => renderCount + 1, 0);
  useClientLayoutEffect(() => {
    if (getValue() !== value) forceRender();
  });
  return value;
}
