/**
 * The subscriptions of components that have suspended, and so have no effect that could own them.
 *
 * A component requests its results one after another, and mounts only when it has all. So each one is held until its
 * component has mounted, or no component of the client waits any more.
 */

import type { Unsubscribe } from "./types.js";

/** The time for React to render again, and to suspend on the next result. */
const RELEASE_DELAY_MS = 1_000;

const holdsByClient = new WeakMap<object, SuspenseHolds>();

class SuspenseHolds {
  readonly #holdsByKey = new Map<string, Unsubscribe>();
  #waitCount = 0;
  #releaseTimer: ReturnType<typeof setTimeout> | undefined;

  /** Resolves once `subscribe` has called its argument. */
  async addHold(key: string, subscribe: (resolve: () => void) => Unsubscribe): Promise<void> {
    clearTimeout(this.#releaseTimer);
    this.#waitCount++;
    try {
      let unsubscribe: Unsubscribe = () => undefined;
      await new Promise<void>((resolve) => (unsubscribe = subscribe(resolve)));
      this.releaseHold(key);
      this.#holdsByKey.set(key, unsubscribe);
    } finally {
      if (--this.#waitCount === 0) this.#releaseTimer = setTimeout(() => this.#releaseAllHolds(), RELEASE_DELAY_MS);
    }
  }

  releaseHold(key: string): void {
    this.#holdsByKey.get(key)?.();
    this.#holdsByKey.delete(key);
  }

  #releaseAllHolds(): void {
    for (const key of this.#holdsByKey.keys()) this.releaseHold(key);
  }
}

export function getSuspenseHolds(client: object): SuspenseHolds {
  if (!holdsByClient.has(client)) holdsByClient.set(client, new SuspenseHolds());
  return holdsByClient.get(client) as SuspenseHolds;
}
