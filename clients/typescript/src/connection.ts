/**
 * Keeps one authenticated WebSocket open: reconnects with jittered backoff, refreshes the token, and detects a dead peer.
 *
 * The server expects no heartbeat, so throttled timers never cost the connection. A late timer only delays a check,
 * since each deadline starts when its request is sent.
 */

import { LiveError, wrapError } from "./error.js";
import type { ClientMessage, ServerMessage } from "./protocol.js";
import type { TokenCache } from "./tokens.js";

const BACKOFF_INITIAL_MS = 1_000;
const BACKOFF_MAX_MS = 15_000;
/** A connection that was answered and lasted this long resets the backoff. */
const STABLE_DURATION_MS = 2_000;
const CHECK_INTERVAL_MS = 1_000;
/** Browsers hide WebSocket pongs. After this much silence, a `refresh` serves as a probe. */
const SILENCE_MAX_MS = 30_000;
/** For the WebSocket handshake, and for the answer to a probe. */
const RESPONSE_TIMEOUT_MS = 20_000;
const TOKEN_RETRY_INTERVAL_MS = 5_000;

/** The part of the standard `WebSocket` that the client uses. The `ws` package has it too. */
interface Socket {
  send(data: string): void;
  close(): void;
  addEventListener(type: "open" | "error", listener: () => void): void;
  addEventListener(type: "close", listener: (event: { code: number }) => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
}

export type WebSocketConstructor = new (url: string) => Socket;

export interface ConnectionHandlers {
  handleOpen(): void;
  /** An exception ends the connection with `protocol_violation`. */
  handleMessage(message: ServerMessage): void;
  /** `isRefusal` is true if the same attempt would fail again, as with a new token that is invalid. */
  handleClose(error: LiveError, isRefusal: boolean): void;
}

/** One WebSocket, from the request for its token to its close. Times are from `Date.now()`. */
interface Attempt {
  socket?: Socket;
  /** Set once the socket is open. */
  token?: string;
  hasCachedToken: boolean;
  firstMessageTime?: number;
  lastMessageTime: number;
  responseDeadline: number;
  nextRefreshTime: number;
}

export class Connection {
  readonly #urls: readonly URL[];
  readonly #tokens: TokenCache;
  readonly #socketClass: WebSocketConstructor;
  readonly #handlers: ConnectionHandlers;
  readonly #checkTimer = setInterval(() => this.#checkAttempt(), CHECK_INTERVAL_MS);
  #reconnectTimer: ReturnType<typeof setTimeout> | undefined;
  #attempt: Attempt | undefined;
  #failureCount = 0;
  #urlIndex = 0;

