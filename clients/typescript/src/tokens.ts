import { type ClaimsHash, hashClaims, readClaims } from "./claims.js";
import { LiveError, wrapError } from "./error.js";

/** A JWT, or a function that gets a new one from your backend. */
export type TokenSource = string | (() => string | Promise<string>);

/** Timers of a background tab may run only once per minute, so a refresh starts this long before the expiry. */
const REFRESH_MARGIN_MS = 120_000;
/** For a token that is expired by the local clock, which may be wrong, or whose expiry is unreadable. */
const DEFAULT_VALIDITY_MS = 60_000;
/** The longest interval that a gateway accepts, and the shortest. */
const WAKE_INTERVAL_MAX_MS = 30_000;
const WAKE_INTERVAL_MIN_MS = 1_000;
const JWT_PATTERN = /^[\w-]+\.[\w-]+\.[\w-]*$/;
const TOKEN_TIMEOUT_MS = 15_000;
/** A routine refresh that takes longer does not delay the use of the previous token. */
const FALLBACK_DELAY_MS = 1_000;

/**
 * `isRevocation` says that rows of other claims must no longer be shown: after `requestRefresh`, or for another subject. Some
 * identity providers change a claim in every token, so a routine refresh alone is no revocation.
 */
type TokenHandler = (claimsHash: ClaimsHash, isRevocation: boolean) => void;

/** Times are from `Date.now()`. */
interface CachedToken {
  readonly token: string;
  readonly refreshTime: number;
  readonly expiryTime: number;
  isRefreshRequested?: boolean;
}

/** Keeps a token until its refresh is due, so that a wave of reconnects does not reach the application's backend. */
export class TokenCache {
  /** The newest token, also after `invalidateToken`. */
  latestToken: string | undefined;
  /** That of `latestToken`. It is absent from `requestRefresh` until the next token. */
  claimsHash: ClaimsHash | undefined;
  /** Whether any claims other than those of the first token have been in use, or are requested. */
  haveClaimsChanged = false;
  readonly #source: TokenSource;
  readonly #handleToken: TokenHandler;
  #isRevocationDue = false;
  #cached: CachedToken | undefined;
  #request: Promise<string> | undefined;
  #requestStartTime = 0;
  /** The gateway's Unix time minus `performance.now()`, once a token has expired early because the local clock is behind. */
  #gatewayClockOffsetMs = NaN;

  constructor(source: TokenSource, handleToken: TokenHandler) {
    this.#handleToken = handleToken;
    this.#source = source;
  }

  /** Returns the cached token unless its refresh is due by the wall clock, which also advances during sleep. */
  getCachedToken(): string | undefined {
    const cached = this.#cached;
    return cached && !cached.isRefreshRequested && Date.now() < cached.refreshTime ? cached.token : undefined;
  }

  async getToken(): Promise<string> {
    return this.getCachedToken() ?? (this.#request ??= this.#startRequest());
  }

  /** As `getToken`, but returns the previous token until it expires if the token function fails, or is slow in a routine refresh. */
  async getUsableToken(): Promise<string> {
    const cachedToken = this.getCachedToken();
    if (cachedToken !== undefined) return cachedToken;
    const getUnexpiredToken = () =>
      this.#cached && Date.now() < this.#cached.expiryTime ? this.#cached.token : undefined;
    const request = this.getToken();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const fallback = new Promise<string>((resolve) => {
      const resolveFallback = () => {
        const token = getUnexpiredToken();
        if (token !== undefined && !this.#isRevocationDue) resolve(token);
      };
      timer = setTimeout(resolveFallback, Math.max(this.#requestStartTime + FALLBACK_DELAY_MS - Date.now(), 0));
    });
    try {
      return await Promise.race([request, fallback]);
    } catch (error) {
      const token = getUnexpiredToken();
      if (token === undefined) throw error;
      return token;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Returns how often a tab with throttled timers has to run to refresh in time, or 0 if its timers suffice. */
  getWakeIntervalMs(): number {
    if (!this.#cached || typeof this.#source === "string") return 0;
    const marginMs = this.#cached.expiryTime - this.#cached.refreshTime;
    if (marginMs >= REFRESH_MARGIN_MS) return 0;
    return Math.min(Math.max(Math.floor(marginMs / 2_000) * 1_000, WAKE_INTERVAL_MIN_MS), WAKE_INTERVAL_MAX_MS);
  }

  /** Records that a gateway, which had accepted `token`, has just ended the connection for its expiry. */
  handleExpiry(token: string): void {
    if (this.#cached?.token !== token || Date.now() >= this.#cached.expiryTime) return;
    this.#gatewayClockOffsetMs = (readClaims(token).exp ?? NaN) * 1000 - performance.now();
  }

  /** As `invalidateToken`, but `getUsableToken` can still return the previous token. */
  requestRefresh(): void {
    this.#request = this.claimsHash = undefined;
    this.#isRevocationDue = this.haveClaimsChanged = true;
    if (this.#cached) this.#cached.isRefreshRequested = true;
  }

  /** Also disregards a request in progress, whose token may predate the reason for this call. */
  invalidateToken(): void {
    this.#cached = this.#request = undefined;
  }

  #startRequest(): Promise<string> {
    this.#requestStartTime = Date.now();
    const request: Promise<string> = fetchToken(this.#source).then(
      (token) => {
        if (this.#request !== request) return this.getToken();
        this.#request = undefined;
        const estimateMs = Math.round(estimateValidityMs(token, performance.now() + this.#gatewayClockOffsetMs));
        // A fixed token has no replacement.
        const validityMs = typeof this.#source === "string" ? Infinity : estimateMs;
        const expiryTime = Date.now() + validityMs;
        const refreshTime = expiryTime - Math.min(REFRESH_MARGIN_MS, validityMs / 2);
        this.#cached = { token, refreshTime, expiryTime };
        this.#adoptToken(token);
        return token;
      },
      (cause: unknown) => {
        if (this.#request !== request) return this.getToken();
        this.#request = undefined;
        throw wrapError(cause, "token_failed", "the token function failed");
      },
    );
    return request;
  }

  #adoptToken(token: string): void {
    const previousToken = this.latestToken ?? token;
    const claimsHash = hashClaims(token);
    const isRevocation = this.#isRevocationDue || readClaims(previousToken).sub !== readClaims(token).sub;
    this.haveClaimsChanged ||= claimsHash !== hashClaims(previousToken);
    this.latestToken = token;
    this.claimsHash = claimsHash;
    this.#isRevocationDue = false;
    this.#handleToken(claimsHash, isRevocation);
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
    // Such as the error page of a proxy. A gateway would refuse it, which would end every subscription.
    if (typeof source === "function" && !JWT_PATTERN.test(token.trim()))
      throw new TypeError(`expected a JWT, got ${token.length} characters of other text`);
    return token.trim();
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Returns for how much longer `token` is valid. The local clock may be wrong, so the token's whole lifetime, which is
 * independent of it, is an upper bound. `gatewayTime` is NaN if it is unknown.
 */
function estimateValidityMs(token: string, gatewayTime: number): number {
  const { exp = NaN, iat = NaN } = readClaims(token);
  const boundsMs = [exp * 1000 - Date.now(), exp * 1000 - gatewayTime, (exp - iat) * 1000];
  const estimatesMs = boundsMs.filter((boundMs) => boundMs > 0);
  return estimatesMs.length > 0 ? Math.min(...estimatesMs) : DEFAULT_VALIDITY_MS;
}
