/**
 * The subscriptions of a client and their results.
 *
 * Invariant: whenever a listener runs, all results that have rows and are not suspended are at one version, `version`. So
 * a message is applied to every subscription before the first listener is called, and after a reconnect nothing new is
 * requested until the results have resumed, which they do together. A suspended result is `stale`, at its own version.
 *
 * Rows carry the claims that the gateway had in force when it sent them. After a revocation, all subscriptions resume under new
 * ids, so that no message of the previous claims applies to them. Revoked rows are shown only for the duration of a move.
 */

import type { ClaimsHash } from "./claims.js";
import { updateHandle } from "./compact.js";
import { LiveError } from "./error.js";
import { RawJson, parseJson } from "./json.js";
import { Listeners } from "./listeners.js";
import { type ListEdits, type ShownRows, computeShownRows } from "./optimistic-rows.js";
import { CACHED, type PreloadedResult } from "./preloaded-result.js";
import {
  type ClientMessage,
  type GatewayLimits,
  MUTATION_QUERY,
  type ResultsMessage,
  type SubscribeEntry,
  compareVersions,
  findHighestVersion,
} from "./protocol.js";
import { countSubscribeBytes } from "./request-queue.js";
import { type RowSet, applyDelta, replaceRows } from "./rows.js";
import { SeenVersion } from "./seen-version.js";
import { type StoredResults, formatKey, formatListKey } from "./stored-results.js";
import type { LoadingResult, QueryResult, ResetEvent, Staleness, Unsubscribe, Version } from "./types.js";

export const LOADING_RESULT: LoadingResult = Object.freeze({ status: "loading" });

const DISCONNECTED: Staleness = Object.freeze({ cause: "disconnected", message: "the client is not connected" });

/** Holds rows that were `live` when a move began. They are still shown as `live`, until `expireMove`. */
const MOVING: Staleness = Object.freeze({ cause: "disconnected", message: "the client moves to another gateway" });

const UNCONFIRMED: Staleness = Object.freeze({
  cause: "query",
  message: "it is not known yet whether the newer rows include a mutation",
});

/** A subscription outlives its last listener by this long, so that a component that remounts finds its rows. */
const RETENTION_MS = 1_000;

/** The bound on the random delay before a refused query is requested again. It doubles with each refusal. */
const REFUSAL_RETRY_INITIAL_MS = 1_000;
const REFUSAL_RETRY_MAX_MS = 15_000;
const REFUSAL_CODES = new Set(["forbidden", "unavailable", "too_many_subscriptions"]);

/** The bound on the random delay from a deploy to the retry of the failed queries. It spreads the requests of all tabs. */
const DEPLOY_RETRY_MAX_MS = 2_000;

interface Subscription {
  readonly key: string;
  readonly listKey: string;
  readonly query: string;
  readonly params: RawJson;
  readonly listeners: Listeners<undefined>;
  result: QueryResult;
  rowSet?: RowSet;
  shownRows?: ShownRows;
  handle?: string;
  /** The claims that `rowSet` is from. */
  claimsHash?: ClaimsHash;
  /** Set from a revocation of `claimsHash` until the next rows. */
  isRevoked?: boolean;
  /** Whether it has had rows or an error, after which stored rows would be a step back. */
  hasStarted?: boolean;
  /** Set while updates do not move its rows: from a disconnect or a suspension until `subscribed`. */
  hold?: { readonly version: Version | undefined; readonly staleness: Staleness };
  /** Set while its first rows are not shown, or its request is not repeated, below this version of a one-shot answer. */
  minimumVersion?: Version;
  /** Whether later one-shot answers have raised `minimumVersion` since its first rows arrived. */
  isMinimumVersionRaised?: boolean;
  /** Whether the connection was below the version of a one-shot answer at its request. */
  wasRequestPremature?: boolean;
  /** Whether its request repeats one whose error may have been from below a one-shot answer. */
  isRequestRepeated?: boolean;
  /** Whether the next `subscribe` message should include it. */
  isRequestDue: boolean;
  /** Its id on the current connection. Ids are never reused, since late messages may name an ended subscription. */
  id?: number;
  removalTimer?: ReturnType<typeof setTimeout>;
  /** Set from a deploy until the retry of its error. */
  deployRetryTimer?: ReturnType<typeof setTimeout>;
  /** Set from an error with one of `REFUSAL_CODES` until the next result. */
  refusalRetry?: { readonly delayMaxMs: number; readonly timer: ReturnType<typeof setTimeout> };
}

