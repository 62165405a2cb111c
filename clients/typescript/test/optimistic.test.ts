/** Every rendered state of optimistic writes in Chromium, against `livejoin up`, while another writer changes the same list. */

import { join } from "node:path";
import { buildSync } from "esbuild";
import type { Browser } from "playwright-core";
import { beforeAll, expect, onTestFinished, test } from "vitest";

import { postToPrimary, readManifest, signToken, startCluster } from "./support/cluster.js";
import type { Write } from "./support/mutation-page.js";
import { launchChromium } from "./support/processes.js";

const SCHEMA = "CREATE TABLE cards (id integer PRIMARY KEY, owner text NOT NULL, title text NOT NULL);";
const QUERIES = `
-- name: cards
SELECT id, title FROM cards WHERE owner = :jwt_sub ORDER BY id;
-- name: card_count
SELECT count(*) FROM cards WHERE owner = :jwt_sub;
`;
const OTHER_PREFIX = "other ";

let browser: Browser;
let script: string;
let nextCardId = 1;

beforeAll(() => startCluster(SCHEMA, QUERIES));

beforeAll(async () => {
  const entryPoints = [join(import.meta.dirname, "support/mutation-page.tsx")];
  script = buildSync({ entryPoints, bundle: true, format: "esm", write: false }).outputFiles[0]?.text ?? "";
  browser = await launchChromium();
  return () => browser.close();
});

interface BackendRequest {
  mutationId: string;
  respond: () => void;
  fail: (error: Error) => void;
}

async function openPage(owner: string) {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  const requests: BackendRequest[] = [];
  const receiveRequest = (mutationId: string) =>
    new Promise<void>((respond, fail) => requests.push({ mutationId, respond, fail }));
  await page.exposeFunction("sendToBackend", receiveRequest);
  const url = readManifest().gateway_urls[0] as string;
  await page.goto(`${url}/?${new URLSearchParams({ url, token: signToken(owner) })}`);
  await page.addScriptTag({ content: script, type: "module" });
  await page.locator("output", { hasText: "0" }).waitFor();

  function commitWrite({ op, id, title }: Write, mutation_id?: string) {
    const members = {
      insert: { row: { id, owner, title } },
      update: { key: { id }, set: { title } },
      delete: { key: { id } },
    };
    return postToPrimary("transactions", { operations: [{ op, table: "cards", ...members[op] }], mutation_id });
  }

  /** Returns once the page shows the other writer's commit, and thus all earlier ones. */
  async function commitOtherWrite() {
    const [id, title] = [nextCardId, `${OTHER_PREFIX}${nextCardId++}`];
    const version = await commitWrite({ op: "insert", id, title });
    await page.getByText(title, { exact: true }).waitFor();
    return version;
  }

  async function startWrite(write: Write) {
    const outcome = page.evaluate((write) => writeCard(write), write);
    await expect.poll(() => requests.length).toBe(1);
    const request = requests.pop() as BackendRequest;
    return { ...request, outcome, commit: () => commitWrite(write, request.mutationId) };
  }

  /** Returns each successive list of the page's own titles. Every state must have the right count. */
  async function readOwnTitles() {
    await page.evaluate(() => new Promise(requestAnimationFrame));
    const states = await page.evaluate(() => pageStates);
    expect(states.filter(({ titles, count }) => titles.length !== count)).toEqual([]);
    const lists = states.map(({ titles }) => titles.filter((title) => !title.startsWith(OTHER_PREFIX)).join());
    return lists.filter((list, index) => list !== lists[index - 1]);
  }
  return { commitOtherWrite, startWrite, readOwnTitles };
}

function listWrites(): Write[] {
  const id = nextCardId++;
  return [
    { op: "insert", id, title: "new" },
    { op: "update", id, title: "edited" },
    { op: "delete", id },
  ];
}

test.each(["at once", "after the update", "after a reconnect"])(
  "each write shows once if its response arrives %s",
  async (time) => {
    const { commitOtherWrite, startWrite, readOwnTitles } = await openPage(time);
    const expectedTitles = [""];
    for (const write of listWrites()) {
      const { commit, respond, outcome } = await startWrite(write);
      expectedTitles.push(write.title ?? "");
      expect(await readOwnTitles()).toEqual(expectedTitles);
      await commitOtherWrite();
      if (time === "after a reconnect")
        process.kill(readManifest().nodes.find(({ role }) => role === "gateway")?.pid as number, "SIGKILL");
      await commit();
      if (time !== "at once") await commitOtherWrite();
      respond();
      expect(await outcome).toBe("saved");
    }
    await commitOtherWrite();
    expect(await readOwnTitles()).toEqual(["", "new", "edited", ""]);
  },
);

test("a write is undone once after a failure, a rewind, or a response without a commit", async () => {
  const { commitOtherWrite, startWrite, readOwnTitles } = await openPage("failures");
  const failed = await startWrite({ op: "insert", id: nextCardId++, title: "failed" });
  const [timeline, position] = await commitOtherWrite();
  failed.fail(new Error("status 500"));
  expect(await failed.outcome).toContain("status 500");

  const rewound = await startWrite({ op: "insert", id: nextCardId++, title: "rewound" });
  await rewound.commit();
  await commitOtherWrite();
  await postToPrimary("admin/rewind", { timeline, position });
  expect(await rewound.outcome).toBe("outcome_unknown");

  const lost = await startWrite({ op: "insert", id: nextCardId++, title: "lost" });
  lost.respond();
  expect(await lost.outcome).toBe("outcome_unknown");
  expect(await readOwnTitles()).toEqual(["", "failed", "", "rewound", "", "lost", ""]);
});
