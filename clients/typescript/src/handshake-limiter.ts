/**
 * Keeps the number of failed WebSocket handshakes low in Firefox, by asking over HTTP whether a gateway is back.
 *
 * Firefox delays each handshake with an address by a factor of 1.5 per failure, up to 60 s, and forgets the failures after
 * at most 120 s without one.
 */

/** After this many failures, Firefox's delay is about 3 s. */
const FAILURE_COUNT_MAX = 6;
/** A proxy or a content security policy may block only the HTTP request, so a handshake is still tried this often. */
const HANDSHAKE_INTERVAL_MS = 120_000;
const REQUEST_TIMEOUT_MS = 10_000;

export class HandshakeLimiter {
  /** From `Date.now()`. */
  readonly #handshakeTimes = new Map<URL, number>();

  static isNeeded(socketClass: unknown): boolean {
    const { navigator, WebSocket } = globalThis as { navigator?: { userAgent?: string }; WebSocket?: unknown };
    return socketClass === WebSocket && navigator?.userAgent?.includes("Firefox/") === true;
  }

  /** Rejects if the handshake with `gatewayUrl`, which has failed `failureCount` times, would fail again. */
  async admitHandshake(gatewayUrl: URL, failureCount: number): Promise<void> {
    const elapsedMs = Date.now() - (this.#handshakeTimes.get(gatewayUrl) ?? -Infinity);
    if (failureCount >= FAILURE_COUNT_MAX && elapsedMs >= 0 && elapsedMs < HANDSHAKE_INTERVAL_MS) {
      const options = { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) } as const;
      const { status } = await fetch(new URL("v1/live", gatewayUrl), options);
      if (status >= 500) throw new Error(`the response has status ${status}`);
    }
    this.#handshakeTimes.set(gatewayUrl, Date.now());
  }
}
