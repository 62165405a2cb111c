/** One query of a hook, in the form that `useSyncExternalStore` takes. Creating it has no effect on the client. */

import type { LiveClient } from "./client.js";
import { RawJson } from "./json.js";
import { type PreloadedResult, createCachedResult } from "./preloaded-result.js";
import { LOADING_RESULT } from "./store.js";
import type { QueryResult, Staleness, Unsubscribe } from "./types.js";

const PREVIOUS_PARAMS: Staleness = Object.freeze({
  cause: "previous_params",
  message: "the rows are those of the previous parameters",
});

export interface QuerySource {
  readonly subscribe: (listener: () => void) => Unsubscribe;
  readonly getResult: () => QueryResult;
  readonly serverResult: QueryResult;
}

/** What a hook shows while its next parameters load. */
export interface PreviousResult {
  result?: QueryResult;
}

export const EMPTY_SOURCE: QuerySource = {
  subscribe: () => () => undefined,
  getResult: () => LOADING_RESULT,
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
  const serverResult = preloaded ? createCachedResult(preloaded) : LOADING_RESULT;
  let placeholder = preloaded ? serverResult : (previous?.result ?? LOADING_RESULT);
  function recordResult({ status, rows, keys }: QueryResult): void {
    if (status === "loading") return;
    // A retry after an error must not bring the old rows back.
    placeholder = LOADING_RESULT;
    if (previous) previous.result = rows && { status: "stale", rows, keys, staleness: PREVIOUS_PARAMS };
  }
  return {
    subscribe(listener) {
      const handleResult = (result: QueryResult) => {
        recordResult(result);
        listener();
      };
      return client.subscribe(query, params, handleResult, { preloaded });
    },
    getResult() {
      const result = client.getResult(query, params);
      return result.status === "loading" ? placeholder : result;
    },
    serverResult,
  };
}

/** Resolves once the result is not `loading`. The subscription then lasts long enough for a component to mount. */
export async function waitForResult(source: QuerySource): Promise<void> {
  // The caller is rendering, and a new connection notifies other components.
  await Promise.resolve();
  let unsubscribe: Unsubscribe | undefined;
  await new Promise<void>((resolve) => {
    unsubscribe = source.subscribe(() => source.getResult().status !== "loading" && resolve());
  });
  unsubscribe?.();
}
