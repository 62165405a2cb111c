import type { Unsubscribe } from "./types.js";

/** Callbacks that cannot affect each other: an exception is reported as uncaught, and the others still run. */
export class Listeners<Value> {
  readonly #entries = new Set<{ listener: (value: Value) => void }>();

  get size(): number {
    return this.#entries.size;
  }

  add(listener: (value: Value) => void): Unsubscribe {
    const entry = { listener };
    this.#entries.add(entry);
    return () => void this.#entries.delete(entry);
  }

  notify(value: Value): void {
    for (const entry of [...this.#entries]) {
      if (this.#entries.has(entry)) callListener(entry.listener, value);
    }
  }
}

export function callListener<Value>(listener: (value: Value) => void, value: Value): void {
  try {
    listener(value);
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
