/**
 * A model of a database and its gateways, whose messages move only when a test delivers them.
 *
 * Every result has one row `USER@POSITION`, and a row `mSEQUENCE` for each commit of that user. So a result tells whose it is,
 * and from which version.
 */

import type { Version } from "livejoin";

import type { ClientMessage, ResultDelta, ServerMessage } from "../../src/protocol.js";
import { FakeSocket } from "./fake-gateway.js";

const COLUMNS = [{ name: "value", type: "text" }];
const MUTATION_COLUMNS = ["sequence", "timeline", "position"].map((name) => ({ name, type: "bigint" }));

export function readUser(token: string): number {
  return (JSON.parse(atob(token.split(".")[1] ?? "")) as { team: number }).team;
}

export class ModelDatabase {
  position = 1;
  readonly #commits: { user: number; sequence: number; position: number }[] = [];

  get version(): Version {
    return [1, this.position];
  }

  commitMutation(user: number, sequence: number): void {
    this.#commits.push({ user, sequence, position: ++this.position });
  }

  buildResult(id: number, query: string, user: number): ResultDelta {
    const isMutationQuery = query === "livejoin.mutations";
    const rows = isMutationQuery
      ? this.#commits.map(({ sequence, position }) => [sequence, 1, position])
      : this.#listRows(user);
    const insert = Object.fromEntries(rows.map((row) => [`key-${row[0]}`, row]));
    return { id, handle: "handle", columns: isMutationQuery ? MUTATION_COLUMNS : COLUMNS, insert };
  }

  buildAnswer(user: number) {
    return { version: this.version, log_tag: 7, handle: "handle", columns: COLUMNS, rows: this.#listRows(user) };
  }

  #listRows(user: number): string[][] {
    const commits = this.#commits.filter((commit) => commit.user === user);
    return [[`${user}@${this.position}`], ...commits.map(({ sequence }) => [`m${sequence}`])];
  }
}

export class ModelSocket extends FakeSocket {
  isOpen = false;
  readonly #requests: ClientMessage[] = [];
  readonly #responses: ServerMessage[] = [];
  readonly #queriesById = new Map<number, string>();
  #user = 0;
  /** The user and the position of the last `update`. */
  #sentState = "";

  override send(data: string): void {
    this.#requests.push(JSON.parse(data) as ClientMessage);
  }

  requestMove(): void {
    this.#responses.push({ type: "route", gateways: [], move: true });
  }

  /** With `isAtMemoryBudget`, resumes are refused. */
  serveRequests(database: ModelDatabase, isAtMemoryBudget: boolean): void {
    for (const request of this.#requests.splice(0)) {
      if ("token" in request) this.#user = readUser(request.token);
      if (request.type === "refresh") this.#responses.push({ type: "refreshed", expires_at: 0 });
      if (request.type === "unsubscribe") for (const id of request.ids) this.#queriesById.delete(id);
      if (request.type === "describe") {
        const limits = { max_message_bytes: 262_144, max_subscriptions: 256, max_request_rate: 200 };
        this.#responses.push({ type: "description", log_tag: 7, ...limits });
      }
      if (request.type !== "subscribe") continue;
      this.#sendUpdate(database);
      const results = request.subscriptions.flatMap(({ id, query, resume }) => {
        if (resume && isAtMemoryBudget && query !== "livejoin.mutations") {
          this.#responses.push({ type: "error", id, code: "unavailable", message: "the memory budget is used" });
          return [];
        }
        this.#queriesById.set(id, query);
        return database.buildResult(id, query, this.#user);
      });
      if (results.length > 0) this.#responses.push({ type: "subscribed", version: database.version, results });
    }
    this.#sendUpdate(database);
  }

  deliverResponses(count: number): void {
    for (const response of this.#responses.splice(0, count)) if (!this.isClosed) this.emitMessage(response);
  }

  #sendUpdate(database: ModelDatabase): void {
    const state = `${this.#user}@${database.position}`;
    if (state === this.#sentState || this.#user === 0) return;
    this.#sentState = state;
    const results = Array.from(this.#queriesById, ([id, query]) => ({
      ...database.buildResult(id, query, this.#user),
      reset: "expired" as const,
    }));
    this.#responses.push({ type: "update", version: database.version, results });
  }
}
