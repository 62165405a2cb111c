/**
 * Decides when a silent gateway is probed, and when it is given up. Times are from `Date.now()`.
 *
 * A visible tab asks for frequent heartbeats, and has short timeouts. A hidden tab has long ones. The server
 * expects no heartbeat, and each deadline starts when its request is sent, so throttled timers only delay a check.
 */

/** Heartbeats can be this late. */
const HEARTBEAT_TOLERANCE_MS = 500;
const HIDDEN_SILENCE_MAX_MS = 30_000;
/** Just short enough to prevent a probe, which costs a gateway more than a heartbeat. */
export const HIDDEN_HEARTBEAT_INTERVAL_MS = 29_000;
const HANDSHAKE_TIMEOUT_MS = 4_000;
const PROBE_TIMEOUT_MS = 2_000;
/** Timeouts double after each round of failures, up to this. A hidden tab starts with it. */
const TIMEOUT_MAX_MS = 20_000;
/** A connection of this age has shown that the network allows the initial timeouts. */
const PROVEN_AGE_MS = 30_000;
/** The lowest download rate that a large message is allowed. */
const BYTES_PER_MS_MIN = 8;

export class Liveness {
  /** 0 while the tab is hidden. */
  #heartbeatIntervalMs: number;
  readonly #roundCount: number;
  readonly #startTime = Date.now();
  #lastMessageTime = this.#startTime;
  #intervalChangeTime = this.#startTime;
  /** The part of the messages that a heartbeat announced that has not arrived. */
  #announcedBytes = 0;
  /** Of the handshake or a probe, until the gateway responds. */
  #request: { time: number; initialTimeoutMs: number } | undefined;

  /** Starts the timeout of the handshake. `roundCount` is how often all gateways have failed. */
  constructor(heartbeatIntervalMs: number, roundCount: number) {
    this.#heartbeatIntervalMs = heartbeatIntervalMs;
    this.#roundCount = roundCount;
    this.#request = { time: this.#startTime, initialTimeoutMs: HANDSHAKE_TIMEOUT_MS };
  }

  setHeartbeatInterval(intervalMs: number): void {
    if (intervalMs !== this.#heartbeatIntervalMs) this.#intervalChangeTime = Date.now();
    this.#heartbeatIntervalMs = intervalMs;
  }

  /** Records the end of the handshake, or a message. `nextBytes` is the member of a heartbeat. */
  handleResponse(payload: string | Uint8Array = "", nextBytes?: number): void {
    this.#lastMessageTime = Date.now();
    this.#request = undefined;
    if (this.#announcedBytes > 0)
      this.#announcedBytes -= (typeof payload === "string" ? new TextEncoder().encode(payload) : payload).length;
    this.#announcedBytes = Math.max(nextBytes ?? this.#announcedBytes, 0);
  }

  isHeartbeatOverdue(startTime = this.#lastMessageTime): boolean {
    const intervalMs = this.#heartbeatIntervalMs;
    const silenceMaxMs = intervalMs > 0 ? intervalMs + HEARTBEAT_TOLERANCE_MS : HIDDEN_SILENCE_MAX_MS;
    return Date.now() - startTime >= silenceMaxMs;
  }

  /** Returns whether to try another gateway beside this one. An announced message, a slow network or a longer interval explains a silence. */
  isHedgeDue(): boolean {
    const isOverdue = this.isHeartbeatOverdue(Math.max(this.#lastMessageTime, this.#intervalChangeTime));
    return isOverdue && this.#announcedBytes === 0 && this.#getTimeoutFactor(Date.now()) === 1;
  }

  /** Returns whether to send a probe now, and starts its timeout if so. `isForced` ignores how short the silence is. */
  startProbe(isForced: boolean): boolean {
    const intervalMs = this.#heartbeatIntervalMs;
    if (this.#request || (!isForced && !this.isHeartbeatOverdue())) return false;
    this.#request = { time: Date.now(), initialTimeoutMs: Math.min(PROBE_TIMEOUT_MS, intervalMs || Infinity) };
    return true;
  }

  /** Returns whether the timeout has expired without the allowance for an announced message, which may never arrive. */
  isAnswerOverdue(): boolean {
    return this.findExpiredTimeoutMs(0) !== undefined;
  }

  /** Returns the timeout that has expired, if any. */
  findExpiredTimeoutMs(announcedBytes = this.#announcedBytes): number | undefined {
    if (!this.#request) return undefined;
    const { time, initialTimeoutMs } = this.#request;
    const factor = this.#getTimeoutFactor(time);
    const scaledMs =
      this.#heartbeatIntervalMs > 0 ? Math.min(initialTimeoutMs * factor, TIMEOUT_MAX_MS) : TIMEOUT_MAX_MS;
    const timeoutMs = scaledMs + Math.ceil(announcedBytes / BYTES_PER_MS_MIN);
    return Date.now() - time >= timeoutMs ? timeoutMs : undefined;
  }

  #getTimeoutFactor(time: number): number {
    return time - this.#startTime >= PROVEN_AGE_MS ? 1 : 2 ** this.#roundCount;
  }
}
