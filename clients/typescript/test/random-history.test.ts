/** Interleaves subscriptions, changes of user, moves, one-shot queries and mutations, and checks every result that is readable. */

import { LiveClient, type PreloadedResult, type UntypedRow } from "livejoin";
import { afterEach, expect, test, vi } from "vitest";

import { createToken } from "./support/fake-gateway.js";
import { ModelDatabase, ModelSocket, readUser } from "./support/model-gateway.js";

const SEED_COUNT = Number(process.env.SEED_COUNT ?? 300);
const STEP_COUNT = 150;
const QUERIES = ["first", "second", "third"];
const DELAYS_MS = [0, 100, 400, 1_100];

afterEach(() => void vi.useRealTimers().unstubAllGlobals().restoreAllMocks());

/** The Lehmer generator. */
function createRandom(seed: number): () => number {
  let state = seed * 7_919;
  return () => (state = (state * 48_271) % 2_147_483_647) / 2_147_483_647;
}

interface ModelMutation {
  readonly user: number;
  readonly value: string;
  readonly editedQueries: readonly string[];
  outcome: "pending" | "confirmed" | "rejected";
}

class History {
  readonly violations = new Set<string>();
  readonly #random: () => number;
  readonly #database = new ModelDatabase();
  readonly #client: LiveClient;
  readonly #sockets: ModelSocket[] = [];
  /** Responses of the application's backend and of `fetch`, which arrive in any order. */
  readonly #delayedTasks: (() => void)[] = [];
  readonly #unsubscribes = new Map<string, () => void>();
  readonly #preloadedResults = new Map<string, PreloadedResult>();
  readonly #shownPositions = new Map<string, number>();
  readonly #mutations: ModelMutation[] = [];
  readonly #unsettledCalls = new Set<{ name: string }>();
  /** Users are numbered in the order in which they sign in. */
  #user = 1;
  /** The user of the last `refreshToken` that has resolved. */
  #minimumUser = 1;
  #isFaultFree = false;

