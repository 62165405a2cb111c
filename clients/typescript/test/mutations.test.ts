import { type EditQuery, LiveError, type QueryResult, type Version } from "livejoin";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";

import type { ResultDelta } from "../src/protocol.js";
import { buildResult, createFakeClient } from "./support/fake-gateway.js";

beforeEach(() => {
  vi.useFakeTimers();
  return () => void vi.useRealTimers();
});

const MUTATIONS_ID = 3;
const COLUMNS = ["sequence", "timeline", "position"].map((name) => ({ name, type: "bigint" }));
const NO_COMMITS: ResultDelta = { id: MUTATIONS_ID, handle: "mutations", columns: COLUMNS };

const buildCommit = (sequence: number, version: Version): ResultDelta => ({
  id: MUTATIONS_ID,
  insert: { [`m${sequence}`]: [sequence, ...version] },
});
const buildInsert = (value: string): ResultDelta => ({ id: 1, insert: { [value]: [value] } });
const buildCount = (value: number): ResultDelta => ({ id: 2, update: { k0: { value } } });

function formatResult({ rows, status }: QueryResult): string {
  return (rows?.map((row) => row.value as string).join("") ?? "") + (status === "live" ? "" : ` (${status})`);
}

/** `list` has the row `a`, and `count` its row count. `states` has both after each change. */
async function openList() {
  const fake = createFakeClient();
  const { client } = fake;
  const { results } = fake.recordResults("list");
  fake.recordResults("count");
  const socket = await fake.acceptSocket();
  await socket.takeMessages();
  socket.emitDescription();
  socket.emitSubscribed([1, 5], buildResult(1, "a"), buildResult(2, 1));
  const states: string[] = [];
  function recordState() {
    const state = ["list", "count"].map((query) => formatResult(client.getResult(query, {}))).join(" ");
    if (state !== states.at(-1)) states.push(state);
  }
  for (const query of ["list", "count"]) client.subscribe(query, {}, recordState);

  function insertValue(value: string) {
    const optimistic = (editQuery: EditQuery) => {
      editQuery("list", (list) => list.insert({ value }));
      editQuery("count", (counts) => counts.update(Boolean, (row) => ({ value: Number(row.value) + 1 })));
    };
    const call = { id: "", outcome: "pending", respond: () => {}, fail: () => {} };
    const send = (id: string) =>
      new Promise<string>((resolve, reject) => {
        Object.assign(call, { id, respond: () => resolve("saved"), fail: () => reject(new Error("status 500")) });
      });
    client.mutate({ optimistic, send }).then(
      (value) => (call.outcome = value),
      (error: unknown) => (call.outcome = error instanceof LiveError ? error.code : (error as Error).message),
    );
    return call;
  }
  return { ...fake, socket, results, states, insertValue };
}

/** As `openList`, with a pending insert of `b` whose subscription is answered. */
async function startInsert() {
  const list = await openList();
  const call = list.insertValue("b");
  expect(list.states).toEqual(["a 1", "ab 2"]);
  const [request] = await list.socket.takeMessages();
  const params = { client_id: /^[0-9a-f-]{36}(?=:1$)/.exec(call.id)?.[0] };
  expect(request).toEqual({ type: "subscribe", subscriptions: [{ id: 3, query: "livejoin.mutations", params }] });
  list.socket.emitSubscribed([1, 5], NO_COMMITS);
  return { ...list, call };
}

const runMicrotasks = () => vi.advanceTimersByTimeAsync(0);

test.each(["response", "update"])("drops the edits with the commit if the %s arrives first", async (first) => {
  const { socket, states, call } = await startInsert();
  socket.emitUpdate([1, 6], buildInsert("x"), buildCount(2));
  const steps = [
    call.respond,
    () => socket.emitUpdate([1, 8], buildInsert("b"), buildCount(3), buildCommit(1, [1, 7])),
  ];
  for (const step of first === "response" ? steps : steps.reverse()) {
    expect(call.outcome).toBe("pending");
    step();
    await runMicrotasks();
  }
  expect([states, call.outcome]).toEqual([["a 1", "ab 2", "axb 3"], "saved"]);
});

