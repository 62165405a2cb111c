import { AnswerOrder } from "./answer-order.js";
import { type ClaimsHash, hashClaims } from "./claims.js";
import { Connection, type WebSocketConstructor } from "./connection.js";
import { LiveError, wrapError } from "./error.js";
import { RawJson, parseJson, stringifyJson } from "./json.js";
import { Listeners, callListener } from "./listeners.js";
import { type MutateOptions, PendingMutations } from "./mutations.js";
import { type PreloadedResult, filterPreloadedResult } from "./preloaded-result.js";
import { type Column, type LogVersion, MUTATION_QUERY, type ServerMessage, serializeParams } from "./protocol.js";
import { RequestQueue } from "./request-queue.js";
import { ResumeBuffer } from "./resume-buffer.js";
import { buildRowFactory } from "./rows.js";
import { ResultStore } from "./store.js";
import { StoredResults } from "./stored-results.js";
import { TokenCache, type TokenSource } from "./tokens.js";
import type {
  ConnectionState,
  Json,
  Query,
  QueryResult,
  ResetEvent,
  Staleness,
  Unsubscribe,
  UntypedRow,
  Version,
} from "./types.js";
import { VersionWaiters } from "./waiters.js";

const CLOSED_RESULT: QueryResult = { status: "error", error: createClosedError(), retry: () => undefined };
const SILENT_GATEWAY: Staleness = { cause: "disconnected", message: "the gateway's answer is overdue" };
const RESUME_PENDING: Staleness = {
  cause: "disconnected",
  message: "the results have not resumed since the reconnect",
};
const DELAYED_ANSWER: Staleness = { cause: "query", message: "the answer has waited for an overlapping request" };
const STALENESS_THRESHOLD_MS = 2_000;
/** The longest delay of a one-shot answer for a first result. A connection that needs longer is stale. */
const ANSWER_DELAY_MAX_MS = 2_000;
/** Rows that have not resumed this long after a move become stale, before they are 2 s old. */
const MOVE_RESUME_TIMEOUT_MS = 1_500;

export interface ClientOptions {
  /** A gateway, such as `https://live.example.com`. Several are tried in turn, starting at a random one. */
  readonly url: string | readonly string[];
  /** A function is called again before its token expires, and after a token is refused. */
  readonly token: TokenSource;
  /** Needed where there is no global `WebSocket`: on Node.js 20, pass that of the `ws` package. */
  readonly WebSocket?: WebSocketConstructor;
  /**
   * Whether a query that waits for long becomes `stale` alone, while the others advance. With `false`, all results
   * always show one commit, and wait together. The default is `true`.
   */
  readonly suspension?: boolean;
  /** The longest silence of a working gateway while the tab is visible: 1,000 to 30,000. The default is 5,000. */
  readonly heartbeatIntervalMs?: number;
  /** The rows of ended subscriptions that are kept, to be shown at once and resumed. The default is 10,000. */
  readonly cachedRowCountMax?: number;
}

export interface FetchOptions {
  /** The version of a commit that the result must include. */
  readonly minimumVersion?: Version;
  readonly signal?: AbortSignal;
}

interface QueryAnswer {
  version: Version;
  log_tag: number;
  columns: Column[];
  rows: Json[][];
  /** A gateway of an earlier release omits it. */
  handle?: string;
  /** How far `version` was behind the database when the gateway answered. A gateway of an earlier release omits it. */
  age_ms?: number;
  stale?: Staleness;
}

interface ReceivedAnswer extends QueryAnswer {
  claimsHash: ClaimsHash;
  /** From `Date.now()`. */
  arrivedAtMs: number;
}

type QueryResponse = QueryAnswer | { error: { code: string; message: string } };

