/**
 * The pending calls of `waitForVersion`.
 *
 * Reaching a later timeline does not prove that a version's commit is visible, since the rewind may have discarded it.
 * The gateway answers the `sync` of a discarded version with `rewound`, and that of a kept one with nothing. So a second
 * `sync` follows as a barrier, for a version that is certainly discarded: one far beyond the end of the old timeline.
 * If its `rewound` arrives first, the commit was kept.
 */

import { LiveError } from "./error.js";
import { type ClientMessage, compareVersions } from "./protocol.js";
import type { Version } from "./types.js";

interface Waiter {
  readonly version: Version;
  readonly settle: (error?: Error) => void;
  isRequested?: boolean;
  barrier?: Version;
}

export class VersionWaiters {
  readonly #waiters = new Set<Waiter>();
  /** Each barrier is unique, so that its answer cannot be taken for that of a later one. */
  #nextBarrierPosition = Number.MAX_SAFE_INTEGER;

  addWaiter(version: Version, signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      const handleAbort = () => waiter.settle(signal?.reason as Error);
      const waiter: Waiter = {
        version,
        settle: (error) => {
          this.#waiters.delete(waiter);
          signal?.removeEventListener("abort", handleAbort);
          if (error === undefined) resolve();
          else reject(error);
        },
      };
      signal?.addEventListener("abort", handleAbort);
      this.#waiters.add(waiter);
    });
  }

  /** Resolves the waiters that `currentVersion` includes, and returns the requests for the others. */
  advanceWaiters(currentVersion: Version | undefined): ClientMessage[] {
    const [currentTimeline, currentPosition] = currentVersion ?? [0, 0];
    const versions: Version[] = [];
    for (const waiter of this.#waiters) {
      const [timeline, position] = waiter.version;
      if (currentTimeline === timeline && currentPosition >= position) {
        waiter.settle();
        continue;
      }
      if (!waiter.isRequested) versions.push(waiter.version);
      waiter.isRequested = true;
      if (currentTimeline > timeline && !waiter.barrier) {
        waiter.barrier = [timeline, this.#nextBarrierPosition--];
        versions.push(waiter.barrier);
      }
    }
    return versions.map((version) => ({ type: "sync", version }));
  }

  handleRewound(version: Version): void {
    for (const waiter of this.#waiters) {
      if (compareVersions(waiter.version, version) === 0) {
        waiter.settle(new LiveError("rewound", `a rewind discarded version [${version.join(", ")}]`));
      } else if (waiter.barrier && compareVersions(waiter.barrier, version) === 0) {
        waiter.settle();
      }
    }
  }

  /** Makes `advanceWaiters` repeat all requests, for a new connection. */
  forgetRequests(): void {
    for (const waiter of this.#waiters) Object.assign(waiter, { isRequested: false, barrier: undefined });
  }

  rejectWaiters(error: LiveError): void {
    for (const waiter of this.#waiters) waiter.settle(error);
  }
}
