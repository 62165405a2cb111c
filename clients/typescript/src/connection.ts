/**
 * Keeps one authenticated WebSocket open: reconnects with jittered backoff, refreshes the token, and detects a dead peer.
 *
 * When its gateway asks for a move, the socket keeps delivering until another one is open, and stays open until `finishMove`.
 * An overdue heartbeat or a slow handshake starts a handshake with the next gateway. The first to answer is kept.
 */

import { type ClaimsHash, hashClaims } from "./claims.js";
import { CompactDecoder } from "./compact.js";
import { LiveError, wrapError } from "./error.js";
import { GatewayOrder, type Target, formatSocketUrl } from "./gateway-order.js";
import { HandshakeLimiter } from "./handshake-limiter.js";
import { parseJson, stringifyJson } from "./json.js";
import { HIDDEN_HEARTBEAT_INTERVAL_MS, Liveness } from "./liveness.js";
import type { ClientMessage, RouteMessage, ServerMessage } from "./protocol.js";
import type { TokenCache } from "./tokens.js";

const BACKOFF_INITIAL_MS = 1_000;
const BACKOFF_MAX_MS = 15_000;
/** Bounds the sum of the delays between the gateways of the first round, of which few may have room. */
const FIRST_ROUND_DELAY_MAX_MS = 8_000;
/** A connection that was answered and lasted this long resets the backoff. */
const STABLE_DURATION_MS = 2_000;
/** A handshake of this age is joined by one with the next gateway. */
const HEDGE_DELAY_MS = 1_000;
/** More failures suggest overload, which parallel handshakes would increase. */
const HEDGED_FAILURE_COUNT_MAX = 6;
const CHECK_INTERVAL_MS = 500;
const TOKEN_RETRY_INTERVAL_MS = 5_000;

/** The part of the standard `WebSocket` that the client uses. The `ws` package has it too. */
interface Socket {
  binaryType?: string;
  send(data: string): void;
  close(): void;
  addEventListener(type: "open" | "error", listener: () => void): void;
  addEventListener(type: "close", listener: (event: { code: number }) => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
}

export type WebSocketConstructor = new (url: string, protocols?: string[], options?: { maxPayload: number }) => Socket;

export interface ConnectionOptions {
  readonly urls: readonly URL[];
  readonly tokens: TokenCache;
  readonly socketClass: WebSocketConstructor;
  readonly suspension: boolean;
  readonly heartbeatIntervalMs: number;
}

export interface ConnectionHandlers {
  /** `claimsHash` is that of the token in `hello`. */
  handleOpen(claimsHash: ClaimsHash): void;
  /** Precedes `handleOpen` if the new socket replaces a working one. */
  handleMove(): void;
  /** An exception ends the connection with `protocol_violation`. */
  handleMessage(message: ServerMessage): void;
  /** Called with `true` while an open socket's rows may be old, after a wake or during a large message, and then with `false`. */
  handleSilence(isSilent: boolean): void;
  /** `isRefusal` is true if the same attempt would fail again, as with a new token that is invalid. */
  handleClose(error: LiveError, isRefusal: boolean): void;
}

/** One WebSocket, from the request for its token to its close. Times are from `Date.now()`. */
interface Attempt {
  readonly target: Target;
  socket?: Socket;
  /** Set with `socket`. */
  liveness?: Liveness;
  /** Set once the socket is open. */
  token?: string;
  /** The token of each `refresh` that the gateway has not answered. */
  readonly unconfirmedTokens: string[];
  hasCachedToken: boolean;
  /** Whether the gateway may still apply the predecessor of `token`. */
  isRefreshPending?: boolean;
  isSilent?: boolean;
  /** Set from a pause of a hidden tab's script until the tab is shown. */
  wasPaused?: boolean;
  /** How many `refreshed` messages precede the end of the silence after a pause. */
  awaitedRefreshCount: number;
  isMoveRequested?: boolean;
  /** Whether handshakes run because its heartbeat is overdue. */
  isHedged?: boolean;
  firstMessageTime?: number;
  nextRefreshTime: number;
  /** The `interval_ms` of the newest `heartbeat` request. */
  requestedIntervalMs?: number;
}

export class Connection {
  readonly #order: GatewayOrder;
  readonly #tokens: TokenCache;
  readonly #options: ConnectionOptions;
  readonly #handlers: ConnectionHandlers;
  readonly #checkTimer = setInterval(() => this.#checkAttempt(), CHECK_INTERVAL_MS);
  readonly #handshakeLimiter = new HandshakeLimiter();
  #reconnectTimer: ReturnType<typeof setTimeout> | undefined;
  /** The attempt whose socket is open. */
  #attempt: Attempt | undefined;
  /** The attempts whose sockets are not open yet, the oldest first. */
  #handshakes: Attempt[] = [];
  /** The origin of a move, which keeps the views open until they have resumed. */
  #previousSocket: Socket | undefined;
  #moveCount = 0;
  /** JSON does not give the order of an unordered result, on which the indexes of a later compact resume would rely. */
  #hasJsonResults = false;
  #failureCount = 0;
  #lastCheckTime = Date.now();
  #wasCheckLate = false;
  /** Of the last check or message. */
  #lastRunTime = Date.now();