/** One connection, and any number of live queries that are all at the same version. It connects on first use. */
export class LiveClient {
  readonly #urls: readonly URL[];
  readonly #tokens: TokenCache;
  readonly #socketClass: WebSocketConstructor | undefined;
  readonly #suspension: boolean;
  readonly #heartbeatIntervalMs: number;
  readonly #store: ResultStore;
  readonly #answerOrder: AnswerOrder;
  readonly #waiters = new VersionWaiters();
  readonly #mutations: PendingMutations;
  readonly #listeners = new Listeners<undefined>();
  readonly #requestQueue = new RequestQueue(() => this.#scheduleRequests());
  #resumeBuffer = new ResumeBuffer();
  #connection: Connection | undefined;
  #state: ConnectionState = { status: "idle" };
  /** From `stale` until `current` or the end of the connection. */
  #reportedStaleness: Staleness | undefined;
  /** Set while a `subscribed` or an `update` is being applied. */
  #hasNewVersion = false;
  #isGatewaySilent = false;
  /** Set from a move until its rows have resumed or are stale. */
  #moveTimer: ReturnType<typeof setTimeout> | undefined;
  #areRequestsScheduled = false;
  /** The claims of the last revocation. It is a new object after each one. */
  #revocation: { readonly claimsHash: ClaimsHash } | undefined;

