/** Splits and paces requests, because a gateway closes a connection that exceeds its message size or request rate. */

import { stringifyJson } from "./json.js";
import type { ClientMessage, GatewayLimits, SubscribeEntry } from "./protocol.js";

/** A gateway's defaults. */
const INITIAL_LIMITS: GatewayLimits = { max_message_bytes: 262_144, max_subscriptions: 256, max_request_rate: 200 };
/** A gateway allows 5 s. The rest is for the messages of `Connection`, and for delayed ones that arrive together. */
const BURST_PERIOD_MS = 3_000;
/** `hello`, `heartbeat` and `describe`. */
const HANDSHAKE_REQUEST_COUNT = 3;
const ENVELOPE_BYTES = countBytes({ type: "subscribe", subscriptions: [] });

export class RequestQueue {
  /** Those of the previous connection, until this one's gateway has stated its own. */
  limits = INITIAL_LIMITS;
  areLimitsConfirmed = false;
  readonly #requests: ClientMessage[] = [];
  readonly #scheduleRequests: () => void;
  /** The time, from `performance.now()`, at which the requests that were sent would end at the allowed rate. */
  #requestClock = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** `scheduleRequests` is called when the rate allows a request that `takeDueRequests` has withheld. */
  constructor(scheduleRequests: () => void) {
    this.#scheduleRequests = scheduleRequests;
  }

  get isEmpty(): boolean {
    return this.#requests.length === 0;
  }

  addRequests(requests: readonly ClientMessage[]): void {
    for (const request of requests) this.#requests.push(...this.#splitRequest(request));
  }

  takeDueRequests(): ClientMessage[] {
    const now = performance.now();
    let dueCount = 0;
    clearTimeout(this.#timer);
    for (const request of this.#requests) {
      const requestCount = request.type === "subscribe" ? request.subscriptions.length : 1;
      const nextClock = Math.max(this.#requestClock, now) + this.#getCostMs(requestCount);
      if (nextClock > now + BURST_PERIOD_MS) {
        this.#timer = setTimeout(this.#scheduleRequests, Math.ceil(nextClock - now - BURST_PERIOD_MS));
        break;
      }
      this.#requestClock = nextClock;
      dueCount++;
    }
    return this.#requests.splice(0, dueCount);
  }

  handleConnect(): void {
    this.#requestClock = performance.now() + this.#getCostMs(HANDSHAKE_REQUEST_COUNT);
  }

  confirmLimits(limits: GatewayLimits): void {
    this.limits = limits;
    this.areLimitsConfirmed = true;
    this.addRequests(this.#requests.splice(0));
  }

  handleDisconnect(): void {
    clearTimeout(this.#timer);
    this.#requests.length = 0;
    this.areLimitsConfirmed = false;
  }

  #getCostMs(requestCount: number): number {
    return (1_000 * requestCount) / this.limits.max_request_rate;
  }

  #splitRequest(request: ClientMessage): ClientMessage[] {
    if (request.type === "unsubscribe")
      return this.#splitList(request.ids, Infinity).map((ids) => ({ ...request, ids }));
    if (request.type !== "subscribe") return [request];
    const lengthMax = (this.limits.max_request_rate * BURST_PERIOD_MS) / 1_000;
    return this.#splitList(request.subscriptions, lengthMax).map((subscriptions) => ({ ...request, subscriptions }));
  }

  #splitList<Element>(elements: readonly Element[], lengthMax: number): Element[][] {
    const lists: Element[][] = [];
    let messageBytes = 0;
    for (const element of elements) {
      const elementBytes = countBytes(element);
      const list = lists[lists.length - 1];
      messageBytes += ",".length + elementBytes;
      if (list && list.length < lengthMax && messageBytes <= this.limits.max_message_bytes) {
        list.push(element);
      } else {
        lists.push([element]);
        messageBytes = ENVELOPE_BYTES + elementBytes;
      }
    }
    return lists;
  }
}

/** Returns the size of a `subscribe` message that has only `entry`. */
export function countSubscribeBytes(entry: SubscribeEntry): number {
  return ENVELOPE_BYTES + countBytes(entry);
}

function countBytes(value: unknown): number {
  return new TextEncoder().encode(stringifyJson(value)).length;
}
