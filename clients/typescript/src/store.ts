/**
 * The subscriptions of a client and their results.
 *
 * Invariant: all results that have rows are at one version, `version`, whenever a listener runs. So a message is applied
 * to every subscription before the first listener is called, and after a reconnect nothing new is requested until the
 * stale results have resumed, which they do together.
 */

import type { LiveError } from "./error.js";
import { Listeners } from "./listeners.js";
import type { ClientMessage, ResultsMessage, SubscribeEntry } from "./protocol.js";
import { type RowSet, applyDelta, replaceRows } from "./rows.js";
import type { LoadingResult, QueryResult, ResetEvent, Unsubscribe, Version } from "./types.js";

export const LOADING_RESULT: LoadingResult = Object.freeze({ status: "loading" });

/** A subscription outlives its last listener by this long, so that a component that remounts finds its rows. */
const RETENTION_MS = 1_000;

interface Subscription {
  readonly key: string;
  readonly query: string;
  readonly params: object;
  readonly listeners: Listeners<undefined>;
  result: QueryResult;
  rowSet?: RowSet;
  handle?: string;
  /** Whether the next `subscribe` message should include it. */
  isRequestDue: boolean;
  /** Its id on the current connection. Ids are never reused, since late messages may name an ended subscription. */
  id?: number;
  removalTimer?: ReturnType<typeof setTimeout>;
}

export class ResultStore {
  version: Version | undefined;
  readonly resetListeners = new Listeners<ResetEvent>();
  readonly #subscriptionsByKey = new Map<string, Subscription>();
  readonly #subscriptionsById = new Map<number, Subscription>();
  readonly #changedSubscriptions = new Set<Subscription>();
  readonly #resets: ResetEvent[] = [];
  readonly #endedIds: number[] = [];
  readonly #scheduleRequests: () => void;
  #nextId = 1;

  /** `scheduleRequests` is called when `takeRequests` has something new to return. */
  constructor(scheduleRequests: () => void) {
    this.#scheduleRequests = scheduleRequests;
  }

