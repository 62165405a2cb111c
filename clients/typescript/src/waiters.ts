/**
 * The pending calls of `waitForVersion`.
 *
 * Only the current connection confirms a commit, since a rewind may have followed the versions of an earlier one. Nor
 * does reaching a later timeline prove that a commit is visible. The gateway answers the `sync` of a discarded version
 * with `rewound`, and that of a kept one with nothing. So a *probe* adds a second `sync` as a barrier, for a version that
 * is certainly discarded: one far beyond the end of the old timeline. If its `rewound` arrives first, the commit is in
 * the history of the timeline that the connection had when the probe was sent.
 *
 * `outcome_unknown` takes the place of `rewound` where a loss is not proven, also for a barrier.
 *
 * A version in a gap is from a history that the log has lost. The gateway announces each gap before any version above it.
 *
 * Any number of waiters share one `sync` and one probe at a time.
 */

import { LiveError } from "./error.js";
import { type ClientMessage, type PositionGap, compareVersions } from "./protocol.js";
import type { Version } from "./types.js";

/** Why the gateway does not confirm a version. */
type RefusalCode = "rewound" | "outcome_unknown";

interface Waiter {
  readonly version: Version;
  readonly settle: (error?: Error) => void;
}

interface Probe {
  readonly version: Version;
  readonly barrier: Version;
}

export class VersionWaiters {
  readonly #waiters = new Set<Waiter>();
  /** The version of the last `subscribed` or `update` of the current connection. */
  #connectionVersion: Version | undefined;
  /** The version of the last `sync` that asked for an update, until it is answered. */
  #requestedVersion: Version | undefined;
  /** The version of the last `sync` that only asked for a refusal, since the connection's last version. */
  #checkedVersion: Version | undefined;
  #probe: Probe | undefined;
  /** The gaps that the current connection has announced. */
  #gaps: readonly PositionGap[] = [];
  #gapCode: RefusalCode = "rewound";
  /** Each barrier is unique, so that its answer cannot be taken for that of a later one. */
  #nextBarrierPosition = Number.MAX_SAFE_INTEGER;

  addWaiter(version: Version, signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      if (this.#isInGap(version)) throw createRefusalError(version, this.#gapCode);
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

  handleVersion(version: Version): void {
    // The rewind may have happened between the probe's two requests.
    if (version[0] !== this.#connectionVersion?.[0]) this.#probe = undefined;
    if (this.#requestedVersion && hasReached(version, this.#requestedVersion)) this.#requestedVersion = undefined;
    this.#checkedVersion = undefined;
    this.#connectionVersion = version;
  }

  /**
   * Resolves the waiters whose commits all results include, and with `canRequest` returns the requests for the others.
   * `heldVersions` are those of the results that updates do not move. Without `canConfirm`, the connection's version
   * proves nothing, and a `sync` asks whether a commit below it has been discarded.
   */
  advanceWaiters(heldVersions: readonly Version[], canConfirm: boolean, canRequest: boolean): ClientMessage[] {
    const [timeline] = this.#connectionVersion ?? [0];
    const unreachedVersions: Version[] = [];
    const unconfirmedVersions: Version[] = [];
    const unprovenVersions: Version[] = [];
    for (const { version, settle } of this.#waiters) {
      if (!hasReached(this.#connectionVersion, version)) unreachedVersions.push(version);
      else if (heldVersions.some((held) => !hasReached(held, version) || held[0] > timeline)) continue;
      else if (version[0] !== timeline) unprovenVersions.push(version);
      else if (canConfirm) settle();
      else unconfirmedVersions.push(version);
    }
    if (!canRequest) return [];
    const versions = [
      ...this.#requestUpdate(unreachedVersions),
      ...this.#requestCheck(unconfirmedVersions),
      ...this.#startProbe(unprovenVersions),
    ];
    return versions.map((version) => ({ type: "sync", version }));
  }

  handleGaps(gaps: readonly PositionGap[], code: RefusalCode): void {
    this.#gapCode = code;
    this.#gaps = gaps;
    if (this.#probe && this.#isInGap(this.#probe.version)) this.#probe = undefined;
    if (this.#requestedVersion && this.#isInGap(this.#requestedVersion)) this.#requestedVersion = undefined;
    for (const { version, settle } of this.#waiters)
      if (this.#isInGap(version)) settle(createRefusalError(version, code));
  }

  /** A rewind keeps a prefix of each timeline, so one answer decides the versions on one side of it. */
  handleRefusal(refusedVersion: Version, code: RefusalCode): void {
    if (this.#isInGap(refusedVersion)) return;
    const isDiscarded = (version: Version) => precedesOnTimeline(refusedVersion, version);
    const probe = this.#probe;
    const keptVersion = probe && compareVersions(probe.barrier, refusedVersion) === 0 ? probe.version : undefined;
    if (probe && (keptVersion || isDiscarded(probe.version))) this.#probe = undefined;
    if (this.#requestedVersion && isDiscarded(this.#requestedVersion)) this.#requestedVersion = undefined;
    for (const { version, settle } of this.#waiters) {
      if (isDiscarded(version)) settle(createRefusalError(version, code));
      else if (keptVersion && precedesOnTimeline(version, keptVersion)) settle();
    }
  }

  /** Makes `advanceWaiters` start over, for a new connection. */
  forgetRequests(): void {
    this.#connectionVersion = this.#requestedVersion = this.#checkedVersion = this.#probe = undefined;
    this.#gaps = [];
  }

  rejectWaiters(error: LiveError): void {
    this.forgetRequests();
    for (const waiter of this.#waiters) waiter.settle(error);
  }

  #isInGap([timeline, position]: Version): boolean {
    return this.#gaps.some(
      (gap) => gap.timeline === timeline && gap.start_position <= position && position < gap.end_position,
    );
  }

  /** Asks for the lowest of `versions`. The update goes as far as the gateway can, so it usually covers the others. */
  #requestUpdate(versions: Version[]): Version[] {
    const [version] = versions.sort(compareVersions);
    if (!version || (this.#requestedVersion && hasReached(version, this.#requestedVersion))) return [];
    this.#requestedVersion = version;
    return [version];
  }

  /** Asks for the highest of `versions`. If the gateway does not refuse it, it would not refuse the others. */
  #requestCheck(versions: Version[]): Version[] {
    const version = versions.sort(compareVersions).at(-1);
    if (!version || version === this.#checkedVersion) return [];
    this.#checkedVersion = version;
    return [version];
  }

  /** Probes the median of `versions`, as one step of a binary search. */
  #startProbe(versions: Version[]): Version[] {
    const version = this.#probe ? undefined : versions.sort(compareVersions)[Math.floor(versions.length / 2)];
    if (!version) return [];
    this.#probe = { version, barrier: [version[0], this.#nextBarrierPosition--] };
    return [version, this.#probe.barrier];
  }
}

function createRefusalError(version: Version, code: RefusalCode): LiveError {
  const cause = code === "rewound" ? "a rewind discarded" : "nothing proves whether the database still has";
  return new LiveError(code, `${cause} version [${version.join(", ")}]`);
}

function hasReached(currentVersion: Version | undefined, version: Version): boolean {
  return currentVersion !== undefined && compareVersions(currentVersion, version) >= 0;
}

/** Returns whether `left` is on the timeline of `right`, and at or before it. */
function precedesOnTimeline(left: Version, right: Version): boolean {
  return left[0] === right[0] && left[1] <= right[1];
}