  constructor(options: ConnectionOptions, handlers: ConnectionHandlers) {
    this.#options = options;
    this.#tokens = options.tokens;
    this.#handlers = handlers;
    this.#order = new GatewayOrder(options.urls);
    if (typeof document !== "undefined") {
      window.addEventListener("online", this.#handleWake);
      document.addEventListener("visibilitychange", this.#handleWake);
    }
    this.#startAttempt();
  }

  /** The gateway that is in use, or the next one to try. */
  get url(): URL {
    return ((this.#attempt ?? this.#handshakes.at(-1))?.target ?? this.#order.nextTarget).url;
  }

  get isOpen(): boolean {
    return this.#attempt !== undefined;
  }

  sendMessage(message: ClientMessage): void {
    this.#attempt?.socket?.send(stringifyJson(message));
  }

  /** Sends the newest token if it differs from the one in force. A socket that is not open yet reads it for its `hello`. */
  sendLatestToken(): void {
    const [attempt, token] = [this.#attempt, this.#tokens.latestToken];
    if (attempt?.token === undefined || token === undefined) return;
    if (attempt.token !== token) {
      attempt.token = token;
      attempt.isRefreshPending = true;
      this.#sendRefresh(attempt, token);
    }
    // An equal token has a shorter validity than before.
    this.#updateHeartbeats(attempt);
  }

  /** Runs `handler`, which applies messages. An exception ends the connection with `protocol_violation`. */
  runHandler(handler: () => void): void {
    const attempt = this.#attempt;
    try {
      handler();
    } catch (cause) {
      if (attempt) this.#failAttempt(attempt, wrapError(cause, "protocol_violation", "cannot apply a message"));
    }
  }

  /** Closes the socket that the current one has replaced, if any. */
  finishMove(): void {
    this.#previousSocket?.close();
    this.#previousSocket = undefined;
  }

  close(): void {
    clearInterval(this.#checkTimer);
    if (typeof document !== "undefined") {
      window.removeEventListener("online", this.#handleWake);
      document.removeEventListener("visibilitychange", this.#handleWake);
    }
    this.#dropAttempt();
    this.#dropHandshakes();
  }

  #startAttempt(): void {
    clearTimeout(this.#reconnectTimer);
    // Browsers run one handshake per address at a time. The failure of the running one schedules the next.
    if (this.#handshakes.some(({ target }) => target.url === this.#order.nextTarget.url)) return;
    const hasCachedToken = this.#tokens.getCachedToken() !== undefined;
    const attempt = {
      target: this.#order.takeTarget(),
      hasCachedToken,
      nextRefreshTime: 0,
      unconfirmedTokens: [],
      awaitedRefreshCount: 0,
    };
    this.#handshakes.push(attempt);
    this.#openSocket(attempt).catch((cause: unknown) => {
      this.#failAttempt(attempt, wrapError(cause, "disconnected", `cannot connect to ${attempt.target.url.origin}`));
    });
  }

  async #openSocket(attempt: Attempt): Promise<void> {
    const { url } = attempt.target;
    if (HandshakeLimiter.isNeeded(this.#options.socketClass))
      await this.#handshakeLimiter.admitHandshake(url, this.#getRoundCount());
    const initialToken = await this.#tokens.getUsableToken();
    if (!this.#handshakes.includes(attempt)) return;
    // The token function has failed, and the token is the previous one.
    if (this.#tokens.getCachedToken() === undefined) attempt.hasCachedToken = true;
    const { socketClass } = this.#options;
    // One message has all results of a version, which can exceed the 100 MiB that the `ws` package accepts by default.
    const socketOptions = socketClass === globalThis.WebSocket ? undefined : { maxPayload: 0 };
    const socket = new socketClass(formatSocketUrl(attempt.target), [], socketOptions);
    socket.binaryType = "arraybuffer";
    attempt.socket = socket;
    const liveness = new Liveness(this.#getHeartbeatIntervalMs(), this.#getRoundCount());
    attempt.liveness = liveness;
    if (this.#failureCount < HEDGED_FAILURE_COUNT_MAX) this.#scheduleAttempt(HEDGE_DELAY_MS);
    socket.addEventListener("open", () => {
      if (this.#handshakes.includes(attempt) && this.#attempt?.isHedged) this.#expireAttempt(this.#attempt);
      if (this.#handshakes.includes(attempt)) this.#promoteHandshake(attempt);
      if (attempt !== this.#attempt) return;
      const token = this.#tokens.latestToken ?? initialToken;
      attempt.token = token;
      liveness.handleResponse();
      this.sendMessage({
        type: "hello",
        token,
        reset_differences: true,
        suspension: this.#options.suspension,
        outcome_unknown: true,
        compact: !this.#hasJsonResults,
        move_count: this.#moveCount,
      });
      this.#updateHeartbeats(attempt);
      this.#handlers.handleOpen(hashClaims(token));
    });
    const decoder = new CompactDecoder();
    socket.addEventListener("message", ({ data }) => {
      this.#receiveMessage(attempt, typeof data === "string" ? data : new Uint8Array(data as ArrayBuffer), decoder);
    });
    const handleEnd = (cause: string) => {
      this.#failAttempt(attempt, new LiveError("disconnected", `the connection to ${url.origin} ${cause}`));
    };
    socket.addEventListener("error", () => handleEnd("failed"));
    socket.addEventListener("close", ({ code }) => handleEnd(`closed with code ${code}`));
  }

  #receiveMessage(attempt: Attempt, payload: string | Uint8Array, decoder: CompactDecoder): void {
    this.#detectPause();
    if (attempt !== this.#attempt) return;
    this.runHandler(() => {
      const isJson = typeof payload === "string";
      const message = isJson ? (parseJson(payload) as ServerMessage) : decoder.decodeMessage(payload);
      this.#hasJsonResults ||= isJson && message.type === "subscribed";
      if (message.type === "error" && message.id === undefined) {
        this.#failAttempt(attempt, new LiveError(message.code, message.message));
        return;
      }
      attempt.firstMessageTime ??= Date.now();
      if (attempt.isHedged && !attempt.isMoveRequested) {
        this.#dropHandshakes();
        this.#order.restoreRoute();
      }
      attempt.isHedged = false;
      attempt.liveness?.handleResponse(payload, message.type === "heartbeat" ? message.next_bytes : undefined);
      if (message.type === "refreshed") {
        const token = attempt.unconfirmedTokens.shift();
        message.claimsHash = token && hashClaims(token);
        attempt.isRefreshPending = false;
        attempt.awaitedRefreshCount = Math.max(attempt.awaitedRefreshCount - 1, 0);
      }
      if (message.type === "route") this.#handleRoute(attempt, message);
      else if (message.type !== "heartbeat") this.#handlers.handleMessage(message);
      if (attempt.awaitedRefreshCount === 0) this.#reportSilence(attempt, false);
      this.#refreshDueToken(attempt);
    });
  }

  #handleRoute(attempt: Attempt, { gateways, move }: RouteMessage): void {
    this.#order.setRoute(gateways);
    if (!move || attempt.isMoveRequested) return;
    attempt.isMoveRequested = true;
    this.#moveCount++;
    this.#startAttempt();
  }

  #promoteHandshake(attempt: Attempt): void {
    this.#handshakes = this.#handshakes.filter((it) => it !== attempt);
    this.#dropHandshakes();
    this.finishMove();
    this.#previousSocket = this.#attempt?.socket;
    this.#attempt = attempt;
    if (this.#previousSocket) this.#handlers.handleMove();
  }

  #scheduleAttempt(delayMs: number): void {
    clearTimeout(this.#reconnectTimer);
    this.#reconnectTimer = setTimeout(() => this.#startAttempt(), delayMs);
  }

  #expireAttempt(attempt: Attempt, timeoutMs?: number): void {
    const cause = timeoutMs === undefined ? "missed a heartbeat" : `did not answer within ${timeoutMs} ms`;
    this.#failAttempt(attempt, new LiveError("disconnected", `${attempt.target.url.origin} ${cause}`), true);
  }

  #failAttempt(attempt: Attempt, error: LiveError, isTimeout = false): void {
    const index = this.#handshakes.indexOf(attempt);
    if (attempt === this.#attempt) {
      this.#resetStableBackoff(attempt);
      this.#dropAttempt();
      // `error` may concern the token, which the handshakes have already read.
      if (!isTimeout) this.#dropHandshakes();
    } else if (index >= 0) {
      this.#handshakes.splice(index, 1);
      attempt.socket?.close();
    } else return;
    // A newer handshake schedules the next one itself.
    if (this.#handshakes.length <= Math.max(index, 0))
      this.#scheduleAttempt(Math.random() * this.#getDelayMaxMs(isTimeout));
    if (this.#attempt) return;
    this.#failureCount++;

    const wasAccepted = attempt.firstMessageTime !== undefined;
    // A gateway that has answered has also stated its limits, and the next attempt keeps to them.
    let isRefusal = error.code === "invalid_message" || (error.code === "message_too_large" && !wasAccepted);
    if (error.code === "unauthorized") {
      const hasExpired = wasAccepted && !attempt.isRefreshPending && error.message.includes("expired");
      if (attempt.token && hasExpired) this.#tokens.handleExpiry(attempt.token);
      this.#tokens.invalidateToken();
      // A token that was accepted before, or that is not new, has probably just expired.
      isRefusal = !wasAccepted && !attempt.hasCachedToken;
    }
    this.#handlers.handleClose(error, isRefusal);
  }

  #resetStableBackoff(attempt: Attempt): void {
    if (Date.now() - (attempt.firstMessageTime ?? Infinity) >= STABLE_DURATION_MS) this.#failureCount = 0;
  }

  #getDelayMaxMs(isTimeout: boolean): number {
    const roundCount = this.#getRoundCount();
    if (this.#attempt) return BACKOFF_INITIAL_MS;
    // The timeouts of different tabs are already spread in time.
    if (isTimeout && roundCount === 0) return 0;
    if (this.#failureCount > 0 && roundCount === 0)
      return Math.min(BACKOFF_INITIAL_MS, FIRST_ROUND_DELAY_MAX_MS / this.#options.urls.length);
    return Math.min(BACKOFF_INITIAL_MS * 2 ** roundCount, BACKOFF_MAX_MS);
  }

  /** A full gateway says nothing about the others, so delays and timeouts double only after all have been tried. */
  #getRoundCount(): number {
    return Math.floor(this.#failureCount / this.#options.urls.length);
  }

  #getHeartbeatIntervalMs(): number {
    const isHidden = typeof document !== "undefined" && document.visibilityState === "hidden";
    return isHidden ? 0 : this.#options.heartbeatIntervalMs;
  }

  /** Browsers throttle the timers of a hidden tab, but not its messages. So heartbeats wake it for a short token. */
  #updateHeartbeats(attempt: Attempt): void {
    if (attempt.token === undefined || !attempt.liveness) return;
    attempt.liveness.setHeartbeatInterval(this.#getHeartbeatIntervalMs());
    const hiddenIntervalMs = this.#tokens.getWakeIntervalMs() || HIDDEN_HEARTBEAT_INTERVAL_MS;
    const intervalMs = this.#getHeartbeatIntervalMs() || hiddenIntervalMs;
    if (intervalMs === attempt.requestedIntervalMs) return;
    attempt.requestedIntervalMs = intervalMs;
    this.sendMessage({ type: "heartbeat", interval_ms: intervalMs });
  }

  #refreshDueToken(attempt: Attempt): void {
    if (attempt !== this.#attempt || attempt.token === this.#tokens.getCachedToken()) return;
    if (Date.now() < attempt.nextRefreshTime) return;
    // If the token function keeps failing, the token expires, and the next attempt reports the failure.
    this.#tokens.getToken().catch(() => (attempt.nextRefreshTime = Date.now() + TOKEN_RETRY_INTERVAL_MS));
  }

  /** A message that was queued while a hidden tab's script did not run has an unknown age. So only a new probe ends that silence. */
  #detectPause(isWaking = false): void {
    const [attempt, now] = [this.#attempt, Date.now()];
    const isPause = now - this.#lastRunTime > this.#options.heartbeatIntervalMs + CHECK_INTERVAL_MS;
    this.#lastRunTime = now;
    if (attempt?.token === undefined) return;
    const isHidden = this.#getHeartbeatIntervalMs() === 0;
    attempt.wasPaused ||= isPause && (isHidden || isWaking);
    if (!attempt.wasPaused || isHidden) return;
    attempt.wasPaused = false;
    attempt.liveness?.startProbe(true);
    this.#sendRefresh(attempt, attempt.token);
    attempt.awaitedRefreshCount = attempt.unconfirmedTokens.length;
    this.#reportSilence(attempt, true);
  }

  #sendRefresh(attempt: Attempt, token: string): void {
    attempt.unconfirmedTokens.push(token);
    this.sendMessage({ type: "refresh", token });
  }

  #reportSilence(attempt: Attempt, isSilent: boolean): void {
    if (attempt !== this.#attempt || isSilent === (attempt.isSilent ?? false)) return;
    attempt.isSilent = isSilent;
    this.#handlers.handleSilence(isSilent);
  }

  #dropAttempt(): void {
    const socket = this.#attempt?.socket;
    this.#attempt = undefined;
    socket?.close();
    this.finishMove();
  }

  #dropHandshakes(): void {
    clearTimeout(this.#reconnectTimer);
    for (const { socket } of this.#handshakes.splice(0)) socket?.close();
  }

  #checkAttempt(isProbeForced = false): void {
    this.#detectPause(isProbeForced);
    const now = Date.now();
    // After the thread was blocked, a response may be queued behind this timer. So one late check gives up nothing.
    const isLate = now - this.#lastCheckTime > 2 * CHECK_INTERVAL_MS;
    const canGiveUp = !isLate || this.#wasCheckLate;
    this.#lastCheckTime = now;
    this.#wasCheckLate = isLate;
    for (const attempt of canGiveUp ? [...this.#handshakes, this.#attempt] : []) {
      const timeoutMs = attempt?.liveness?.findExpiredTimeoutMs();
      if (attempt && timeoutMs !== undefined) this.#expireAttempt(attempt, timeoutMs);
    }
    const attempt = this.#attempt;
    if (attempt?.token === undefined || !attempt.liveness) return;
    this.#refreshDueToken(attempt);
    // Browsers hide WebSocket pongs, so a `refresh` serves as the probe.
    if (attempt.liveness.startProbe(isProbeForced)) this.#sendRefresh(attempt, attempt.token);
    if (!canGiveUp) return;
    if (attempt.liveness.isHedgeDue() && !attempt.isHedged) {
      attempt.isHedged = true;
      this.#resetStableBackoff(attempt);
      if (!attempt.isMoveRequested) this.#startAttempt();
    }
    if (attempt.liveness.isAnswerOverdue()) this.#reportSilence(attempt, true);
  }

  /** Adapts the heartbeats. If the network is back or the tab is shown, skips the backoff or probes the open socket. */
  readonly #handleWake = (): void => {
    if (this.#attempt) this.#updateHeartbeats(this.#attempt);
    if (document.visibilityState === "hidden") return;
    if (this.#attempt || this.#handshakes.length > 0) this.#checkAttempt(true);
    else this.#startAttempt();
    if (this.#attempt?.liveness?.isHeartbeatOverdue()) this.#reportSilence(this.#attempt, true);
  };
}
