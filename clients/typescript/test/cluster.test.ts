/** The client on Node.js against `livejoin up`. */

import { LiveClient, type ResetEvent, type TokenSource, type Version } from "livejoin";
import { beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";

import { postToPrimary, readManifest, signToken, startCluster } from "./support/cluster.js";

const SCHEMA = `CREATE TABLE notes (id bigint PRIMARY KEY, owner text NOT NULL, body text NOT NULL DEFAULT '', cost numeric, edited_at timestamptz);`;
const QUERIES = `
-- name: notes
SELECT id, body FROM notes WHERE owner = :jwt_sub ORDER BY body, id;
-- name: shared_notes
-- allow: has_note
SELECT id, body FROM notes WHERE owner = 'shared';
-- name: has_note
SELECT 1 AS found FROM notes WHERE owner = :jwt_sub;
-- name: note
SELECT id, cost, edited_at FROM notes WHERE id = :id;
`;

beforeAll(() => startCluster(SCHEMA, QUERIES));

/** Returns a client that is subscribed to `notes`, once it has a result. */
async function connectClient(token: TokenSource) {
  const client = new LiveClient({ url: readManifest().gateway_urls, token, WebSocket });
  onTestFinished(() => client.close());
  const [statuses, resets] = [[] as string[], [] as ResetEvent[]];
  client.addResetListener((event) => resets.push(event));
  client.subscribe("notes", {}, ({ status }) => statuses.push(status));
  await expect.poll(() => statuses.length).toBeGreaterThan(1);
  return { client, statuses, resets, listBodies: () => client.getResult("notes", {}).rows?.map((row) => row.body) };
}

let nextNoteId = 1;

function insertNote(row: object): Promise<Version> {
  return postToPrimary("transactions", {
    operations: [{ op: "insert", table: "notes", row: { id: nextNoteId++, ...row } }],
  });
}

test("a client reads its own writes, in the database's text order", async () => {
  const { client, listBodies } = await connectClient(signToken("order"));
  expect(listBodies()).toEqual([]);
  for (const body of ["😀", "a", "\uFF61", "B"]) {
    await client.waitForVersion(await insertNote({ owner: "order", body }));
    expect(listBodies()).toContain(body);
  }
  // JavaScript's own comparison would put the emoji before U+FF61.
  expect(listBodies()).toEqual(["B", "a", "\uFF61", "😀"]);
});

test("large numbers keep every digit, and a live row equals a fetched one", async () => {
  const { client } = await connectClient(signToken("digits"));
  const params = { id: 9007199254740993n };
  client.subscribe("note", params, () => undefined);
  await expect.poll(() => client.getResult("note", params).rows).toEqual([]);
  const row = { id: "9007199254740993", cost: "12345678901234567890.10", edited_at: "2024-02-29T23:30:00.25+00:00" };
  const version = await insertNote({ ...row, owner: "digits" });
  expect((await client.fetchRows("note", params, { minimumVersion: version })).rows).toEqual([row]);
  await client.waitForVersion(version);
  expect(client.getResult("note", params).rows).toEqual([row]);
});

test("a forbidden query returns by itself when access is granted", async () => {
  const { client } = await connectClient(signToken("guest"));
  client.subscribe("shared_notes", {}, () => undefined);
  await expect.poll(() => client.getResult("shared_notes", {}).error?.code).toBe("forbidden");
  await insertNote({ owner: "guest" });
  await expect.poll(() => client.getResult("shared_notes", {}).rows).toEqual([]);
});

test("a killed gateway leaves stale rows, and the resume brings what was missed", async () => {
  await insertNote({ owner: "resume", body: "before" });
  const { client, statuses, resets, listBodies } = await connectClient(signToken("resume"));
  await expect.poll(listBodies).toEqual(["before"]);
  const row = client.getResult("notes", {}).rows?.[0];
  for (const { pid } of readManifest().nodes.filter(({ role }) => role === "gateway")) process.kill(pid, "SIGKILL");
  await client.waitForVersion(await insertNote({ owner: "resume", body: "during" }));
  expect([listBodies(), statuses.includes("stale"), resets]).toEqual([["before", "during"], true, []]);
  expect(client.getResult("notes", {}).rows?.[0]).toBe(row);
});

test("a rewind resets the result, and waitForVersion tells kept commits from discarded ones", async () => {
  const { client, resets, listBodies } = await connectClient(signToken("rewind"));
  const keptVersion = await insertNote({ owner: "rewind", body: "kept" });
  const discardedVersion = await insertNote({ owner: "rewind", body: "discarded" });
  await client.waitForVersion(discardedVersion);
  await client.waitForVersion(
    await postToPrimary("admin/rewind", { timeline: keptVersion[0], position: keptVersion[1] }),
  );
  expect(listBodies()).toEqual(["kept"]);
  expect(resets).toMatchObject([{ query: "notes", reason: "rewind" }]);
  // The new timeline reuses the discarded position.
  await client.waitForVersion(await insertNote({ owner: "rewind", body: "later" }));
  const outcomes = await Promise.allSettled([
    client.waitForVersion(keptVersion),
    client.waitForVersion(discardedVersion),
  ]);
  expect(outcomes).toMatchObject([{ status: "fulfilled" }, { reason: { code: "rewound" } }]);
});

test("a subscription outlives several short tokens", async () => {
  const getToken = vi.fn(() => signToken("expiry", 2));
  const { listBodies } = await connectClient(getToken);
  await expect.poll(() => getToken.mock.calls.length).toBeGreaterThan(3);
  getToken.mockImplementation(() => signToken("expiry"));
  await insertNote({ owner: "expiry", body: "late" });
  await expect.poll(listBodies).toEqual(["late"]);
});

test("refreshToken binds the query to new claims", async () => {
  await insertNote({ owner: "second", body: "of the second user" });
  let user = "first";
  const { client, resets, listBodies } = await connectClient(() => signToken(user));
  user = "second";
  await client.refreshToken();
  await expect.poll(listBodies).toEqual(["of the second user"]);
  expect(resets).toMatchObject([{ reason: "query_changed" }]);
});

test("errors carry the server's code and message", async () => {
  const { client } = await connectClient(signToken("errors"));
  client.subscribe("nots", {}, () => undefined);
  await expect.poll(() => client.getResult("nots", {}).error?.message).toContain("did you mean");
  await expect(client.fetchRows("note", {})).rejects.toMatchObject({ code: "invalid_params" });
  expect((await connectClient("not a token")).client.getResult("notes", {}).error?.code).toBe("unauthorized");
});
