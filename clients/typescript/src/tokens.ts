import { LiveError, wrapError } from "./error.js";

/** A JWT, or a function that gets a new one from your backend. */
export type TokenSource = string | (() => string | Promise<string>);

/** Timers of a background tab may run only once per minute, so a refresh starts this long before the expiry. */
const REFRESH_MARGIN_MS = 120_000;
/** For a token that is expired by the local clock, which may be wrong, or whose expiry is unreadable. */
const DEFAULT_REFRESH_DELAY_MS = 60_000;
const TOKEN_TIMEOUT_MS = 15_000;

/** Keeps a token until its refresh is due, so that a wave of reconnects does not reach the application's backend. */
export class TokenCache {
  readonly #source: TokenSource;
  #cached: { token: string; refreshTime: number } | undefined;
  #request: Promise<string> | undefined;

  constructor(source: TokenSource) {
    this.#source = source;
  }

  /** Returns the cached token unless its refresh is due by the wall clock, which also advances during sleep. */
  getCachedToken(): string | undefined {
    return this.#cached && Date.now() < this.#cached.refreshTime ? this.#cached.token : undefined;
  }

  async getToken(): Promise<string> {
    return this.getCachedToken() ?? (this.#request ??= this.#startRequest());
  }

  /** Also disregards a request in progress, whose token may predate the reason for this call. */
  invalidateToken(): void {
    this.#cached = this.#request = undefined;
  }

  #startRequest(): Promise<string> {
    const request: Promise<string> = fetchToken(this.#source).then(
      (token) => {
        if (this.#request !== request) return this.getToken();
        this.#request = undefined;
        this.#cached = { token, refreshTime: Date.now() + computeRefreshDelayMs(token) };
        return token;
      },
      (cause: unknown) => {
        if (this.#request === request) this.#request = undefined;
        throw wrapError(cause, "token_failed", "the token function failed");
      },
    );
    return request;
  }
}

async function fetchToken(source: TokenSource): Promise<string> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise<never>((_, reject) => {
    const message = `the token function did not return within ${TOKEN_TIMEOUT_MS} ms`;
    timer = setTimeout(() => reject(new LiveError("token_failed", message)), TOKEN_TIMEOUT_MS);
  });
  try {
    const token: unknown = await Promise.race([typeof source === "function" ? source() : source, timeout]);
    if (typeof token !== "string") throw new TypeError(`expected a string, got ${typeof token}`);
    return token;
  } finally {
    clearTimeout(timer);
  }
}

function computeRefreshDelayMs(token: string): number {
  const remainingMs = readExpiryTime(token) - Date.now();
  return remainingMs > 0 ? Math.max(remainingMs - REFRESH_MARGIN_MS, remainingMs / 2) : DEFAULT_REFRESH_DELAY_MS;
}

/** Returns NaN for a malformed token, which the gateway refuses with the precise cause. */
function readExpiryTime(token: string): number {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    return (JSON.parse(payload) as { exp: number }).exp * 1000;
  } catch {
    return NaN;
  }
}
