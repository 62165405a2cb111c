/** The client and its hooks in Chromium and in Firefox, against `livejoin up`. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buildSync } from "esbuild";
import type { Version } from "livejoin";
import type { Browser, Page } from "puppeteer-core";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";

import { postToPrimary, readManifest, signToken, startCluster } from "./support/cluster.js";
import { launchWithPuppeteer } from "./support/processes.js";

const SCHEMA = `CREATE TABLE cards (id bigint PRIMARY KEY, owner text NOT NULL, rank integer NOT NULL, title text, cost numeric);`;
const QUERIES = `
-- name: cards
SELECT id FROM cards WHERE owner = :jwt_sub ORDER BY rank, id LIMIT :limit;
-- name: titles
SELECT id, title, cost FROM cards WHERE owner = :jwt_sub ORDER BY title;
`;
const PAGE_SIZE = 10;

let pageUrl: string;
let nextCardId = 1;

beforeAll(() => startCluster(SCHEMA, QUERIES, ["--log-servers=1", "--primaries=1", "--gateways=2"]));

beforeAll(async () => {
  const entryPoints = [join(import.meta.dirname, "support/list-page.tsx")];
  const script = buildSync({ entryPoints, bundle: true, format: "esm", write: false }).outputFiles[0]?.text;
  const server = createServer(({ url }, response) => {
    if (url === "/page.js") response.setHeader("content-type", "text/javascript").end(script);
    else response.setHeader("content-type", "text/html").end(`<body><script type="module" src="page.js"></script>`);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  pageUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return () => void server.close();
});

const commitOperations = (operations: object[]) => postToPrimary("transactions", { operations });
const buildInsert = (row: object) => ({ op: "insert", table: "cards", row: { rank: 0, ...row } });
const waitForVersion = (page: Page, version: Version) =>
  page.evaluate((version) => client.waitForVersion(version).then(() => undefined), version);
const readIds = (page: Page) => page.evaluate(() => listStates.at(-1)?.ids);

describe.each(["chrome", "firefox"] as const)("in %s", (name) => {
  let browser: Browser;

  beforeAll(async () => {
    browser = await launchWithPuppeteer(name);
    return () => browser.close();
  });

  async function openPage(owner: string, expectedError?: RegExp): Promise<Page> {
    const page = await browser.newPage();
    const pageErrors: unknown[] = [];
    page.on("pageerror", (error) => expectedError?.test(String(error)) || pageErrors.push(error));
    onTestFinished(async () => {
      await page.close();
      expect(pageErrors).toEqual([]);
    });
    const params = new URLSearchParams({ token: signToken(owner), page_size: String(PAGE_SIZE) });
    for (const url of readManifest().gateway_urls) params.append("url", url);
    await page.goto(`${pageUrl}/?${params}`, { timeout: 120_000 });
    return page;
  }

  test("a tab stays live through a rolling restart of the gateways and engines", async () => {
    const owner = `${name} restart`;
    const page = await openPage(owner);
    await page.evaluate(() => void client.subscribe("titles", {}, ({ status }) => statuses.push(status)));
    const ids: number[] = [];
    async function addCard(): Promise<void> {
      ids.push(nextCardId++);
      await commitOperations([buildInsert({ id: ids.at(-1), owner })]);
      await expect.poll(() => readIds(page)).toEqual(ids);
    }
    await addCard();
    for (const [index, { role, pid, http_url }] of readManifest().nodes.entries()) {
      if (role !== "gateway" && role !== "engine") continue;
      process.kill(pid, "SIGTERM");
      await expect.poll(() => readManifest().nodes[index]?.pid).not.toBe(pid);
      await expect.poll(async () => (await fetch(`${http_url}/readyz`)).ok).toBe(true);
      await addCard();
    }
    expect(await page.evaluate(() => statuses.filter((status) => status !== "live"))).toEqual(["loading"]);
  });

  test("a list that loads pages while rows move across them always shows the first rows of its version", async () => {
    const owner = `${name} paging`;
    const ids = Array.from({ length: 6 * PAGE_SIZE }, () => nextCardId++);
    const history: { position: number; ids: number[] }[] = [];
    async function commitOrder(operations: object[]): Promise<Version> {
      const version = await commitOperations(operations);
      history.push({ position: version[1], ids: [...ids] });
      return version;
    }
    function moveCard(fromIndex: number, toIndex: number): Promise<Version> {
      const oldIds = [...ids];
      ids.splice(toIndex, 0, ...ids.splice(fromIndex, 1));
      const updates = ids.map((id, rank) => ({ op: "update", table: "cards", key: { id }, set: { rank } }));
      return commitOrder(updates.filter(({ key }, rank) => key.id !== oldIds[rank]));
    }
    let version = await commitOrder(ids.map((id, rank) => buildInsert({ id, owner, rank })));
    const page = await openPage(owner);
    await expect.poll(() => readIds(page)).toEqual(ids.slice(0, PAGE_SIZE));

    for (let rowCount = PAGE_SIZE; rowCount < ids.length; rowCount += PAGE_SIZE) {
      const lastIndex = ids.length - 1;
      // Cursor pages would repeat a row that leaves the loaded ones, and miss one that enters them.
      const moves = [
        [0, rowCount + 3],
        [rowCount + 5, 1],
        [rowCount - 1, rowCount],
        [lastIndex, 0],
        [2, lastIndex],
      ] as const;
      const loading = page.$eval("button", (button) => button.click());
      do {
        for (const [fromIndex, toIndex] of moves) version = await moveCard(fromIndex, toIndex);
      } while ((await readIds(page))?.length === rowCount);
      await loading;
    }
    await waitForVersion(page, version);
    await expect.poll(() => readIds(page)).toEqual(ids);
    expect(await page.$("button")).toBeNull();

    const states = await page.evaluate(() => listStates);
    for (const { version, ids } of states)
      expect(ids).toEqual(history.findLast(({ position }) => position <= version[1])?.ids.slice(0, ids.length));
    const rowCounts = states.map(({ ids }) => ids.length);
    expect(rowCounts.filter((count, index) => count !== rowCounts[index - 1])).toEqual([10, 20, 30, 40, 50, 60]);
  });

  test("live and fetched rows keep every digit and the database's text order", async () => {
    const owner = `${name} values`;
    const page = await openPage(owner);
    await page.evaluate(() => void client.subscribe("titles", {}, () => undefined));
    await expect.poll(() => page.evaluate(() => client.getResult("titles", {}).rows)).toEqual([]);
    // JavaScript's own comparison would put the emoji before U+FF61.
    const rows = ["B", "a", "\uFF61", "😀"].map((title) => {
      return { id: String(2n ** 60n + BigInt(nextCardId++)), title, cost: "12345678901234567890.10" };
    });
    let version: Version = [1, 0];
    for (const row of rows.toReversed()) version = await commitOperations([buildInsert({ ...row, owner })]);
    await waitForVersion(page, version);
    expect(await page.evaluate(() => client.getResult("titles", {}).rows)).toEqual(rows);
    const fetched = await page.evaluate(
      (minimumVersion) => client.fetchRows("titles", {}, { minimumVersion }),
      version,
    );
    expect(fetched.rows).toEqual(rows);
  });

  test("a list stays live through an additive deploy, and returns after a breaking one is undone", async () => {
    const owner = `${name} deploys`;
    const ids = [nextCardId++, nextCardId++];
    await commitOperations([buildInsert({ id: ids[0], owner })]);
    const page = await openPage(owner);
    await expect.poll(() => readIds(page)).toEqual(ids.slice(0, 1));
    await page.evaluate(() => void client.subscribe("cards", { limit: 5 }, ({ status }) => statuses.push(status)));
    const readStatuses = () => page.evaluate(() => statuses.filter((status, index) => status !== statuses[index - 1]));
    await expect.poll(readStatuses).toEqual(["loading", "live"]);
    const deployQueries = (queries: string, allowBreaking: boolean) =>
      postToPrimary("admin/deploy", { schema: SCHEMA, queries, allow_breaking: allowBreaking });

    const filteredQueries = QUERIES.replace("ORDER BY rank", "AND (:title::text IS NULL OR title = :title) $&");
    await deployQueries(filteredQueries.replace("SELECT", "-- default: :title = NULL\n$&"), false);
    await commitOperations([buildInsert({ id: ids[1], owner })]);
    await expect.poll(() => readIds(page)).toEqual(ids);
    expect(await readStatuses()).toEqual(["loading", "live"]);
    for (const state of await page.evaluate(() => listStates)) expect(state.ids[0]).toBe(ids[0]);
    expect((await page.evaluate(() => client.fetchRows("cards", { limit: 5 }))).rows).toHaveLength(2);

    await deployQueries(filteredQueries, true);
    await expect.poll(() => readIds(page)).toEqual([]);
    await deployQueries(QUERIES, true);
    await expect.poll(() => readIds(page)).toEqual(ids);
    await expect.poll(readStatuses).toEqual(["loading", "live", "error", "live"]);
  });

  test("a list resumes after its gateway is killed, and is reset by a rewind", async () => {
    const owner = `${name} faults`;
    const ids = [nextCardId++, nextCardId++];
    const keptVersion = await commitOperations([buildInsert({ id: ids[0], owner })]);
    // Firefox reports a refused WebSocket connection like an uncaught exception, and no script can prevent that.
    const page = await openPage(owner, /^Error: Firefox can’t establish a connection to the server at ws:/);
    await expect.poll(() => readIds(page)).toEqual(ids.slice(0, 1));
    await page.evaluate(() => {
      client.addResetListener(({ reason }) => statuses.push(reason));
      client.addChangeListener(() => statuses.push(client.getConnectionState().status));
    });
    const readStatuses = () => page.evaluate(() => [...new Set(statuses)].sort());
    for (const { pid } of readManifest().nodes.filter(({ role }) => role === "gateway")) process.kill(pid, "SIGKILL");
    await commitOperations([buildInsert({ id: ids[1], owner })]);
    await expect.poll(() => readIds(page)).toEqual(ids);
    expect(await readStatuses()).toEqual(["connected", "reconnecting"]);
    await postToPrimary("admin/rewind", { timeline: keptVersion[0], position: keptVersion[1] });
    await expect.poll(() => readIds(page)).toEqual(ids.slice(0, 1));
    expect(await readStatuses()).toEqual(["connected", "reconnecting", "rewind"]);
  });
});