  /** Whether stale results await the answer to their resume. */
  get isResuming(): boolean {
    for (const { result } of this.#subscriptionsById.values()) if (result.status === "stale") return true;
    return false;
  }

  getResult(query: string, paramsJson: string): QueryResult {
    return this.#subscriptionsByKey.get(formatKey(query, paramsJson))?.result ?? LOADING_RESULT;
  }

  addListener(query: string, paramsJson: string, listener: (result: QueryResult) => void): Unsubscribe {
    const key = formatKey(query, paramsJson);
    const subscription = this.#subscriptionsByKey.get(key) ?? this.#createSubscription(key, query, paramsJson);
    clearTimeout(subscription.removalTimer);
    // The result is read at the call, since an earlier listener may have replaced it through `retry` or `close`.
    const removeListener = subscription.listeners.add(() => listener(subscription.result));
    return () => {
      removeListener();
      if (subscription.listeners.size > 0 || this.#subscriptionsByKey.get(key) !== subscription) return;
      clearTimeout(subscription.removalTimer);
      subscription.removalTimer = setTimeout(() => this.#removeSubscription(subscription), RETENTION_MS);
    };
  }

  /** Returns the messages to send on an open connection. */
  takeRequests(): ClientMessage[] {
    const requests: ClientMessage[] = [];
    if (this.#endedIds.length > 0) requests.push({ type: "unsubscribe", ids: this.#endedIds.splice(0) });
    if (this.isResuming) return requests;
    const subscriptions: SubscribeEntry[] = [];
    for (const subscription of this.#subscriptionsByKey.values()) {
      if (!subscription.isRequestDue) continue;
      const { query, params, handle } = subscription;
      const id = (subscription.id = this.#nextId++);
      subscription.isRequestDue = false;
      this.#subscriptionsById.set(id, subscription);
      const resume = handle !== undefined && this.version ? { handle, version: this.version } : undefined;
      subscriptions.push({ id, query, params, resume });
    }
    if (subscriptions.length > 0) requests.push({ type: "subscribe", subscriptions });
    return requests;
  }

  /** Applies all of the message, or throws and applies none of it. */
  applyResults({ type, version, results = [] }: ResultsMessage): void {
    // An update during a resume is an empty one, and says nothing about the stale results.
    if (type === "update" && this.isResuming) return;
    const changes = results.flatMap((delta) => {
      const subscription = this.#subscriptionsById.get(delta.id);
      if (!subscription) return [];
      const previous = subscription.rowSet;
      const isWhole = delta.reset ? !delta.difference : type === "subscribed" && !delta.resumed;
      if (isWhole) return { subscription, delta, rowSet: replaceRows(previous, delta) };
      if (!previous) throw new Error(`subscription ${delta.id} got a delta before its first result`);
      return { subscription, delta, rowSet: applyDelta(previous, delta) };
    });
    this.version = version;
    for (const { subscription, delta, rowSet } of changes) {
      if (rowSet !== subscription.rowSet || subscription.result.status !== "live") {
        this.#setResult(subscription, { status: "live", rows: rowSet.rows, keys: rowSet.keys });
      }
      subscription.rowSet = rowSet;
      subscription.handle = delta.handle ?? subscription.handle;
      const { query, params } = subscription;
      if (delta.reset) this.#resets.push({ query, params, reason: delta.reset, version });
    }
  }

  applyError(id: number, error: LiveError): void {
    const subscription = this.#subscriptionsById.get(id);
    if (!subscription) return;
    this.#subscriptionsById.delete(id);
    subscription.id = undefined;
    this.#failSubscription(subscription, error);
  }

  /** Marks all rows as stale. With `isRefusal`, ends all subscriptions with `error` until the next connection. */
  handleDisconnect(error: LiveError, isRefusal: boolean): void {
    this.#subscriptionsById.clear();
    this.#endedIds.length = 0;
    for (const subscription of this.#subscriptionsByKey.values()) {
      Object.assign(subscription, { id: undefined, isRequestDue: true });
      // The rows may be what contradicts the server, so they are fetched whole.
      if (error.code === "protocol_violation") subscription.handle = undefined;
      const { result } = subscription;
      if (isRefusal) this.#failSubscription(subscription, error);
      else if (result.status === "live") this.#setResult(subscription, { ...result, status: "stale" });
    }
  }

  handleConnect(): void {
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

  #createSubscription(key: string, query: string, paramsJson: string): Subscription {
    const [params, listeners] = [JSON.parse(paramsJson) as object, new Listeners<undefined>()];
    const subscription = { key, query, params, listeners, result: LOADING_RESULT, isRequestDue: true };
    this.#subscriptionsByKey.set(key, subscription);
    this.#scheduleRequests();
    return subscription;
  }

  #removeSubscription({ key, id }: Subscription): void {
    this.#subscriptionsByKey.delete(key);
    if (id === undefined) return;
    this.#subscriptionsById.delete(id);
    this.#endedIds.push(id);
    this.#scheduleRequests();
  }

  #failSubscription(subscription: Subscription, error: LiveError): void {
    const retry = () => {
      if (subscription.result.status !== "error" || error.code === "closed") return;
      subscription.isRequestDue = subscription.id === undefined;
      this.#setResult(subscription, LOADING_RESULT);
      this.#scheduleRequests();
      this.notifyListeners();
    };
    subscription.rowSet = subscription.handle = undefined;
    this.#setResult(subscription, { status: "error", error, retry });
  }

  #setResult(subscription: Subscription, result: QueryResult): void {
    subscription.result = result;
    this.#changedSubscriptions.add(subscription);
  }
}

function formatKey(query: string, paramsJson: string): string {
  return `${query} ${paramsJson}`;
}