export class ResultStore {
  readonly storedResults: StoredResults;
  /** The claims that the gateway has in force, as of the last applied message. */
  connectionClaimsHash: ClaimsHash | undefined;
  /** The claims of all tokens since the last revocation. A message that has yet to arrive may be from any of them. */
  readonly sentClaimsHashes = new Set<ClaimsHash>();
  hasEdits: (query: string) => boolean = () => false;
  version: Version | undefined;
  listEdits: ListEdits = () => [];
  readonly seenVersion = new SeenVersion();
  readonly resetListeners = new Listeners<ResetEvent>();
  readonly #subscriptionsByKey = new Map<string, Subscription>();
  readonly #subscriptionsById = new Map<number, Subscription>();
  readonly #changedSubscriptions = new Set<Subscription>();
  readonly #resets: ResetEvent[] = [];
  readonly #endedIds: number[] = [];
  readonly #scheduleRequests: () => void;
  #nextId = 1;
  /** The version for the next `sync`. Without one, a quiet connection would not reach a `minimumVersion`. */
  #dueSyncVersion: Version | undefined;
  #connectionStaleness: Staleness | undefined;

  /** `scheduleRequests` is called when `takeRequests` has something new to return. */
  constructor(scheduleRequests: () => void, storedResults: StoredResults) {
    this.storedResults = storedResults;
    this.#scheduleRequests = scheduleRequests;
  }

  /** Whether results from before a disconnect await the answer to their resume. */
  get isResuming(): boolean {
    return this.listResumingIds().length > 0;
  }