  constructor(
    urls: readonly URL[],
    tokens: TokenCache,
    socketClass: WebSocketConstructor,
    handlers: ConnectionHandlers,
  ) {
    [this.#tokens, this.#socketClass, this.#handlers] = [tokens, socketClass, handlers];
    // With one order for all clients, those of a failed gateway would all move to the same successor.
    this.#urls = urls
      .map((url) => ({ url, rank: Math.random() }))
      .sort((left, right) => left.rank - right.rank)
      .map(({ url }) => url);
    if (typeof document !== "undefined") {
      window.addEventListener("online", this.#handleWake);
      document.addEventListener("visibilitychange", this.#handleWake);
    }
    this.#startAttempt();
  }

  /** The gateway that is in use, or the next one to try. */
  get url(): URL {
    return this.#urls[this.#urlIndex] as URL;
  }

  get isOpen(): boolean {
    return this.#attempt?.token !== undefined;
  }

  sendMessage(message: ClientMessage): void {
    this.#attempt?.socket?.send(JSON.stringify(message));
  }

  /** Sends the cache's token if it differs from the one in force. */
  async refreshToken(): Promise<void> {
    const token = await this.#tokens.getToken();
    const attempt = this.#attempt;
    if (attempt?.token === undefined || attempt.token === token) return;
    attempt.token = token;
    this.sendMessage({ type: "refresh", token });
  }

  close(): void {
    clearInterval(this.#checkTimer);
    clearTimeout(this.#reconnectTimer);
    if (typeof document !== "undefined") {
      window.removeEventListener("online", this.#handleWake);
      document.removeEventListener("visibilitychange", this.#handleWake);
    }
    this.#dropAttempt();
  }

  #startAttempt(): void {
    clearTimeout(this.#reconnectTimer);
    const hasCachedToken = this.#tokens.getCachedToken() !== undefined;
    const attempt = { hasCachedToken, lastMessageTime: Date.now(), responseDeadline: Infinity, nextRefreshTime: 0 };
    this.#attempt = attempt;
    this.#openSocket(attempt).catch((cause: unknown) => {
      this.#failAttempt(attempt, wrapError(cause, "disconnected", `cannot connect to ${this.url.origin}`));
    });
  }

  async #openSocket(attempt: Attempt): Promise<void> {
    const token = await this.#tokens.getToken();
    if (attempt !== this.#attempt) return;
    const socket = new this.#socketClass(new URL("v1/live", this.url).href.replace(/^http/, "ws"));
    attempt.socket = socket;
    attempt.responseDeadline = Date.now() + RESPONSE_TIMEOUT_MS;
    socket.addEventListener("open", () => {
      if (attempt !== this.#attempt) return;
      Object.assign(attempt, { token, lastMessageTime: Date.now(), responseDeadline: Infinity });
      this.sendMessage({ type: "hello", token, reset_differences: true });
      this.#handlers.handleOpen();
    });
    socket.addEventListener("message", ({ data }) => this.#receiveMessage(attempt, String(data)));
    const handleEnd = (cause: string) => {
      this.#failAttempt(attempt, new LiveError("disconnected", `the connection to ${this.url.origin} ${cause}`));
    };
    socket.addEventListener("error", () => handleEnd("failed"));
    socket.addEventListener("close", ({ code }) => handleEnd(`closed with code ${code}`));
  }

  #receiveMessage(attempt: Attempt, text: string): void {
    if (attempt !== this.#attempt) return;
    try {
      const message = JSON.parse(text) as ServerMessage;
      if (message.type === "error" && message.id === undefined) {
        this.#failAttempt(attempt, new LiveError(message.code, message.message));
        return;
      }
      attempt.lastMessageTime = Date.now();
      attempt.firstMessageTime ??= attempt.lastMessageTime;
      attempt.responseDeadline = Infinity;
      this.#handlers.handleMessage(message);
    } catch (cause) {
      this.#failAttempt(attempt, wrapError(cause, "protocol_violation", "cannot apply a message"));
    }
  }

  #failAttempt(attempt: Attempt, error: LiveError): void {
    if (attempt !== this.#attempt) return;
    this.#dropAttempt();
    if (Date.now() - (attempt.firstMessageTime ?? Infinity) >= STABLE_DURATION_MS) this.#failureCount = 0;
    // A full gateway says nothing about the others, so the delay doubles only after all have been tried.
    const roundCount = Math.floor(this.#failureCount++ / this.#urls.length);
    const delayMaxMs = Math.min(BACKOFF_INITIAL_MS * 2 ** roundCount, BACKOFF_MAX_MS);
    this.#reconnectTimer = setTimeout(() => this.#startAttempt(), Math.random() * delayMaxMs);
    this.#urlIndex = (this.#urlIndex + 1) % this.#urls.length;

    let isRefusal = error.code === "invalid_message" || error.code === "message_too_large";
    if (error.code === "unauthorized") {
      this.#tokens.invalidateToken();
      // A token that was accepted before, or that is not new, has probably just expired.
      isRefusal = attempt.firstMessageTime === undefined && !attempt.hasCachedToken;
    }
    this.#handlers.handleClose(error, isRefusal);
  }

  #dropAttempt(): void {
    const socket = this.#attempt?.socket;
    this.#attempt = undefined;
    socket?.close();
  }

  #checkAttempt(silenceMaxMs = SILENCE_MAX_MS): void {
    const [attempt, now] = [this.#attempt, Date.now()];
    if (attempt && now >= attempt.responseDeadline) {
      const message = `${this.url.origin} did not answer within ${RESPONSE_TIMEOUT_MS} ms`;
      this.#failAttempt(attempt, new LiveError("disconnected", message));
      return;
    }
    if (attempt?.token === undefined) return;
    if (attempt.token !== this.#tokens.getCachedToken() && now >= attempt.nextRefreshTime) {
      // If the token function keeps failing, the token expires, and the next attempt reports the failure.
      this.refreshToken().catch(() => (attempt.nextRefreshTime = Date.now() + TOKEN_RETRY_INTERVAL_MS));
    }
    if (now - attempt.lastMessageTime >= silenceMaxMs && attempt.responseDeadline === Infinity) {
      attempt.responseDeadline = now + RESPONSE_TIMEOUT_MS;
      this.sendMessage({ type: "refresh", token: attempt.token });
    }
  }

  /** The network is back or the tab is shown: skips the remaining backoff, or verifies the open socket. */
  readonly #handleWake = (): void => {
    if (document.visibilityState === "hidden") return;
    if (this.#attempt) this.#checkAttempt(0);
    else this.#startAttempt();
  };
}
