/**
 * One query of a hook, in the form that `useSyncExternalStore` takes. Creating it has no effect on the client.
 *
 * A source keeps no rows of its own. It reads all of them from the client, which checks their claims and their version.
 */

import type { LiveClient } from "./client.js";
import { RawJson } from "./json.js";
import type { PreloadedResult } from "./preloaded-result.js";
import { LOADING_RESULT } from "./store.js";
import { formatKey, getPreloadedRows } from "./stored-results.js";
import { getSuspenseHolds } from "./suspense-holds.js";
import type { QueryResult, Staleness, Unsubscribe } from "./types.js";

const PREVIOUS_PARAMS: Staleness = Object.freeze({
  cause: "previous_params",
  message: "the rows are those of the previous parameters",
});

export interface QuerySource {
  readonly subscribe: (listener: () => void) => Unsubscribe;
  readonly getResult: () => QueryResult;
  /** Resolves once the result is not `loading`. The subscription then lasts long enough for a component to mount. */
  readonly waitForResult: () => Promise<void>;
  readonly serverResult: QueryResult;
}

/** The parameters whose rows a hook shows while its next ones load. They stay subscribed until then. */
export interface PreviousResult {
  params?: RawJson;
}

export const EMPTY_SOURCE: QuerySource = {
  subscribe: () => () => undefined,
  getResult: () => LOADING_RESULT,
  waitForResult: () => Promise.resolve(),
  serverResult: LOADING_RESULT,
};

export function createQuerySource(
  client: LiveClient,
  query: string,
  paramsJson: string,
  preloaded: PreloadedResult | undefined,
  previous: PreviousResult | undefined,
): QuerySource {
  const params = new RawJson(paramsJson);
  const key = formatKey(query, paramsJson);
  let previousParams = previous?.params;
  let placeholder: QueryResult = LOADING_RESULT;

  function getResult(): QueryResult {
    const result = client.getResult(query, params, { preloaded });
    if (result.status !== "loading" || !previousParams) return result;
    const { rows, keys } = client.getResult(query, previousParams);
    if (!rows) return result;
    if (rows !== placeholder.rows) placeholder = { status: "stale", rows, keys, staleness: PREVIOUS_PARAMS };
    return placeholder;
  }

  function subscribe(listener: () => void): Unsubscribe {
    const unsubscribePrevious = previousParams && client.subscribe(query, previousParams, listener);
    function handleResult({ status, rows }: QueryResult): void {
      if (status !== "loading") {
        // A retry after an error must not bring the old rows back.
        previousParams = undefined;
        unsubscribePrevious?.();
        if (previous) previous.params = rows && params;
      }
      listener();
    }
    const unsubscribe = client.subscribe(query, params, handleResult, { preloaded });
    // Preloaded rows that the subscription has not adopted can become invalid without a change of its result.
    const removeChangeListener = preloaded && client.addChangeListener(listener);
    getSuspenseHolds(client).releaseHold(key);
    return () => {
      removeChangeListener?.();
      unsubscribePrevious?.();
      unsubscribe();
    };
  }

  async function waitForResult(): Promise<void> {
    // The caller is rendering, and a new connection notifies other components.
    await Promise.resolve();
    await getSuspenseHolds(client).addHold(key, (resolve) =>
      subscribe(() => getResult().status !== "loading" && resolve()),
    );
  }

  const serverResult = preloaded ? getPreloadedRows(preloaded).result : LOADING_RESULT;
  return { subscribe, getResult, waitForResult, serverResult };
}