test("keeps the older rows until it is known whether the newer ones include the commit", async () => {
  const { socket, states, insertValue } = await openList();
  insertValue("b");
  await socket.takeMessages();
  socket.emitUpdate([1, 7], buildInsert("b"), buildCount(2));
  socket.emitSubscribed([1, 7], { ...NO_COMMITS, ...buildCommit(1, [1, 6]) });
  expect(states).toEqual(["a 1", "ab 2", "ab (stale) 2 (stale)", "ab 2"]);
});

test("also keeps the results without edits at that version, and delays waitForVersion", async () => {
  const { client, socket, states } = await openList();
  const optimistic = (editQuery: EditQuery) => editQuery("list", (list) => list.update(Boolean, { value: "b" }));
  client.mutate({ optimistic, send: () => Promise.resolve() }).catch(String);
  client.waitForVersion([1, 6]).then(() => states.push("reached"), String);
  await socket.takeMessages();
  socket.emitUpdate([1, 6], buildInsert("x"), buildCount(2));
  await runMicrotasks();
  socket.emitSubscribed([1, 6], NO_COMMITS);
  await runMicrotasks();
  expect(states).toEqual(["a 1", "b 1", "b (stale) 1 (stale)", "bb 2", "reached"]);
});

test("undoes a failed mutation, and keeps the later one", async () => {
  const { socket, states, call, insertValue } = await startInsert();
  insertValue("c");
  call.fail();
  await runMicrotasks();
  socket.emitUpdate([1, 6], buildInsert("c"), buildCount(2), buildCommit(2, [1, 6]));
  expect([states, call.outcome]).toEqual([["a 1", "ab 2", "abc 3", "ac 2"], "status 500"]);
});

test("keeps the edits on a suspended result until it rejoins", async () => {
  const { socket, states, call } = await startInsert();
  call.respond();
  socket.emitMessage({ type: "suspended", id: 2, cause: "query", message: "" });
  socket.emitUpdate([1, 6], buildInsert("b"), buildCommit(1, [1, 6]));
  await runMicrotasks();
  expect(call.outcome).toBe("pending");
  socket.emitSubscribed([1, 6], { ...buildCount(2), resumed: true });
  await runMicrotasks();
  expect([states, call.outcome]).toEqual([["a 1", "ab 2", "ab 2 (stale)", "ab 2"], "saved"]);
});

test("confirms a commit from during a disconnect by the resume", async () => {
  const { socket, states, call, acceptSocket } = await startInsert();
  socket.emitEvent("close");
  call.respond();
  const nextSocket = await acceptSocket();
  await vi.advanceTimersByTimeAsync(3_000);
  nextSocket.emitDescription();
  const deltas = [buildInsert("b"), buildCount(2), buildCommit(1, [1, 6])];
  nextSocket.emitSubscribed([1, 9], ...deltas.map((delta) => ({ ...delta, id: delta.id + 3, resumed: true })));
  await runMicrotasks();
  expect([states, call.outcome]).toEqual([["a 1", "ab 2", "ab (stale) 2 (stale)", "ab 2"], "saved"]);
});

test("undoes a mutation whose id does not arrive, but not while the results are stale", async () => {
  const { socket, states, call } = await startInsert();
  call.respond();
  socket.emitMessage({ type: "stale", cause: "upstream_behind", message: "" });
  for (const expectedOutcome of ["pending", "outcome_unknown"]) {
    await vi.advanceTimersByTimeAsync(3_000);
    expect([await socket.takeMessages(), call.outcome]).toEqual([[{ type: "describe" }], "pending"]);
    socket.emitDescription();
    socket.emitMessage({ type: "current" });
    await runMicrotasks();
    expect(call.outcome).toBe(expectedOutcome);
  }
  expect(states.at(-1)).toBe("a 1");
});

test("decides a mutation only by a prompt answer to its own round trip", async () => {
  const { socket, call, insertValue } = await startInsert();
  call.respond();
  await vi.advanceTimersByTimeAsync(500);
  const laterCall = insertValue("c");
  await runMicrotasks();
  laterCall.respond();
  await vi.advanceTimersByTimeAsync(3_000);
  socket.emitUpdate([1, 6], buildInsert("b"), buildCount(2), buildCommit(1, [1, 6]));
  socket.emitDescription();
  await vi.advanceTimersByTimeAsync(1_500);
  socket.emitDescription();
  socket.emitUpdate([1, 7], buildInsert("c"), buildCount(3), buildCommit(2, [1, 7]));
  await runMicrotasks();
  expect([call.outcome, laterCall.outcome]).toEqual(["saved", "saved"]);
});

