"use client";

import {
  type ReactElement,
  type ReactNode,
  createContext,
  createElement,
  useCallback,
  useContext,
  useMemo,
  useSyncExternalStore,
} from "react";

import type { LiveClient } from "./client.js";
import { serializeParams } from "./protocol.js";
import { LOADING_RESULT } from "./store.js";
import type { ConnectionState, Query, QueryResult, UntypedRow, Version } from "./types.js";

const ClientContext = createContext<LiveClient | undefined>(undefined);
const SERVER_CONNECTION_STATE: ConnectionState = { status: "idle" };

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
 * `params` is compared by value. With `null` nothing is subscribed, and the result is `loading`, as it is on a server.
 */
export function useLiveQuery<Params extends object, Row = UntypedRow>(
  query: Query<Params, Row>,
  params: NoInfer<Params> | null,
): QueryResult<Row> {
  const client = useLiveClient();
  const paramsJson = params && serializeParams(params);
  const store = useMemo(() => {
    if (paramsJson === null) return { subscribe: () => () => undefined, getResult: () => LOADING_RESULT };
    const stableParams = JSON.parse(paramsJson) as Params;
    return {
      subscribe: (listener: () => void) => client.subscribe(query, stableParams, listener),
      getResult: () => client.getResult(query, stableParams),
    };
  }, [client, query, paramsJson]);
  return useSyncExternalStore<QueryResult<Row>>(store.subscribe, store.getResult, () => LOADING_RESULT);
}

export function useConnectionState(): ConnectionState {
  return useClientValue((client) => client.getConnectionState(), SERVER_CONNECTION_STATE);
}

/** Returns the version of all results. The component renders again after every update. */
export function useVersion(): Version | undefined {
  return useClientValue((client) => client.getVersion(), undefined);
}

function useClientValue<Value>(getValue: (client: LiveClient) => Value, serverValue: Value): Value {
  const client = useLiveClient();
  const subscribe = useCallback((listener: () => void) => client.addChangeListener(listener), [client]);
  return useSyncExternalStore(
    subscribe,
    () => getValue(client),
    () => serverValue,
  );
}