  constructor({
    url,
    token,
    WebSocket,
    suspension = true,
    heartbeatIntervalMs = 5_000,
    cachedRowCountMax = 10_000,
  }: ClientOptions) {
    this.#urls = [url].flat().map(parseGatewayUrl);
    if (this.#urls.length === 0) throw new TypeError("url is an empty list");
    if (!Number.isInteger(heartbeatIntervalMs) || heartbeatIntervalMs < 1_000 || heartbeatIntervalMs > 30_000)
      throw new RangeError(`heartbeatIntervalMs must be an integer from 1000 to 30000, got ${heartbeatIntervalMs}`);
    if (!(cachedRowCountMax >= 0))
      throw new RangeError(`cachedRowCountMax must be at least 0, got ${cachedRowCountMax}`);
    this.#tokens = new TokenCache(token, (claimsHash, isRevocation) => this.#handleToken(claimsHash, isRevocation));
    this.#store = new ResultStore(() => this.#scheduleRequests(), new StoredResults(this.#tokens, cachedRowCountMax));
    this.#answerOrder = new AnswerOrder(this.#store.seenVersion);
    this.#mutations = new PendingMutations(this.#store, {
      finishChange: () => this.#finishChange(),
      canConfirmCommits: () => this.#canConfirmCommits(),
      startRoundTrip: () => this.#sendDescribe(),
    });
    this.#suspension = suspension;
    this.#heartbeatIntervalMs = heartbeatIntervalMs;
    this.#socketClass = WebSocket;
  }

  /**
   * Calls `listener` with the current result, and again after each change. Equal queries share one subscription.
   * When a listener runs, `getResult` already returns every other `live` query at the same version.
   */
  subscribe<Params extends object, Row = UntypedRow>(
    query: Query<Params, Row>,
    params: NoInfer<Params>,
    listener: (result: QueryResult<Row>) => void,
    { preloaded }: { readonly preloaded?: PreloadedResult<NoInfer<Row>> } = {},
  ): Unsubscribe {
    const paramsJson = serializeParams(params);
    const untypedListener = listener as (result: QueryResult) => void;
    if (this.#state.status === "closed") {
      callListener(untypedListener, CLOSED_RESULT);
      return () => undefined;
    }
    this.#connect();
    const initialResult = filterPreloadedResult(preloaded as PreloadedResult | undefined, query, paramsJson);
    const unsubscribe = this.#store.addListener(query, paramsJson, untypedListener, initialResult);
    callListener(untypedListener, this.#store.getResult(query, paramsJson));
    return unsubscribe;
  }

  /** Returns the current result. It does not subscribe, so a query without a subscription is `loading`, or `stale` from the cache. */
  getResult<Params extends object, Row = UntypedRow>(
    query: Query<Params, Row>,
    params: NoInfer<Params>,
    { preloaded }: { readonly preloaded?: PreloadedResult<NoInfer<Row>> } = {},
  ): QueryResult<Row> {
    const paramsJson = serializeParams(params);
    const initialResult = filterPreloadedResult(preloaded as PreloadedResult | undefined, query, paramsJson);
    const result = this.#store.getResult(query, paramsJson, initialResult);
    return (this.#state.status === "closed" && !result.error ? CLOSED_RESULT : result) as QueryResult<Row>;
  }

  /** @internal Returns the version of the rows that a subscribed query shows. */
  getResultVersion(query: string, params: object): Version | undefined {
    return this.#store.getResultVersion(query, serializeParams(params));
  }

  /** Runs a query once, over HTTP. A failed request is not retried. Overlapping calls resolve in version order. */
  async fetchRows<Params extends object, Row = UntypedRow>(
    query: Query<Params, Row>,
    params: NoInfer<Params>,
    options: FetchOptions = {},
  ): Promise<{ version: Version; rows: Row[]; staleness?: Staleness }> {
    const answer = await this.#fetchAnswer(query, serializeParams(params), options);
    const rows = answer.rows.map(buildRowFactory(answer.columns)) as Row[];
    return { version: answer.version, rows, ...(answer.stale && { staleness: answer.stale }) };
  }

  /** As `fetchRows`, for server rendering. A subscription that is given the result shows it at once, and resumes from it. */
  async preloadQuery<Params extends object, Row = UntypedRow>(
    query: Query<Params, Row>,
    params: NoInfer<Params>,
    options: FetchOptions = {},
  ): Promise<PreloadedResult<Row>> {
    const paramsJson = serializeParams(params);
    const { version, handle = "", claimsHash, columns, rows } = await this.#fetchAnswer(query, paramsJson, options);
    // The compact protocol names rows by index, so any keys do.
    const keys = rows.map((_, index) => `preloaded:${index}`);
    return {
      query,
      paramsJson,
      version,
      handle,
      claimsHash,
      columns,
      keys,
      rows: rows.map(buildRowFactory(columns)) as Row[],
    };
  }

  /**
   * Resolves once all results, suspended ones too, include the commit of `version`, and keeps waiting across reconnects.
   * Rejects with the code `rewound` if a rewind discarded that commit, and with `outcome_unknown` if nothing proves
   * whether the database still has it.
   */
  async waitForVersion(version: Version, { signal }: { signal?: AbortSignal } = {}): Promise<void> {
    if (!isVersion(version))
      throw new TypeError(`version must be [timeline, position], got ${JSON.stringify(version)}`);
    this.#connect();
    this.#scheduleRequests();
    await this.#waiters.addWaiter(version, signal);
    this.#store.storedResults.recordWrite(version);
  }

  /**
   * Shows the edits of `optimistic` at once, and calls `send`. Each result drops them in the change that first includes the commit.
   * Resolves to the value of `send` once all results include it. The edits are undone if it rejects: with the error of `send`, or
   * with the code `outcome_unknown` if no commit with that id arrives.
   */
  async mutate<Value>(options: MutateOptions<Value>): Promise<Value> {
    this.#connect();
    return this.#mutations.runMutation(options, this.#tokens.claimsHash);
  }

  /**
   * Gets a new token now, for example after the user's claims changed. Queries are bound again with its claims. Once it has
   * resolved, nothing has the rows of other claims.
   */
  async refreshToken(): Promise<void> {
    this.#store.storedResults.clearCache();
    this.#mutations.handleRefreshRequest();
    this.#tokens.requestRefresh();
    await this.#tokens.getToken();
    while (this.#store.hasRevokedRows) await this.#waitUntil(() => !this.#store.hasRevokedRows, MOVE_RESUME_TIMEOUT_MS);
  }

  /** Returns the version of all results that have rows, except suspended ones. */
  getVersion(): Version | undefined {
    return this.#store.version;
  }

  getConnectionState(): ConnectionState {
    return this.#state;
  }

  /** Calls `listener` after the version or the connection state may have changed, once per message. */
  addChangeListener(listener: () => void): Unsubscribe {
    return this.#listeners.add(listener);
  }

  /** Calls `listener` for each result that the server replaces, after the new rows are in place. */
  addResetListener(listener: (event: ResetEvent) => void): Unsubscribe {
    return this.#store.resetListeners.add((event) => event.query !== MUTATION_QUERY && listener(event));
  }

  /** Disconnects for good. Results and pending waits end with the code `closed`. */
  close(): void {
    if (this.#state.status === "closed") return;
    this.#connection?.close();
    this.#connection = undefined;
    this.#mutations.close(createClosedError());
    this.#handleDisconnect({ status: "closed" }, createClosedError(), true);
  }

  async #fetchAnswer(
    query: string,
    paramsJson: string,
    { minimumVersion, signal }: FetchOptions,
  ): Promise<ReceivedAnswer> {
    const request = { query, params: new RawJson(paramsJson), minimum_version: minimumVersion };
    const fetchAnswer = () => this.#answerOrder.fetchOrderedAnswer(() => this.#requestAnswer(request, signal));
    for (;;) {
      const previousRevocation = this.#revocation;
      const answer = await runAbortable(fetchAnswer, signal);
      if (this.#revocation !== previousRevocation && this.#revocation?.claimsHash !== answer.claimsHash) continue;
      const ageMs = (answer.age_ms ?? 0) + Date.now() - answer.arrivedAtMs;
      return ageMs < STALENESS_THRESHOLD_MS ? answer : { stale: DELAYED_ANSWER, ...answer };
    }
  }

  async #requestAnswer(request: object, signal: AbortSignal | undefined): Promise<ReceivedAnswer> {
    if (this.#state.status === "closed") throw createClosedError();
    const body = stringifyJson({ ...request, previous: this.#store.seenVersion.highest });
    const token = await runAbortable(() => this.#tokens.getUsableToken(), signal);
    const headers = { authorization: `Bearer ${token}` };
    const url = new URL("v1/query", this.#connection?.url ?? this.#urls[Math.floor(Math.random() * this.#urls.length)]);
    const answer = await fetch(url, { method: "POST", headers, body, signal })
      .then(readQueryResponse)
      .catch((cause: unknown) => {
        signal?.throwIfAborted();
        throw wrapError(cause, "disconnected", `POST ${url.href} failed`);
      });
    if ("error" in answer) {
      if (answer.error.code === "unauthorized") this.#tokens.invalidateToken();
      throw new LiveError(answer.error.code, answer.error.message);
    }
    const arrivedAtMs = Date.now();
    // Each answer raises the version that a first result waits for, so without this wait polling could postpone it forever.
    if (this.#store.hasPostponedResult)
      await runAbortable(() => this.#waitUntil(() => !this.#store.hasPostponedResult, ANSWER_DELAY_MAX_MS), signal);
    return { ...answer, claimsHash: hashClaims(token), arrivedAtMs };
  }

  /** Resolves after the first change after which `predicate` holds, or after `timeoutMs`. */
  #waitUntil(predicate: () => boolean, timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      const finishWait = () => {
        clearTimeout(timer);
        removeListener();
        resolve();
      };
      const timer = setTimeout(finishWait, timeoutMs);
      const removeListener = this.#listeners.add(() => {
        if (predicate()) finishWait();
      });
    });
  }

  #connect(): void {
    if (this.#state.status === "closed") throw createClosedError();
    if (this.#connection) return;
    const socketClass = this.#socketClass ?? (globalThis as { WebSocket?: WebSocketConstructor }).WebSocket;
    if (!socketClass)
      throw new TypeError('there is no global WebSocket; pass the WebSocket option from the "ws" package');
    const options = {
      urls: this.#urls,
      tokens: this.#tokens,
      socketClass,
      suspension: this.#suspension,
      heartbeatIntervalMs: this.#heartbeatIntervalMs,
    };
    this.#connection = new Connection(options, {
      handleOpen: (claimsHash) => {
        this.#state = { status: "connected" };
        this.#store.handleConnect(claimsHash);
        this.#requestQueue.handleConnect();
        this.#sendDescribe(this.#store.seenVersion.highest);
        this.#finishChange();
      },
      handleMove: () => this.#handleMove(),
      handleMessage: (message) => this.#handleMessage(message),
      handleSilence: (isSilent) => {
        this.#isGatewaySilent = isSilent;
        this.#finishChange();
      },
      handleClose: (error, isRefusal) => this.#handleDisconnect({ status: "reconnecting", error }, error, isRefusal),
    });
    this.#state = { status: "connecting" };
    this.#listeners.notify(undefined);
  }

  #sendDescribe(previous?: LogVersion): void {
    if (!this.#connection?.isOpen) return;
    this.#connection.sendMessage({ type: "describe", previous });
    this.#mutations.handleRoundTripStart();
  }

  #handleToken(claimsHash: ClaimsHash, isRevocation: boolean): void {
    this.#connection?.sendLatestToken();
    this.#store.sentClaimsHashes.add(claimsHash);
    this.#mutations.handleClaims(claimsHash, isRevocation);
    if (!isRevocation || this.#state.status === "closed") return;
    this.#revocation = { claimsHash };
    if (this.#store.revokeRows(claimsHash, this.#connection?.isOpen === true)) this.#startMoveTimer();
    this.#finishChange();
  }

  #handleMessage(message: ServerMessage): void {
    this.#resumeBuffer.addMessage(message);
    this.#applyBufferedMessages();
  }

  #applyBufferedMessages(): void {
    const messages = this.#resumeBuffer.takeMessages(this.#store.listResumingIds());
    for (const message of messages) this.#applyMessage(message);
    if (messages.length === 0) return;
    this.#hasNewVersion = messages.some(({ type }) => type === "subscribed" || type === "update");
    this.#finishChange();
  }

  /** A rewind that a stale connection has not reached yet may have discarded the version that it received earlier. */
  #canConfirmCommits(): boolean {
    if (this.#hasNewVersion) return true;
    const isStale = this.#reportedStaleness !== undefined || this.#isGatewaySilent || this.#store.hasUnresumedRows;
    return this.#state.status === "connected" && !isStale;
  }

  #applyMessage(message: ServerMessage): void {
    if (message.type === "subscribed" || message.type === "update") {
      this.#store.applyResults(message);
      this.#waiters.handleVersion(message.version);
    } else if (message.type === "description") {
      this.#store.seenVersion.connectionLogTag = message.log_tag;
      this.#requestQueue.confirmLimits(message);
      this.#mutations.handleRoundTrip();
    } else if (message.type === "refreshed") {
      this.#store.connectionClaimsHash = message.claimsHash;
    } else if (message.type === "stale") {
      this.#reportedStaleness = { cause: message.cause, message: message.message };
    } else if (message.type === "current") {
      this.#reportedStaleness = undefined;
    } else if (message.type === "suspended") {
      this.#store.suspendSubscription(message.id, { cause: message.cause, message: message.message });
    } else if (message.type === "gaps") {
      this.#waiters.handleGaps(message.gaps, message.outcome_unknown ? "outcome_unknown" : "rewound");
    } else if (message.type === "deployed") {
      this.#store.handleDeploy();
    } else if (message.type === "rewound" || message.type === "outcome_unknown") {
      this.#store.handleRewound(message.version);
      this.#waiters.handleRefusal(message.version, message.type);
    } else if (message.type === "error" && message.id !== undefined) {
      this.#store.applyError(message.id, new LiveError(message.code, message.message));
    }
  }

  #resetConnectionState(): void {
    this.#reportedStaleness = undefined;
    this.#isGatewaySilent = false;
    this.#requestQueue.handleDisconnect();
    this.#mutations.handleDisconnect();
    this.#resumeBuffer = new ResumeBuffer();
  }

  #handleMove(): void {
    this.#resetConnectionState();
    this.#store.handleMove();
    this.#waiters.forgetRequests();
    this.#startMoveTimer();
  }

  #startMoveTimer(): void {
    this.#moveTimer ??= setTimeout(() => {
      this.#store.expireMove();
      this.#finishChange();
    }, MOVE_RESUME_TIMEOUT_MS);
  }

  #checkMove(): void {
    if (this.#moveTimer === undefined || this.#store.hasMovingRows) return;
    clearTimeout(this.#moveTimer);
    this.#moveTimer = undefined;
    this.#connection?.finishMove();
  }

  #handleDisconnect(state: ConnectionState, error: LiveError, isRefusal: boolean): void {
    this.#state = state;
    this.#resetConnectionState();
    this.#store.handleDisconnect(error, isRefusal);
    if (isRefusal) this.#store.storedResults.clearCache();
    if (isRefusal) this.#waiters.rejectWaiters(error);
    else this.#waiters.forgetRequests();
    this.#finishChange();
  }

  /** A new connection starts as current for its gateway, but the client's rows are old until their resume is answered. */
  #updateStaleness(): void {
    if (this.#state.status !== "connected") return;
    const gatewayStaleness = this.#reportedStaleness ?? (this.#isGatewaySilent ? SILENT_GATEWAY : undefined);
    this.#store.setConnectionStaleness(gatewayStaleness);
    const staleness = gatewayStaleness ?? (this.#store.hasUnresumedRows ? RESUME_PENDING : undefined);
    if (staleness !== this.#state.staleness) this.#state = { status: "connected", ...(staleness && { staleness }) };
  }

  #finishChange(): void {
    this.#mutations.advanceMutations();
    this.#sendRequests();
    this.#hasNewVersion = false;
    this.#checkMove();
    this.#updateStaleness();
    this.#store.notifyListeners();
    this.#listeners.notify(undefined);
  }

  /** Queries that are subscribed in one task share a message, so their first results arrive together. */
  #scheduleRequests(): void {
    if (this.#areRequestsScheduled) return;
    this.#areRequestsScheduled = true;
    queueMicrotask(() => {
      this.#areRequestsScheduled = false;
      // The subscription that a resume was waiting for may have been removed.
      this.#connection?.runHandler(() => this.#applyBufferedMessages());
      this.#mutations.advanceMutations();
      this.#sendRequests();
      this.#store.notifyListeners();
      if (this.#state.staleness === RESUME_PENDING && !this.#store.hasUnresumedRows) this.#finishChange();
    });
  }

  #sendRequests(): void {
    if (!this.#connection?.isOpen) return;
    const queue = this.#requestQueue;
    const requests = queue.takeDueRequests();
    // Requests that the rate delays stay in the store and the waiters, which drop those that become unnecessary.
    const canRequest = queue.isEmpty;
    if (canRequest) queue.addRequests(this.#store.takeRequests(queue.limits, queue.areLimitsConfirmed));
    if (!this.#store.isResuming)
      queue.addRequests(
        this.#waiters.advanceWaiters(this.#store.listHeldVersions(), this.#canConfirmCommits(), canRequest),
      );
    for (const request of [...requests, ...queue.takeDueRequests()]) this.#connection.sendMessage(request);
  }
}

/** Returns an HTTP URL whose path ends with a slash, so that a path prefix is kept. */
function parseGatewayUrl(text: string): URL {
  if (!/^(http|ws)s?:\/\//.test(text))
    throw new TypeError(`url must start with http://, https://, ws:// or wss://, got "${text}"`);
  const url = new URL(text.replace(/^ws/, "http"));
  url.pathname = url.pathname.replace(/\/?(v1\/live)?$/, "/");
  return url;
}

/** Rejects if the body is neither a result nor an error of a gateway, such as a proxy's own error. */
async function readQueryResponse(response: Response): Promise<QueryResponse> {
  const body = parseJson(await response.text()) as { rows?: unknown; error?: { code?: unknown } | null } | null;
  if (response.ok ? Array.isArray(body?.rows) : typeof body?.error?.code === "string") return body as QueryResponse;
  throw new Error(`the response with status ${response.status} is not from a gateway`);
}

/** Rejects once `signal` aborts. The task continues, since other callers may share it. */
function runAbortable<Value>(startTask: () => Promise<Value>, signal: AbortSignal | undefined): Promise<Value> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const handleAbort = () => reject(signal?.reason as Error);
    signal?.addEventListener("abort", handleAbort);
    startTask()
      .finally(() => signal?.removeEventListener("abort", handleAbort))
      .then(resolve, reject);
  });
}

function isVersion(value: unknown): boolean {
  if (!Array.isArray(value) || value.length !== 2 || !value.every(Number.isSafeInteger)) return false;
  const [timeline, position] = value as [number, number];
  return timeline >= 1 && timeline < 2 ** 32 && position >= 0;
}

function createClosedError(): LiveError {
  return new LiveError("closed", "the client is closed");
}