  constructor(seed: number) {
    this.#random = createRandom(seed);
    vi.spyOn(Math, "random").mockImplementation(this.#random);
    vi.stubGlobal("fetch", async (_url: URL, { headers }: { headers: { authorization: string } }) => {
      const text = JSON.stringify(this.#database.buildAnswer(readUser(headers.authorization)));
      await this.#waitForTurn();
      return { ok: true, text: () => Promise.resolve(text) };
    });
    const sockets = this.#sockets;
    class RecordedSocket extends ModelSocket {
      constructor(url: string) {
        super(url);
        sockets.push(this);
      }
    }
    const token = async () => {
      const team = this.#user;
      await this.#waitForTurn();
      if (this.#drawFault(0.15)) throw new Error("the backend is down");
      return createToken(3_600_000, { team });
    };
    this.#client = new LiveClient({ url: "http://gateway.test", token, WebSocket: RecordedSocket });
  }

  async runSteps(): Promise<void> {
    const operations: [weight: number, run: () => unknown][] = [
      [12, () => this.#exchangeMessages(this.#pickElement([1, 2, Infinity]))],
      [6, () => this.#delayedTasks.splice(this.#random() * this.#delayedTasks.length, 1)[0]?.()],
      [5, () => vi.advanceTimersByTimeAsync(this.#pickElement(DELAYS_MS))],
      [5, () => this.#toggleSubscription(this.#pickElement(QUERIES))],
      [2, () => this.#database.position++],
      [2, () => this.#startMutation()],
      [2, () => this.#preloadQuery(this.#pickElement(QUERIES))],
      [1, () => this.#switchUser()],
      [1, () => this.#sockets.findLast(({ isOpen }) => isOpen)?.requestMove()],
      [0.5, () => this.#sockets.at(-1)?.emitEvent("close")],
      [0.5, () => this.#idleFor(62_000)],
      [0.5, () => this.#overtakeSocket()],
    ];
    const weightedOperations = operations.flatMap(([weight, run]) => Array<() => unknown>(2 * weight).fill(run));
    for (let step = 0; step < STEP_COUNT; step++) {
      await this.#pickElement(weightedOperations)();
      await vi.advanceTimersByTimeAsync(0);
      this.#checkResults();
    }
  }

  /** Every call settles, also without a gateway. With one, every result becomes current. */
  async finishHistory(isOnline: boolean): Promise<void> {
    this.#isFaultFree = true;
    if (isOnline) await this.#idleFor(40_000);
    else await this.#stayOffline();
    for (const { name } of this.#unsettledCalls) this.violations.add(`${name} does not settle`);
    for (const query of isOnline ? this.#unsubscribes.keys() : []) {
      const { status, rows } = this.#client.getResult(query, {});
      if (status !== "live" || rows[0]?.value !== `${this.#user}@${this.#database.position}`)
        this.violations.add("a result does not become current");
    }
    this.#client.close();
  }

  async #stayOffline(): Promise<void> {
    // A confirmed mutation waits for held results without a bound, as `waitForVersion` does.
    await this.#idleFor(40_000);
    this.#sockets.at(-1)?.emitEvent("close");
    this.#startMutation();
    for (let round = 0; round < 10; round++) {
      for (const task of this.#delayedTasks.splice(0)) task();
      await vi.advanceTimersByTimeAsync(31_000);
    }
  }

  /** Lets time pass on a working network. */
  async #idleFor(durationMs: number): Promise<void> {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2_000) {
      for (const task of this.#delayedTasks.splice(0)) task();
      this.#exchangeMessages(Infinity);
      await vi.advanceTimersByTimeAsync(2_000);
      this.#exchangeMessages(Infinity);
    }
  }

  /** After a pause that ends the subscription to mutations, a write commits, and a one-shot answer is ahead of the socket. */
  async #overtakeSocket(): Promise<void> {
    const runTasks = async () => {
      for (let round = 0; round < 2; round++) {
        await vi.advanceTimersByTimeAsync(0);
        for (const task of this.#delayedTasks.splice(0)) task();
      }
      await vi.advanceTimersByTimeAsync(0);
    };
    await this.#idleFor(70_000);
    this.#startMutation();
    await runTasks();
    this.#exchangeMessages(0);
    this.#database.position++;
    this.#preloadQuery(this.#pickElement(QUERIES));
    await runTasks();
  }

  #exchangeMessages(responseCount: number): void {
    for (const socket of this.#sockets.filter(({ isClosed }) => !isClosed)) {
      if (socket.isOpen) {
        socket.serveRequests(this.#database, this.#drawFault(0.1));
        socket.deliverResponses(responseCount);
      } else if (!this.#drawFault(0.5)) {
        socket.isOpen = true;
        socket.emitEvent("open");
      }
    }
  }

  #toggleSubscription(query: string): void {
    const unsubscribe = this.#unsubscribes.get(query);
    unsubscribe?.();
    if (this.#unsubscribes.delete(query)) return;
    const preloaded = this.#preloadedResults.get(query);
    this.#unsubscribes.set(
      query,
      this.#client.subscribe(query, {}, () => this.#checkResults(), { preloaded }),
    );
  }

  #switchUser(): void {
    const user = ++this.#user;
    const handleSuccess = () => {
      this.#minimumUser = Math.max(this.#minimumUser, user);
      this.#checkResults();
    };
    this.#trackCall("refreshToken", this.#client.refreshToken().then(handleSuccess));
  }

  #preloadQuery(query: string): void {
    const handleResult = (preloaded: PreloadedResult) => {
      if (parseRows(preloaded.rows).user < this.#minimumUser) this.violations.add("a previous user's one-shot answer");
      this.#preloadedResults.set(query, preloaded);
    };
    this.#trackCall("preloadQuery", this.#client.preloadQuery(query, {}).then(handleResult));
  }

  #startMutation(): void {
    if (this.#user !== this.#minimumUser) return;
    const sequence = this.#mutations.length + 1;
    const editedQueries = QUERIES.filter(() => this.#random() < 0.7);
    const mutation: ModelMutation = { user: this.#user, value: `m${sequence}`, editedQueries, outcome: "pending" };
    this.#mutations.push(mutation);
    const call = this.#client.mutate({
      optimistic: (editQuery) => {
        for (const query of editedQueries) editQuery(query, (editor) => editor.insert({ value: mutation.value }));
      },
      send: async () => {
        await this.#waitForTurn();
        this.#database.commitMutation(mutation.user, sequence);
        await this.#waitForTurn();
      },
    });
    const setOutcome = (outcome: ModelMutation["outcome"]) => () => (mutation.outcome = outcome);
    this.#trackCall("mutate", call.then(setOutcome("confirmed"), setOutcome("rejected")));
  }

  #checkResults(): void {
    for (const query of QUERIES) {
      const { rows } = this.#client.getResult(query, {});
      if (!rows) continue;
      const { user, position, values } = parseRows(rows);
      if (user < this.#minimumUser) this.violations.add("a previous user's rows");
      if (position < (this.#shownPositions.get(query) ?? 0)) this.violations.add("rows of a lower version");
      this.#shownPositions.set(query, position);
      for (const { user: author, value, outcome, editedQueries } of this.#mutations) {
        const count = values.filter((it) => it === value).length;
        if (count > 1) this.violations.add("a doubled row");
        if (count > 0 && author < user) this.violations.add("a previous user's edit");
        if (count > 0 || author !== user) continue;
        if (outcome === "confirmed") this.violations.add("a missing confirmed write");
        else if (outcome === "pending" && user === this.#user && editedQueries.includes(query) && !this.#isFaultFree)
          this.violations.add("a missing edit");
      }
    }
  }

  #trackCall(name: string, promise: Promise<unknown>): void {
    const call = { name };
    this.#unsettledCalls.add(call);
    void promise.catch(String).then(() => this.#unsettledCalls.delete(call));
  }

  #waitForTurn(): Promise<void> {
    return new Promise((resolve) => this.#delayedTasks.push(resolve));
  }

  #drawFault(probability: number): boolean {
    return !this.#isFaultFree && this.#random() < probability;
  }

  #pickElement<Element>(elements: readonly Element[]): Element {
    return elements[Math.floor(this.#random() * elements.length)] as Element;
  }
}

function parseRows(rows: readonly UntypedRow[]) {
  const [header = "", ...values] = rows.map(({ value }) => value as string);
  const [user = 0, position = 0] = header.split("@").map(Number);
  return { user, position, values };
}

test("no result is foreign or older than a shown one, each edit shows once, and every call settles", async () => {
  vi.useFakeTimers();
  const seedsByViolation: Record<string, number[]> = {};
  for (let seed = 1; seed <= SEED_COUNT; seed++) {
    const history = new History(seed);
    await history.runSteps();
    await history.finishHistory(seed % 8 !== 0);
    for (const violation of history.violations) (seedsByViolation[violation] ??= []).push(seed);
  }
  const summaries = Object.entries(seedsByViolation).map(
    ([violation, seeds]) => `${violation}: ${seeds.length} seeds, such as ${seeds[0]}`,
  );
  expect(summaries).toEqual([]);
});
