import { type LogVersion, compareVersions } from "./protocol.js";
import type { Version } from "./types.js";

/**
 * The highest version that a client has seen, on its connection or in a one-shot answer. It outlasts the rows.
 *
 * A gateway enforces the version that a connection's `describe` has stated. The client enforces a later one-shot answer's.
 */
export class SeenVersion {
  /** From the newest `description`. */
  connectionLogTag: number | undefined;
  highest: LogVersion | undefined;
  /** Whether `highest` is from a one-shot answer that the current connection has neither described nor reached. */
  #isAheadOfConnection = false;

  /** Returns the version that the connection must reach before a first result is shown, if it is below that. */
  getUnreachedVersion(): Version | undefined {
    const isOtherLog = this.connectionLogTag !== undefined && this.connectionLogTag !== this.highest?.log_tag;
    return this.#isAheadOfConnection && !isOtherLog ? this.highest?.version : undefined;
  }

  handleConnect(): void {
    this.#isAheadOfConnection = false;
  }

  recordConnectionVersion(version: Version): void {
    if (this.connectionLogTag === undefined) return;
    const seen = { log_tag: this.connectionLogTag, version };
    this.#isAheadOfConnection &&= this.#isBelowHighest(seen);
    if (!this.#isAheadOfConnection) this.highest = seen;
  }

  recordOneShotVersion(seen: LogVersion): void {
    // A gateway does not answer a `sync` to the version that its connection already has.
    if (this.highest?.log_tag === seen.log_tag && compareVersions(seen.version, this.highest.version) <= 0) return;
    this.highest = seen;
    this.#isAheadOfConnection = true;
  }

  #isBelowHighest({ log_tag, version }: LogVersion): boolean {
    return this.highest?.log_tag === log_tag && compareVersions(version, this.highest.version) < 0;
  }
}