test("does not show the edits again after a rewind of the commit", async () => {
  const { socket, states, call } = await startInsert();
  socket.emitUpdate([1, 6], buildInsert("b"), buildCount(2), buildCommit(1, [1, 6]));
  socket.emitUpdate([2, 5], { id: 1, delete: ["b"] }, buildCount(1), { id: MUTATIONS_ID, delete: ["m1"] });
  await runMicrotasks();
  expect([states, call.outcome]).toEqual([["a 1", "ab 2", "a 1"], "outcome_unknown"]);
});

test.each([
  ["saved", {}],
  ["outcome_unknown", { delete: ["m1"] }],
])("is %s after a rewind only once the suspended mutations have rejoined", async (expectedOutcome, change) => {
  const { socket, call } = await startInsert();
  socket.emitUpdate([1, 6], buildInsert("b"), buildCount(2), buildCommit(1, [1, 6]));
  socket.emitMessage({ type: "suspended", id: MUTATIONS_ID, cause: "query", message: "" });
  socket.emitUpdate([2, 7]);
  call.respond();
  await runMicrotasks();
  expect(call.outcome).toBe("pending");
  socket.emitSubscribed([2, 7], { id: MUTATIONS_ID, resumed: true, ...change });
  await runMicrotasks();
  expect(call.outcome).toBe(expectedOutcome);
});

test.each<[string, Version, Partial<ResultDelta>]>([
  ["saved", [1, 7], {}],
  ["outcome_unknown", [2, 7], { delete: ["m1"] }],
])("is %s only after a new version, if the connection is stale", async (expectedOutcome, version, change) => {
  const { socket, call } = await startInsert();
  socket.emitUpdate([1, 6], buildInsert("b"), buildCount(2), buildCommit(1, [1, 6]));
  socket.emitMessage({ type: "stale", cause: "query", message: "" });
  call.respond();
  await runMicrotasks();
  expect(call.outcome).toBe("pending");
  socket.emitUpdate(version, { id: MUTATIONS_ID, ...change });
  await runMicrotasks();
  expect(call.outcome).toBe(expectedOutcome);
});

test("shows no edits if the gateway refuses the subscription", async () => {
  const { socket, states, insertValue } = await openList();
  insertValue("b");
  await socket.takeMessages();
  socket.emitMessage({ type: "error", id: MUTATIONS_ID, code: "unknown_query", message: "" });
  socket.emitUpdate([1, 6], buildInsert("b"), buildCount(2));
  expect(states).toEqual(["a 1", "ab 2", "a 1", "ab 2"]);
});

test("keeps the keys and objects of edited rows, and survives an edit that throws", async () => {
  const { client, socket, results, call } = await startInsert();
  const reportError = vi.spyOn(globalThis, "queueMicrotask").mockImplementation(() => undefined);
  onTestFinished(() => reportError.mockRestore());
  const optimistic = (editQuery: EditQuery) => {
    editQuery("list", (list) => {
      list.delete(Boolean);
      throw new Error("a mistake");
    });
    editQuery("list", (list) => {
      list.update((row) => row.value === "a", { value: "z" });
      list.sort((left, right) => (left.value as string).localeCompare(right.value as string));
    });
  };
  const outcome = client.mutate({ optimistic, send: () => new Promise(() => undefined) }).catch(String);
  const edited = results.at(-1);
  expect(edited).toMatchObject({ rows: [{ value: "b" }, { value: "z" }], keys: ["optimistic:1:0:0", "k0"] });
  socket.emitUpdate([1, 6], buildInsert("x"));
  expect(results.at(-1)?.rows?.[0]).toBe(edited?.rows?.[0]);
  expect(results.at(-1)?.rows?.[2]).toBe(edited?.rows?.[1]);
  expect(reportError).toHaveBeenCalled();
  client.close();
  expect([await outcome, call.outcome]).toEqual(["LiveError: the client is closed", "closed"]);
});
