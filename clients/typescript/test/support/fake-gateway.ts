/** A scripted gateway. Tests that use it run on fake timers. */

import { LiveClient, type QueryResult, type TokenSource, type Version } from "livejoin";
import { onTestFinished, vi } from "vitest";

import { parseJson } from "../../src/json.js";
import type { ClientMessage, ResultDelta, ServerMessage } from "../../src/protocol.js";

export class FakeSocket {
  readonly url: string;
  readonly options: object | undefined;
  readonly creationTime = Date.now();
  isClosed = false;
  readonly #messages: ClientMessage[] = [];
  readonly #listeners = new Map<string, (event: never) => void>();

  constructor(url: string, _protocols?: string[], options?: object) {
    this.url = url;
    this.options = options;
  }

  send(data: string): void {
    this.#messages.push(parseJson(data) as ClientMessage);
  }

  close(): void {
    this.isClosed = true;
  }

  addEventListener(type: string, listener: (event: never) => void): void {
    this.#listeners.set(type, listener);
  }

  emitEvent(type: "open" | "close" | "message", event: object = { code: 1006 }): void {
    this.#listeners.get(type)?.(event as never);
  }

  emitMessage(message: ServerMessage): void {
    this.emitEvent("message", { data: JSON.stringify(message) });
  }

  emitDescription(members: object = {}): void {
    const limits = { max_message_bytes: 262_144, max_subscriptions: 256, max_request_rate: 200 };
    this.emitMessage({ type: "description", log_tag: 7, ...limits, ...members });
  }

  emitUpdate(version: Version, ...results: ResultDelta[]): void {
    this.emitMessage({ type: "update", version, results });
  }

  emitSubscribed(version: Version, ...results: ResultDelta[]): void {
    this.emitMessage({ type: "subscribed", version, results });
  }

  /** Returns what the client has sent since the last call. */
  async takeMessages(): Promise<ClientMessage[]> {
    await vi.advanceTimersByTimeAsync(0);
    return this.#messages.splice(0);
  }
}

export function createFakeClient(token: TokenSource = "token", url: string | string[] = "http://gateway.test") {
  const sockets: FakeSocket[] = [];
  class RecordedSocket extends FakeSocket {
    constructor(...args: ConstructorParameters<typeof FakeSocket>) {
      super(...args);
      sockets.push(this);
    }
  }
  const client = new LiveClient({ url, token, WebSocket: RecordedSocket });
  onTestFinished(() => client.close());

  /** Advances the timers until the client creates a socket, and returns it unopened. */
  let returnedCount = 0;
  async function waitForSocket(): Promise<FakeSocket> {
    await vi.advanceTimersByTimeAsync(0);
    while (sockets.length === returnedCount) await vi.advanceTimersToNextTimerAsync();
    return sockets[returnedCount++] as FakeSocket;
  }

  async function acceptSocket(): Promise<FakeSocket> {
    const socket = await waitForSocket();
    socket.emitEvent("open");
    return socket;
  }

  function recordResults(query: string, params: object = {}) {
    const results: QueryResult[] = [];
    return { results, unsubscribe: client.subscribe(query, params, (result) => results.push(result)) };
  }
  return { client, sockets, waitForSocket, acceptSocket, recordResults };
}

/** Returns the whole result of an unordered query with the one column `value`, whose keys are `k0`, `k1` and so on. */
export function buildResult(id: number, ...values: (number | string)[]): ResultDelta {
  const insert = Object.fromEntries(values.map((value, index) => [`k${index}`, [value]]));
  return { id, handle: `handle-${id}`, columns: [{ name: "value", type: "bigint" }], insert };
}

export function buildChange(id: number, value: number): ResultDelta {
  return { id, handle: `handle-${id}-${value}`, update: { k0: { value } } };
}

/** Returns an unsigned JWT that expires after `lifetimeMs`, unless `claims` has its own `exp`. */
export function createToken(lifetimeMs: number, claims: object = {}): string {
  const payload = JSON.stringify({ exp: (Date.now() + lifetimeMs) / 1000, ...claims });
  const base64 = btoa(String.fromCharCode(...new TextEncoder().encode(payload)));
  return `header.${base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}.signature`;
}