  /** As `isResuming`, but also before the resume is requested. */
  get hasUnresumedRows(): boolean {
    for (const { hold } of this.#subscriptionsByKey.values()) if (hold?.staleness === DISCONNECTED) return true;
    return false;
  }

  get hasMovingRows(): boolean {
    return [...this.#subscriptionsByKey.values()].some(({ hold }) => hold?.staleness === MOVING);
  }

  get hasRevokedRows(): boolean {
    return [...this.#subscriptionsByKey.values()].some(({ isRevoked, result }) => isRevoked && result.rows);
  }

  /** Whether a first result that the connection is advancing has had to wait for more than one one-shot answer. */
  get hasPostponedResult(): boolean {
    const isPostponed = ({ isMinimumVersionRaised, hold }: Subscription) => isMinimumVersionRaised && !hold;
    return [...this.#subscriptionsById.values()].some(isPostponed);
  }

  /** Returns the version of each result that is suspended, not yet resumed, or waiting for the outcome of a mutation. */
  listHeldVersions(): Version[] {
    return [...this.#subscriptionsByKey.values()].flatMap(({ hold, rowSet, shownRows }) => {
      const version = shownRows && shownRows.source !== rowSet ? shownRows.version : hold?.version;
      return version ? [version] : [];
    });
  }

  listResumingIds(): number[] {
    const ids: number[] = [];
    for (const [id, { hold }] of this.#subscriptionsById) if (hold?.staleness.cause === "disconnected") ids.push(id);
    return ids;
  }

  getResult(query: string, paramsJson: string, preloaded?: PreloadedResult): QueryResult {
    const subscription = this.#subscriptionsByKey.get(formatKey(query, paramsJson));
    if (subscription?.hasStarted) return subscription.result;
    // Only a subscription applies edits.
    if (this.hasEdits(query)) return LOADING_RESULT;
    return this.storedResults.findRows(query, paramsJson, preloaded)?.result ?? LOADING_RESULT;
  }

  /** Returns the version of the server's rows that a subscription shows, if it shows any. */
  getResultVersion(query: string, paramsJson: string): Version | undefined {
    const subscription = this.#subscriptionsByKey.get(formatKey(query, paramsJson));
    if (!subscription?.shownRows) return undefined;
    const { shownRows, rowSet, hold } = subscription;
    return shownRows.source === rowSet ? (hold ?? this).version : shownRows.version;
  }

  /** Returns the highest version that is known to exist. A commit that has not started is above it. */
  findKnownVersion(): Version | undefined {
    return findHighestVersion([this.version, this.seenVersion.highest?.version, ...this.listHeldVersions()]);
  }

  /** Requires `publishAllRows` since the last message. */
  hasRowsBelow(version: Version): boolean {
    const isBelow = ({ shownRows }: Subscription) => shownRows && compareVersions(shownRows.version, version) < 0;
    return [...this.#subscriptionsByKey.values()].some(isBelow);
  }

  /** Applies a change of what `listEdits` returns. */
  publishAllRows(): void {
    for (const subscription of this.#subscriptionsByKey.values()) this.#publishRows(subscription);
  }

  addListener(
    query: string,
    paramsJson: string,
    listener: (result: QueryResult) => void,
    preloaded?: PreloadedResult,
  ): Unsubscribe {
    const key = formatKey(query, paramsJson);
    const subscription = this.#subscriptionsByKey.get(key) ?? this.#createSubscription(key, query, paramsJson);
    if (!subscription.hasStarted) this.#adoptStoredRows(subscription, preloaded);
    clearTimeout(subscription.removalTimer);
    // The result is read at the call, since an earlier listener may have replaced it through `retry` or `close`.
    const removeListener = subscription.listeners.add(() => listener(subscription.result));
    return () => {
      removeListener();
      if (subscription.result.error?.code === "closed") return;
      if (subscription.listeners.size > 0 || this.#subscriptionsByKey.get(key) !== subscription) return;
      clearTimeout(subscription.removalTimer);
      subscription.removalTimer = setTimeout(() => this.#removeSubscription(subscription), RETENTION_MS);
    };
  }

  /**
   * Returns the messages to send on an open connection. A query beyond `limits` fails without a request. If those are not
   * confirmed, nothing is requested until they are.
   */
  takeRequests(limits: GatewayLimits, areLimitsConfirmed: boolean): ClientMessage[] {
    const subscriptions = this.isResuming ? [] : this.#takeDueEntries(limits, areLimitsConfirmed);
    const requests: ClientMessage[] = [];
    if (this.#endedIds.length > 0) requests.push({ type: "unsubscribe", ids: this.#endedIds.splice(0) });
    if (subscriptions.length > 0) requests.push({ type: "subscribe", subscriptions });
    if (this.#dueSyncVersion) requests.push({ type: "sync", version: this.#dueSyncVersion });
    this.#dueSyncVersion = undefined;
    return requests;
  }

  /** Applies all of the message, or throws and applies none of it. */
  applyResults({ type, version, results = [] }: ResultsMessage): void {
    const changes = results.flatMap((delta) => {
      const subscription = this.#subscriptionsById.get(delta.id);
      if (!subscription) return [];
      const previous = subscription.rowSet;
      const isWhole = delta.reset ? !delta.difference : type === "subscribed" && !delta.resumed;
      if (isWhole) return { subscription, delta, rowSet: replaceRows(previous, delta) };
      if (!previous) throw new Error(`subscription ${delta.id} got a delta before its first result`);
      return { subscription, delta, rowSet: applyDelta(previous, delta) };
    });
    // An empty update during a resume says nothing about the stale results, but it answers a `sync`.
    if (type !== "update" || results.length > 0 || !this.isResuming) this.version = version;
    this.seenVersion.recordConnectionVersion(version);
    const unreachedVersion = this.seenVersion.getUnreachedVersion();
    for (const { subscription, delta, rowSet } of changes) {
      if ((!subscription.rowSet || subscription.hold?.staleness === CACHED) && unreachedVersion)
        subscription.minimumVersion = this.#dueSyncVersion = unreachedVersion;
      if (subscription.rowSet && subscription.rowSet !== rowSet)
        this.storedResults.recordChange(subscription.listKey, version);
      // A handle does not name its claims, so a gateway takes that of other claims for an outdated one.
      const haveClaimsChanged = (subscription.claimsHash ?? this.connectionClaimsHash) !== this.connectionClaimsHash;
      const reason = delta.reset === "expired" && haveClaimsChanged ? "query_changed" : delta.reset;
      // The next rows may have to wait, and an edit must not be applied to the revoked ones meanwhile.
      if (subscription.isRevoked && (subscription.minimumVersion || !this.listEdits(subscription.query, version)))
        this.#hideRows(subscription);
      subscription.rowSet = rowSet;
      subscription.claimsHash = this.connectionClaimsHash;
      subscription.hasStarted = true;
      subscription.isRequestRepeated = subscription.isRevoked = false;
      subscription.hold = subscription.refusalRetry = undefined;
      this.#publishRows(subscription);
      subscription.handle = updateHandle(subscription.handle, delta);
      const { query, params } = subscription;
      if (reason && !subscription.minimumVersion)
        this.#resets.push({ query, params: parseJson(params.text) as object, reason, version });
    }
    for (const subscription of this.#subscriptionsByKey.values()) {
      const { minimumVersion, hold } = subscription;
      // An update also confirms the rows that it does not list.
      if (type === "update" && subscription.rowSet && !hold) subscription.claimsHash = this.connectionClaimsHash;
      if (!minimumVersion || hold || compareVersions(version, minimumVersion) < 0) continue;
      if (subscription.rowSet && unreachedVersion) {
        subscription.minimumVersion = this.#dueSyncVersion = unreachedVersion;
        subscription.isMinimumVersionRaised = true;
        continue;
      }
      subscription.minimumVersion = undefined;
      subscription.isMinimumVersionRaised = false;
      subscription.isRequestDue = subscription.id === undefined;
      this.#publishRows(subscription);
    }
  }

  /** No update answers the `sync` of a discarded `version`, so the results that wait for it request the next timeline. */
  handleRewound(version: Version): void {
    for (const { minimumVersion } of this.#subscriptionsByKey.values())
      if (minimumVersion && compareVersions(minimumVersion, version) === 0) this.#dueSyncVersion = [version[0] + 1, 0];
  }

  /** Applies `stale`, or with `undefined`, `current`. */
  setConnectionStaleness(staleness: Staleness | undefined): void {
    if (staleness === this.#connectionStaleness) return;
    this.#connectionStaleness = staleness;
    for (const subscription of this.#subscriptionsById.values()) this.#publishRows(subscription);
  }

  suspendSubscription(id: number, staleness: Staleness): void {
    const subscription = this.#subscriptionsById.get(id);
    if (subscription) this.#holdRows(subscription, staleness);
  }

  applyError(id: number, error: LiveError): void {
    const subscription = this.#subscriptionsById.get(id);
    if (!subscription) return;
    this.#subscriptionsById.delete(id);
    subscription.id = undefined;
    subscription.hasStarted = true;
    if (error.code !== "too_many_subscriptions") {
      this.#requestExcessSubscriptions();
      if (this.#scheduleRepeatedRequest(subscription)) return;
    }
    if (REFUSAL_CODES.has(error.code)) {
      this.#scheduleRefusalRetry(subscription);
      // A refused resume leaves the rows and their token valid. Held rows of `MUTATION_QUERY` would hold all others.
      const isResume = subscription.hold && subscription.result.rows && subscription.query !== MUTATION_QUERY;
      if (error.code === "unavailable" && isResume) {
        this.#holdRows(subscription, { cause: "query", message: error.message });
        return;
      }
      dropRows(subscription);
      if (subscription.result.error?.code === error.code) return;
    }
    this.#failSubscription(subscription, error);
  }

  /** Requests each failed query once more. Its result stays an error until a request succeeds. */
  handleDeploy(): void {
    const delayMs = DEPLOY_RETRY_MAX_MS * Math.random();
    for (const subscription of this.#subscriptionsByKey.values()) {
      const isEnded = () => subscription.result.error && subscription.id === undefined && !subscription.minimumVersion;
      if (!isEnded()) continue;
      subscription.deployRetryTimer ??= setTimeout(() => {
        cancelDeployRetry(subscription);
        if (isEnded()) subscription.isRequestDue = true;
        this.#scheduleRequests();
      }, delayMs);
    }
  }

  /** Marks all rows as stale. With `isRefusal`, ends all subscriptions with `error` until the next connection. */
  handleDisconnect(error: LiveError, isRefusal: boolean): void {
    for (const subscription of this.#detachSubscriptions()) {
      // The rows may be what contradicts the server, so they are fetched whole.
      if (error.code === "protocol_violation") subscription.handle = undefined;
      if (isRefusal) this.#failSubscription(subscription, error);
      else this.#holdRows(subscription, DISCONNECTED);
    }
  }

  /** As `handleDisconnect`, but `live` results stay the same objects. */
  handleMove(): void {
    for (const subscription of this.#detachSubscriptions())
      this.#holdRows(subscription, subscription.result.status === "live" ? MOVING : DISCONNECTED);
  }

  /** Revokes the rows of all claims but `claimsHash`. Returns whether every subscription has to resume, as after a move. */
  revokeRows(claimsHash: ClaimsHash, isConnected: boolean): boolean {
    const subscriptions = [...this.#subscriptionsByKey.values()];
    for (const subscription of subscriptions)
      subscription.isRevoked = subscription.rowSet !== undefined && subscription.claimsHash !== claimsHash;
    const hasOtherClaims =
      [this.connectionClaimsHash, ...this.sentClaimsHashes].some((it) => it !== claimsHash) ||
      subscriptions.some((it) => it.isRevoked);
    this.sentClaimsHashes.clear();
    this.sentClaimsHashes.add(claimsHash);
    if (isConnected && hasOtherClaims) {
      const endedIds = [...this.#endedIds, ...this.#subscriptionsById.keys()];
      this.handleMove();
      this.#endedIds.push(...endedIds);
    }
    this.publishAllRows();
    return isConnected && hasOtherClaims;
  }

  /** Marks the rows that have not resumed since a move as stale. */
  expireMove(): void {
    for (const subscription of this.#subscriptionsByKey.values())
      if (subscription.hold?.staleness === MOVING) this.#holdRows(subscription, DISCONNECTED);
  }

  handleConnect(claimsHash: ClaimsHash): void {
    this.connectionClaimsHash = claimsHash;
    this.seenVersion.handleConnect();
    // Without a resume token, the new gateway may be behind the old one.
    const subscriptions = [...this.#subscriptionsByKey.values()];
    if (subscriptions.every(({ rowSet }) => !rowSet)) this.version = undefined;
  }

  notifyListeners(): void {
    for (const subscription of this.#changedSubscriptions) {
      this.#changedSubscriptions.delete(subscription);
      subscription.listeners.notify(undefined);
    }
    for (const reset of this.#resets.splice(0)) this.resetListeners.notify(reset);
  }

  /** Makes every subscription due for the next connection, and returns them all. */
  #detachSubscriptions(): Iterable<Subscription> {
    this.#subscriptionsById.clear();
    this.#endedIds.length = 0;
    this.#connectionStaleness = this.#dueSyncVersion = undefined;
    for (const subscription of this.#subscriptionsByKey.values()) {
      Object.assign(subscription, { id: undefined, isRequestDue: true });
      clearTimeout(subscription.refusalRetry?.timer);
      cancelDeployRetry(subscription);
      if (!subscription.result.rows) dropRows(subscription);
    }
    return this.#subscriptionsByKey.values();
  }

  #takeDueEntries(limits: GatewayLimits, areLimitsConfirmed: boolean): SubscribeEntry[] {
    const listDueSubscriptions = () => [...this.#subscriptionsByKey.values()].filter((it) => it.isRequestDue);
    if (this.#subscriptionsById.size + listDueSubscriptions().length > limits.max_subscriptions) {
      if (!areLimitsConfirmed) return [];
      for (const subscription of this.#subscriptionsByKey.values()) {
        if (subscription.listeners.size === 0) this.#removeSubscription(subscription);
      }
    }
    // Results with rows get the free slots first.
    const dueSubscriptions = listDueSubscriptions().sort((left, right) => Number(!left.rowSet) - Number(!right.rowSet));
    const isTooLarge = (subscription: Subscription) =>
      countSubscribeBytes(buildEntry(subscription, this.#nextId)) > limits.max_message_bytes;
    if (!areLimitsConfirmed && dueSubscriptions.some(isTooLarge)) return [];
    const entries: SubscribeEntry[] = [];
    for (const subscription of dueSubscriptions) {
      clearTimeout(subscription.refusalRetry?.timer);
      if (this.#subscriptionsById.size >= limits.max_subscriptions) {
        // It stays due, so it is requested once a slot is free.
        if (subscription.result.error?.code === "too_many_subscriptions") continue;
        const message = `a connection can have at most ${limits.max_subscriptions} subscriptions`;
        this.#failSubscription(subscription, new LiveError("too_many_subscriptions", message));
        continue;
      }
      subscription.isRequestDue = false;
      if (isTooLarge(subscription)) {
        const message = `the request for query "${subscription.query}" exceeds ${limits.max_message_bytes} bytes`;
        this.#failSubscription(subscription, new LiveError("message_too_large", message));
        continue;
      }
      subscription.id = this.#nextId++;
      subscription.wasRequestPremature = this.seenVersion.getUnreachedVersion() !== undefined;
      this.#subscriptionsById.set(subscription.id, subscription);
      entries.push(buildEntry(subscription, subscription.id));
    }
    return entries;
  }

  #createSubscription(key: string, query: string, paramsJson: string): Subscription {
    const [params, listeners] = [new RawJson(paramsJson), new Listeners<undefined>()];
    const listKey = formatListKey(query, paramsJson);
    const subscription = { key, listKey, query, params, listeners, result: LOADING_RESULT, isRequestDue: true };
    this.#subscriptionsByKey.set(key, subscription);
    this.#scheduleRequests();
    return subscription;
  }

  #adoptStoredRows(subscription: Subscription, preloaded: PreloadedResult | undefined): void {
    const storedRows = this.storedResults.takeRows(subscription.query, subscription.params.text, preloaded);
    if (!storedRows) return;
    const { claimsHash, version, handle, rowSet, result } = storedRows;
    Object.assign(subscription, { claimsHash, handle, rowSet, hold: { version, staleness: CACHED }, hasStarted: true });
    if (!this.hasEdits(subscription.query)) {
      subscription.shownRows = { source: rowSet, version, edits: [], edited: rowSet };
      subscription.result = result;
    }
    this.#publishRows(subscription);
    if (subscription.listeners.size > 0) this.#changedSubscriptions.add(subscription);
    this.#scheduleRequests();
  }

  /** The end of a subscription may have made room for those that a gateway has refused. */
  #requestExcessSubscriptions(): void {
    for (const subscription of this.#subscriptionsByKey.values())
      if (subscription.result.error?.code === "too_many_subscriptions" && subscription.id === undefined)
        subscription.isRequestDue = true;
  }

  /**
   * An error has no version, so one that precedes all rows may be from below a one-shot answer. The request is then repeated
   * at that answer's version, but only once, since further answers may keep arriving. Returns whether it will be.
   */
  #scheduleRepeatedRequest(subscription: Subscription): boolean {
    const { result, isRequestRepeated, minimumVersion, wasRequestPremature } = subscription;
    const version = this.seenVersion.getUnreachedVersion();
    if (!(version ?? minimumVersion ?? wasRequestPremature) || result.rows || isRequestRepeated) return false;
    dropRows(subscription);
    subscription.isRequestRepeated = true;
    if (version) subscription.minimumVersion = this.#dueSyncVersion = version;
    else subscription.isRequestDue = true;
    return true;
  }

  /** The gateway does not report that access is granted again, or that memory is free. The result stays an error until a request succeeds. */
  #scheduleRefusalRetry(subscription: Subscription): void {
    const previousMs = subscription.refusalRetry?.delayMaxMs;
    const delayMaxMs = previousMs ? Math.min(2 * previousMs, REFUSAL_RETRY_MAX_MS) : REFUSAL_RETRY_INITIAL_MS;
    const requestResult = () => {
      subscription.isRequestDue = true;
      this.#scheduleRequests();
    };
    subscription.refusalRetry = {
      delayMaxMs,
      timer: setTimeout(requestResult, (delayMaxMs * (1 + Math.random())) / 2),
    };
  }

  #removeSubscription(subscription: Subscription): void {
    const { key, id, handle, rowSet, claimsHash, refusalRetry, deployRetryTimer, removalTimer } = subscription;
    const version = (subscription.hold ?? this).version;
    if (rowSet && rowSet === subscription.shownRows?.source && handle !== undefined && version)
      this.storedResults.addRows(key, { claimsHash, version, handle, rowSet });
    clearTimeout(deployRetryTimer);
    clearTimeout(removalTimer);
    clearTimeout(refusalRetry?.timer);
    this.#subscriptionsByKey.delete(key);
    // A mutation or a waiter may have waited for its rows.
    this.#scheduleRequests();
    if (id === undefined) return;
    this.#subscriptionsById.delete(id);
    this.#endedIds.push(id);
    this.#requestExcessSubscriptions();
  }

  #failSubscription(subscription: Subscription, error: LiveError): void {
    const retry = () => {
      if (subscription.result.status !== "error" || error.code === "closed") return;
      subscription.isRequestDue = subscription.id === undefined && !subscription.minimumVersion;
      this.#setResult(subscription, LOADING_RESULT);
      this.#scheduleRequests();
      this.notifyListeners();
    };
    dropRows(subscription);
    subscription.hasStarted = true;
    this.#setResult(subscription, { status: "error", error, retry });
  }

  #holdRows(subscription: Subscription, staleness: Staleness): void {
    if (!subscription.rowSet) return;
    subscription.hold = { version: (subscription.hold ?? this).version, staleness };
    this.#publishRows(subscription);
  }

  /** Replaces the result if its rows or its staleness have changed. */
  #publishRows(subscription: Subscription): void {
    const { rowSet, result, hold } = subscription;
    const version = (hold ?? this).version;
    if (!rowSet || !version) return;
    if (subscription.isRevoked) {
      if (hold?.staleness !== MOVING) this.#hideRows(subscription);
      return;
    }
    const next = subscription.minimumVersion ? subscription.shownRows : { source: rowSet, version };
    const shownRows = next && computeShownRows(subscription.shownRows, next, subscription, this.listEdits);
    subscription.shownRows = shownRows;
    if (!shownRows) return;
    const { rows, keys } = shownRows.edited;
    const sourceStaleness = hold && hold.staleness !== MOVING ? hold.staleness : this.#connectionStaleness;
    const waitStaleness = subscription.minimumVersion ? CACHED : shownRows.source === rowSet ? undefined : UNCONFIRMED;
    const staleness = sourceStaleness ?? waitStaleness;
    if (result.rows === rows && result.keys === keys && result.staleness === staleness) return;
    this.#setResult(
      subscription,
      staleness ? { status: "stale", rows, keys, staleness } : { status: "live", rows, keys },
    );
  }

  #hideRows(subscription: Subscription): void {
    subscription.shownRows = undefined;
    if (subscription.result.rows) this.#setResult(subscription, LOADING_RESULT);
  }

  #setResult(subscription: Subscription, result: QueryResult): void {
    subscription.result = result;
    this.#changedSubscriptions.add(subscription);
  }
}

function cancelDeployRetry(subscription: Subscription): void {
  clearTimeout(subscription.deployRetryTimer);
  subscription.deployRetryTimer = undefined;
}

function dropRows(subscription: Subscription): void {
  subscription.rowSet = subscription.handle = subscription.hold = subscription.minimumVersion = undefined;
  subscription.shownRows = subscription.claimsHash = undefined;
  subscription.isRequestRepeated = subscription.isMinimumVersionRaised = subscription.isRevoked = false;
}

function buildEntry({ query, params, handle, hold }: Subscription, id: number): SubscribeEntry {
  const resume = handle !== undefined && hold?.version ? { handle, version: hold.version } : undefined;
  // An untyped caller's `undefined` would make the message invalid, which ends every subscription.
  return { id, query: typeof query === "string" ? query : "", params, resume };
}
