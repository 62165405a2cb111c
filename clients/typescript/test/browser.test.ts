/** The page of `livejoin demo` in headless Chromium. One tab runs the embedded bundle, and one a bundle with React. */

import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { type IncomingMessage, createServer, get } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser, Page, Route } from "playwright-core";
import { afterEach, beforeAll, beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";

import type { ClusterStatus } from "../demo/api.js";
import { BUNDLE_PATH, bundlePage } from "../demo/build.js";
import { PACKAGE_DIRECTORY, launchChromium, startLivejoin } from "./support/processes.js";

interface FrameRecord {
  frameCount: number;
  disagreements: string[];
}

const READY_PATTERN = /Open (\S+) in a browser.\nThe dashboard is at (\S+) with the token (\S+)\n/;

let dashboard: { url: string; token: string };
let browser: Browser;
let pageUrl: string;
let accessToken: string;
let temporaryDirectory: string;
let tabs: [Page, Page];
const pageErrors: Error[] = [];

beforeAll(async () => {
  temporaryDirectory = mkdtempSync(join(tmpdir(), "livejoin-browser-"));
  const { match, stopProcess } = await startLivejoin(["demo"], READY_PATTERN, { TMPDIR: temporaryDirectory });
  [pageUrl, accessToken] = (match[1] as string).split("/#") as [string, string];
  dashboard = { url: match[2] as string, token: match[3] as string };
  return () => stopProcess().then(() => rmSync(temporaryDirectory, { recursive: true }));
});

beforeEach(({ onTestFailed }) => {
  onTestFailed(async () => {
    for (const name of readdirSync(temporaryDirectory))
      console.error(readFileSync(join(temporaryDirectory, name, "nodes.log"), "utf8"));
    const status = await fetchStatus();
    console.error(JSON.stringify(status));
    // A remaining hold would fail every later test.
    for (const table of status.withheld_tables) await callApi("PUT", "withheld-streams", { table, is_withheld: false });
  });
});

beforeAll(async () => {
  browser = await launchChromium();
  tabs = await Promise.all([openTab(), openTab(bundlePage("react"))]);
  return () => browser.close();
});

async function openTab(script?: string): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1360, height: 680 } });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error));
  if (script) await page.route("**/app.js", (route) => route.fulfill({ body: script, contentType: "text/javascript" }));
  await page.goto(`${pageUrl}/#${accessToken}`);
  await page.locator(".count").first().waitFor();
  await page.evaluate(recordFrames);
  return page;
}

/** Runs in the page. Compares each column's cards with its count in every frame, and after every DOM change. */
function recordFrames(): void {
  const record: FrameRecord = { frameCount: 0, disagreements: [] };
  function compareCounts() {
    const columns = [...document.querySelectorAll(".column")];
    const cardCounts = columns.map((column) => column.querySelectorAll(".card").length).join();
    const counts = columns.map((column) => column.querySelector(".count")?.textContent).join();
    if (columns.length === 0 || cardCounts !== counts)
      record.disagreements.push(`cards ${cardCounts}, counts ${counts}`);
  }
  function handleFrame() {
    record.frameCount++;
    compareCounts();
    requestAnimationFrame(handleFrame);
  }
  new MutationObserver(compareCounts).observe(document.body, { subtree: true, childList: true, characterData: true });
  handleFrame();
  Object.assign(window, { record });
}

const readRecord = (page: Page) => page.evaluate(() => (window as unknown as { record: FrameRecord }).record);
const clickButton = (name: string) => tabs[0].getByRole("button", { name, exact: true }).click();
const clickCloseButton = (page: Page) => page.getByLabel("Close").click();
/** An optimistic card is disabled until its commit. */
const findCard = (page: Page, title: string) => page.locator(".card:enabled", { hasText: title });
const waitInBothTabs = (waitInTab: (page: Page) => Promise<unknown>) => Promise.all(tabs.map(waitInTab));
const waitForEvent = (page: Page, text: string) => page.getByRole("log").getByText(text).first().waitFor();
const saveScreenshot = (name: string) =>
  tabs[0].screenshot({ path: join(PACKAGE_DIRECTORY, "test-output", `${name}.png`) });

function callApi(method: string, path: string, body: object, origin = pageUrl): Promise<Response> {
  const headers = { origin, "content-type": "application/json", authorization: `Bearer ${accessToken}` };
  return fetch(`${pageUrl}/api/${path}`, { method, headers, body: JSON.stringify(body) });
}

async function fetchStatus(): Promise<ClusterStatus> {
  const headers = { authorization: `Bearer ${accessToken}` };
  return (await (await fetch(`${pageUrl}/api/status`, { headers })).json()) as ClusterStatus;
}

/** Returns the new timeline. */
async function rewindLog(): Promise<number> {
  const response = tabs[0].waitForResponse("**/api/rewind");
  await clickButton("Rewind the log");
  return ((await (await response).json()) as ClusterStatus).version[0];
}

async function submitText(page: Page, placeholder: string, text: string): Promise<void> {
  await page.getByPlaceholder(placeholder).first().fill(text);
  await page.keyboard.press("Enter");
}

/** The simulated traffic leaves new issues alone. */
async function createIssue(title: string): Promise<void> {
  await submitText(tabs[0], "New issue", title);
  await waitInBothTabs((page) => findCard(page, title).waitFor());
}

test("the committed bundle is current", () => {
  expect(readFileSync(BUNDLE_PATH, "utf8") === bundlePage("preact"), 'run "npm run build:demo"').toBe(true);
});

test("the printed token opens the printed dashboard", async () => {
  const headers = { authorization: `Bearer ${dashboard.token}` };
  const responses = await Promise.all([
    fetch(dashboard.url),
    fetch(new URL("../v1/cluster", dashboard.url), { headers }),
  ]);
  expect(responses.map(({ status }) => status)).toEqual([200, 200]);
});

describe("two tabs", () => {
  afterEach(async () => {
    for (const page of tabs) {
      const { frameCount } = await readRecord(page);
      await expect.poll(async () => (await readRecord(page)).frameCount).toBeGreaterThan(frameCount);
      expect((await readRecord(page)).disagreements).toEqual([]);
    }
    expect(pageErrors).toEqual([]);
  });

  test("follow one issue's edits", async () => {
    await createIssue("Support right-to-left text");
    await findCard(tabs[0], "Support right-to-left text").click();
    await submitText(tabs[0], "Title", "Support Arabic and Hebrew");
    await tabs[0].getByLabel("Status").selectOption("In review");
    await tabs[0].getByLabel("Assignee").selectOption("Priya Nair");
    await submitText(tabs[0], "Write a comment", "The layout is mirrored now.");
    const card = tabs[1].locator("[data-status=in_review] .card", { hasText: "Support Arabic and Hebrew" });
    await card.getByTitle("Priya Nair").waitFor();
    await expect.poll(() => card.getByTitle("Comments").textContent()).toBe("1");
    await tabs[0].getByText("The layout is mirrored now.").waitFor();
    await saveScreenshot("detail");
    await clickButton("Close");
  });

  test("filter, search and sort a list while the other tab adds to it", async () => {
    await createIssue("Zebra 100% stripes");
    await createIssue("Zebra 100 spots");
    const reader = tabs[1];
    const readTitles = () => reader.locator(".list-title").allTextContents();
    await reader.getByRole("button", { name: "Filter and search" }).click();
    await reader.getByLabel("search").fill("zebra 100");
    await expect.poll(readTitles).toEqual(["Zebra 100 spots", "Zebra 100% stripes"]);
    await reader.getByLabel("search").fill("100%");
    await expect.poll(readTitles).toEqual(["Zebra 100% stripes"]);
    await createIssue("Zoom to 100%");
    await expect.poll(readTitles).toEqual(["Zoom to 100%", "Zebra 100% stripes"]);
    await reader.getByLabel("order").selectOption("Title");
    await expect.poll(readTitles).toEqual(["Zebra 100% stripes", "Zoom to 100%"]);
    await reader.getByLabel("status").selectOption("In review");
    await reader.getByText("No issue matches.").waitFor();
    await reader.getByRole("button", { name: "Show the board" }).click();
  });

  test("follow a dragged card", async () => {
    await clickButton("Pause traffic");
    await waitForEvent(tabs[0], "Paused the traffic");
    await createIssue("Print a board");
    await findCard(tabs[0], "Print a board").dragTo(tabs[0].locator("[data-status=todo] h2"));
    await tabs[1].locator("[data-status=todo] .card", { hasText: "Print a board" }).waitFor();
    await clickButton("Resume traffic");
  });

  test("wait while a stream with a change is held, and catch up after its release", async () => {
    await createIssue("Snooze notifications");
    await findCard(tabs[1], "Snooze notifications").click();
    await tabs[1].getByPlaceholder("Write a comment").waitFor();
    await clickButton("Hold comments");
    await waitForEvent(tabs[0], "Holding the comments stream");
    await submitText(tabs[1], "Write a comment", "This comment is delayed.");
    const readLag = async () => parseInt(await tabs[0].locator("[data-table=comments] .lag").innerText());
    await expect.poll(readLag).toBeGreaterThan(60);
    expect(await tabs[1].locator(".saving").count()).toBe(1);
    expect(await findCard(tabs[0], "Snooze notifications").getByTitle("Comments").count()).toBe(0);
    await saveScreenshot("held-stream");
    await clickButton("Release comments");
    await findCard(tabs[0], "Snooze notifications").getByTitle("Comments").waitFor();
    await tabs[1].locator(".saving").waitFor({ state: "detached" });
    await tabs[1].keyboard.press("Escape");
  });

  test("say why a card waits during a hold, and do not send its pending title twice", async () => {
    await createIssue("Rename a swimlane");
    await createIssue("Duplicate a swimlane");
    await findCard(tabs[1], "Rename a swimlane").click();
    await tabs[1].getByLabel("Title").waitFor();
    // Both clicks precede the next status.
    await tabs[0].evaluate(() => {
      for (const table of ["comments", "users"])
        document.querySelector<HTMLElement>(`[data-table=${table}] button`)?.click();
    });
    await expect.poll(async () => (await fetchStatus()).withheld_tables.sort()).toEqual(["comments", "users"]);
    await tabs[0].locator("[data-table=comments][data-stalled=true]").waitFor();
    // The page shows the engine that is furthest ahead, and the other one could still answer before the held change.
    const isStalledOnAllEngines = async () =>
      (await fetchStatus()).engines.every(({ frontiers }) => frontiers?.comments.is_stalled);
    await expect.poll(isStalledOnAllEngines).toBe(true);
    await findCard(tabs[0], "Duplicate a swimlane").click();
    await tabs[0].getByText(/^Waiting, because .* is behind/).waitFor();
    await tabs[0].getByRole("heading", { name: "Duplicate a swimlane" }).waitFor();
    await submitText(tabs[0], "Write a comment", "Written during the hold.");
    await tabs[0].locator(".saving").waitFor();

    const response = tabs[1].waitForResponse((response) => response.request().method() === "PATCH");
    await submitText(tabs[1], "Title", "An older title");
    const path = new URL((await response).url()).pathname.replace("/api/", "");
    await callApi("PATCH", path, { title: "A newer title" });
    await tabs[1].getByLabel("Title").focus();
    await tabs[1].getByLabel("Title").blur();
    await clickButton("Release comments");
    await clickButton("Release users");
    await tabs[0].getByText("Written during the hold.").waitFor();
    await tabs[1].locator(".saving").waitFor({ state: "detached" });
    await findCard(tabs[1], "A newer title").waitFor();
    await waitInBothTabs((page) => page.keyboard.press("Escape"));
  });

  test.each([0, 1])(
    "keep typed text after a failed save, and move the focus with the panel in tab %i",
    async (index) => {
      const page = tabs[index] as Page;
      await createIssue(`Work offline ${index}`);
      await findCard(page, `Work offline ${index}`).press("Enter");
      await page.locator(".issue-detail:focus").waitFor();
      await page.route("**/api/issues/**", (route) => route.abort());
      await submitText(page, "Title", `Typed offline ${index}`);
      await submitText(page, "Write a comment", "A comment typed offline");
      await expect.poll(() => page.getByRole("alert").count()).toBe(2);
      await page.unroute("**/api/issues/**");
      for (const placeholder of ["Title", "Write a comment"]) await page.getByPlaceholder(placeholder).press("Enter");
      await page.locator(".comment", { hasText: "A comment typed offline" }).waitFor();
      await page.keyboard.press("Escape");
      await page.locator(".card:focus", { hasText: `Typed offline ${index}` }).waitFor();
    },
  );

  test.each([0, 1])(
    "keep failed edits when the panel closes, and ignore Escape in an input method in tab %i",
    async (index) => {
      const page = tabs[index] as Page;
      await createIssue(`Fail twice ${index}`);
      const card = findCard(page, `Fail twice ${index}`);
      await card.click();
      await page.getByLabel("Description").dispatchEvent("keydown", { key: "Escape", isComposing: true });
      await page.route("**/api/issues/**", (route) => route.abort());
      await page.getByLabel("Priority").selectOption("Low");
      await page.getByLabel("Description").fill("Typed before closing");
      await clickCloseButton(page);
      await card.getByText("An edit is not saved.").waitFor();
      await card.click();
      await expect.poll(() => page.getByRole("alert").count()).toBe(2);
      await page.unroute("**/api/issues/**");
      expect(await page.getByLabel("Description").inputValue()).toBe("Typed before closing");
      await page.getByLabel("Description").press("Enter");
      await page.getByRole("button", { name: "Try again" }).click();
      await findCard(tabs[1 - index] as Page, `Fail twice ${index}`)
        .getByText("Low")
        .waitFor();
      expect(await card.getByText("An edit is not saved.").count()).toBe(0);
      await clickCloseButton(page);
    },
  );

  test.each([0, 1])("move the focus in the render that opens or closes the panel in tab %i", async (index) => {
    await createIssue(`Type without a pause ${index}`);
    const focusedClasses = await findCard(tabs[index] as Page, `Type without a pause ${index}`).evaluate(
      async (card: HTMLElement) => {
        const readFocusAfterRender = (action: () => void) =>
          new Promise((resolve) => {
            const observer = new MutationObserver(() => resolve(document.activeElement?.className));
            observer.observe(document.querySelector("main") as Element, { childList: true });
            action();
          });
        return [
          await readFocusAfterRender(() => card.click()),
          await readFocusAfterRender(() => document.querySelector<HTMLElement>("[aria-label=Close]")?.click()),
        ];
      },
    );
    expect(focusedClasses).toEqual(["issue-detail", "card"]);
  });

  test.each([0, 1])("page through comments while new ones move them across pages in tab %i", async (index) => {
    const page = tabs[index] as Page;
    await createIssue(`Discuss paging ${index}`);
    const card = findCard(page, `Discuss paging ${index}`);
    const path = `issues/${await card.getAttribute("data-id")}/comments`;
    let commentCount = 0;
    const addComments = async (count: number) => {
      for (let added = 0; added < count; added++) await callApi("POST", path, { body: String(++commentCount) });
    };
    await addComments(61);
    await card.click();
    await page.locator(".comment").first().waitFor();
    const lists = await page.evaluateHandle(() => {
      const lists: number[][] = [];
      const readList = () => [...document.querySelectorAll(".comment p")].map((body) => Number(body.textContent));
      const panel = document.querySelector(".issue-detail") as Element;
      new MutationObserver(() => lists.push(readList())).observe(panel, { subtree: true, childList: true });
      return lists;
    });
    for (const rowCount of [40, 60, 80, 93]) {
      await Promise.all([addComments(8), page.getByText("Show older comments").dispatchEvent("click")]);
      await expect.poll(() => page.locator(".comment").count()).toBe(rowCount);
    }
    const isBroken = (list: number[]) => list.length < 20 || list.some((number, index) => number + index !== list[0]);
    expect((await lists.jsonValue()).filter(isBroken)).toEqual([]);
    expect(await page.getByText("Show older comments").count()).toBe(0);
    await page.keyboard.press("Escape");
  });

  test("continue through an engine kill and a gateway kill, without a reset", async () => {
    await clickButton("Kill an engine");
    await waitForEvent(tabs[0], "Killed engine-");
    await waitInBothTabs((page) => waitForEvent(page, "has restarted"));
    await createIssue("Created after the engine kill");
    await clickButton("Kill the gateway");
    await waitInBothTabs((page) => waitForEvent(page, "Disconnected"));
    await createIssue("Created after the gateway kill");
    for (const page of tabs) expect(await page.getByRole("log").innerText()).not.toContain("Reset");
  });

  test("stay stale while a resume or a first result waits for a held stream", async () => {
    await createIssue("Archive a project");
    const card = findCard(tabs[0], "Archive a project");
    await callApi("PUT", "withheld-streams", { table: "comments", is_withheld: true });
    await callApi("POST", `issues/${await card.getAttribute("data-id")}/comments`, { body: "This comment is held." });
    const waitForStatus = (page: Page, status: string) => page.locator(`.connection[data-status=${status}]`).waitFor();
    await waitInBothTabs((page) => waitForStatus(page, "stale"));
    const statuses = await tabs[0].locator(".connection").evaluateHandle((indicator: HTMLElement) => {
      const statuses: unknown[] = [];
      new MutationObserver(() => statuses.push(indicator.dataset.status)).observe(indicator, { attributes: true });
      return statuses;
    });
    await clickButton("Kill the gateway");
    await expect.poll(async () => (await statuses.jsonValue()).join()).toMatch(/reconnecting,(stale|connected)/);
    expect(await statuses.jsonValue()).not.toContain("connected");
    await waitInBothTabs((page) => page.locator(".connection[title*='is behind']").waitFor());

    const newTab = await browser.newPage();
    onTestFinished(() => newTab.close());
    await newTab.goto(`${pageUrl}/#${accessToken}`);
    await waitForStatus(newTab, "stale");
    await newTab.getByText(/^Waiting, because .* is behind/).waitFor();
    expect(await statuses.jsonValue()).not.toContain("connected");

    await callApi("PUT", "withheld-streams", { table: "comments", is_withheld: false });
    for (const page of [...tabs, newTab]) {
      await waitForStatus(page, "connected");
      expect(await findCard(page, "Archive a project").getByTitle("Comments").allTextContents()).toEqual(["1"]);
    }
  });

  test("get resets after a rewind, and lose the discarded edit", async () => {
    await createIssue("Discarded by the rewind");
    // Each click discards a fixed number of positions, so the traffic must not add more in between.
    await clickButton("Pause traffic");
    const isCardGone = async () => {
      const timeline = await rewindLog();
      await tabs[0].locator(".connection code", { hasText: new RegExp(`^${timeline}:`) }).waitFor();
      return (await findCard(tabs[0], "Discarded by the rewind").count()) === 0;
    };
    await expect.poll(isCardGone).toBe(true);
    await waitInBothTabs((page) => waitForEvent(page, "Reset of board (rewind)"));
    await waitInBothTabs((page) => findCard(page, "Discarded by the rewind").waitFor({ state: "detached" }));
    await clickButton("Resume traffic");
    await createIssue("Created after the rewind");
    await saveScreenshot("rewind");
  });

  test("show a stream that is held through a rewind as stalled, and recover after its release", async () => {
    await clickButton("Hold issues");
    const stalledStream = tabs[0].locator("[data-table=issues][data-stalled=true]");
    await stalledStream.waitFor();
    const timeline = await rewindLog();
    await tabs[0].locator(".chart .log code", { hasText: new RegExp(`^${timeline}:`) }).waitFor();
    await stalledStream.waitFor();
    await clickButton("Release issues");
    await stalledStream.waitFor({ state: "detached" });
    await createIssue("Created after the release");
  });

  test("are joined by a tab that was suspended during a gateway kill", async () => {
    const page = await openTab();
    onTestFinished(() => page.close());
    const session = await page.context().newCDPSession(page);
    // Playwright keeps pages visible, so Chromium does not freeze them. The debugger suspends all of a page's tasks too.
    await session.send("Debugger.enable");
    await Promise.all([
      new Promise((resolve) => session.once("Debugger.paused", resolve)),
      session.send("Debugger.pause"),
    ]);
    await clickButton("Kill the gateway");
    await createIssue("Created while a tab was suspended");
    await session.send("Debugger.resume");
    await expect.poll(() => findCard(page, "Created while a tab was suspended").count()).toBe(1);
    expect((await readRecord(page)).disagreements).toEqual([]);
  });

  test("show markup in a title as text", async () => {
    const title = '<img src="data:," onerror="document.title=1"><b>bold</b> &amp;';
    await createIssue(title);
    for (const page of tabs) {
      const element = findCard(page, title).locator(".title");
      expect([await element.textContent(), await element.locator("*").count()]).toEqual([title, 0]);
    }
  });

  test("are checked by a comparison that detects a wrong count", async () => {
    const page = await openTab();
    onTestFinished(() => page.close());
    await page.evaluate(() => document.querySelector(".count")?.append("0"));
    expect((await readRecord(page)).disagreements).not.toEqual([]);
  });
});

describe("failed writes and long lists", () => {
  /** Creates an issue, and opens its panel in a new tab. */
  async function openIssue(title: string, renderer = "preact"): Promise<Page> {
    const page = await openTab(renderer === "react" ? bundlePage("react") : undefined);
    onTestFinished(() => page.close());
    await createIssue(title);
    await findCard(page, title).click();
    return page;
  }

  /** Returns once `page` has all writes that were committed before the call. */
  async function waitForEarlierWrites(page: Page, markerTitle: string): Promise<void> {
    await page.locator(".saving").waitFor({ state: "detached" });
    await createIssue(markerTitle);
    await findCard(page, markerTitle).waitFor();
  }

  test("TOOL22: Escape undoes a title whose save has failed", async () => {
    const page = await openIssue("An original title");
    await page.route("**/api/issues/**", (route) => route.abort());
    await submitText(page, "Title", "A failed title");
    await page.getByRole("alert").waitFor();
    await page.unroute("**/api/issues/**");
    await findCard(tabs[0], "An original title").click();
    await submitText(tabs[0], "Title", "A later title");
    await findCard(page, "A later title").waitFor();
    await clickCloseButton(tabs[0]);
    await page.getByPlaceholder("Title").press("Escape");
    await waitForEarlierWrites(page, "After the failed title");
    const cards = await findCard(page, "A later title").filter({ hasNotText: "not saved" }).count();
    expect(cards).toBe(1);
  });

  test.each(["preact", "react"])("only Enter sends a failed title again, with %s", async (renderer) => {
    const page = await openIssue(`Fail and leave ${renderer}`, renderer);
    const title = page.getByPlaceholder("Title");
    await page.route("**/api/issues/**", (route) => route.abort());
    await submitText(page, "Title", "Never saved");
    await page.getByRole("alert").waitFor();
    await page.unroute("**/api/issues/**");
    await title.focus();
    await title.blur();
    await title.fill("Never saved, and edited");
    await title.press("Escape");
    await waitForEarlierWrites(page, `After leaving ${renderer}`);
    expect(await findCard(page, `Fail and leave ${renderer}`).filter({ hasNotText: "not saved" }).count()).toBe(1);
  });

  /** Returns a function that resolves to the page's first write, which waits until the test handles it. */
  async function holdFirstWrite(page: Page): Promise<() => Promise<Route>> {
    const routes: Route[] = [];
    await page.route("**/api/issues/**", (route) => (routes.push(route) > 1 ? route.continue() : undefined));
    return () => vi.waitUntil(() => routes[0], 60_000);
  }

  test("a delayed edit commits before the next one", async () => {
    const page = await openIssue("Edit twice");
    const waitForFirstWrite = await holdFirstWrite(page);
    await submitText(page, "Title", "The delayed title");
    await submitText(page, "Title", "The following title");
    await createIssue("During the delay");
    await (await waitForFirstWrite()).continue();
    await waitForEarlierWrites(page, "After the delay");
    expect(await findCard(tabs[0], "The following title").count()).toBe(1);
    expect(await page.getByRole("log").getByText("Your edit is committed").count()).toBe(2);
  });

  test("an edit that fails and arrives late neither hides nor overwrites the next one", async () => {
    const page = await openIssue("Arrive late");
    const waitForFirstWrite = await holdFirstWrite(page);
    await submitText(page, "Title", "The abandoned title");
    await submitText(page, "Title", "The replacing title");
    const route = await waitForFirstWrite();
    await route.abort();
    await findCard(tabs[0], "The replacing title").waitFor();
    const path = route.request().url().split("/api/")[1] as string;
    expect((await callApi("PATCH", path, { title: "The abandoned title" })).status).toBe(400);
    await waitForEarlierWrites(page, "After the late edit");
    expect(await page.getByPlaceholder("Title").inputValue()).toBe("The replacing title");
    expect(await page.getByRole("alert").count()).toBe(0);
  });

  test("the counts agree with the cards after the first of two moves fails", async () => {
    const page = await openIssue("Move twice");
    const waitForFirstWrite = await holdFirstWrite(page);
    for (const label of ["In progress", "In review"]) await page.getByLabel("Status").selectOption(label);
    await (await waitForFirstWrite()).abort();
    await tabs[0].locator("[data-status=in_review] .card", { hasText: "Move twice" }).waitFor();
    await waitForEarlierWrites(page, "After the second move");
    expect((await readRecord(page)).disagreements).toEqual([]);
  });

  test.each(["preact", "react"])(
    "comments that fail after their card is closed are kept, with %s",
    async (renderer) => {
      const page = await openIssue(`Close early ${renderer}`, renderer);
      const routes: Route[] = [];
      await page.route("**/api/issues/**", (route) => void routes.push(route));
      for (const text of ["The first text", "The second text"]) await submitText(page, "Write a comment", text);
      await clickCloseButton(page);
      for (const index of [0, 1]) await (await vi.waitUntil(() => routes[index], 60_000)).abort();
      await page.unroute("**/api/issues/**");
      await findCard(page, `Close early ${renderer}`).getByText("The second text").click();
      for (const text of ["The first text", "The second text"]) {
        await expect.poll(() => page.getByPlaceholder("Write a comment").inputValue()).toBe(text);
        await page.getByPlaceholder("Write a comment").press("Enter");
      }
      await expect
        .poll(() => page.locator(".comment p").allTextContents())
        .toEqual(["The second text", "The first text"]);
      expect(await page.locator(".failure").count()).toBe(0);
    },
  );

  test("the retry of an issue whose reply was lost stores it once", async () => {
    const page = await openTab();
    onTestFinished(() => page.close());
    await page.route("**/api/issues?*", (route) => route.fetch().then(() => route.abort()));
    await submitText(page, "New issue", "Created once");
    await page.getByRole("alert").waitFor();
    await page.unroute("**/api/issues?*");
    await page.getByPlaceholder("New issue").first().press("Enter");
    await waitForEvent(page, "Your edit is committed");
    expect([await findCard(page, "Created once").count(), await page.getByRole("alert").count()]).toEqual([1, 0]);
  });

  test("TOOL23: the retry of a comment whose reply was lost stores it once", async () => {
    const page = await openIssue("Lose a reply");
    await page.route("**/api/issues/**", (route) => route.fetch().then(() => route.abort()));
    await submitText(page, "Write a comment", "Sent twice");
    await page.getByRole("alert").waitFor();
    await page.unroute("**/api/issues/**");
    await page.getByPlaceholder("Write a comment").press("Enter");
    await waitForEarlierWrites(page, "After the retry");
    expect(await page.locator(".comment", { hasText: "Sent twice" }).count()).toBe(1);
  });

  test("TOOL24: a list of 51 issues shows all, or says that there are more", async () => {
    const page = await openTab();
    onTestFinished(() => page.close());
    for (let index = 0; index < 51; index++)
      await callApi("POST", "issues", { title: `One of many ${index}`, status: "done" });
    await page.getByRole("button", { name: "Filter and search" }).click();
    await page.getByLabel("search").fill("One of many");
    await page.locator(".list-title", { hasText: "One of many 50" }).waitFor();
    await page.locator(".list-title", { hasText: /^One of many 1$/ }).waitFor();
    expect(await page.locator(".issue-list").innerText()).toMatch(/One of many 0|\bmore\b/);
    await page.getByRole("button", { name: "Show more issues" }).click();
    await expect.poll(() => page.locator(".list-title").count()).toBe(51);
  });

  test("the rows of the previous filter are marked until the new ones arrive", async () => {
    const page = await browser.newPage();
    onTestFinished(() => page.close());
    let heldMessages: (() => void)[] | undefined;
    await page.routeWebSocket(/./, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((message) =>
        heldMessages ? heldMessages.push(() => server.send(message)) : server.send(message),
      );
    });
    await page.goto(`${pageUrl}/#${accessToken}`);
    await page.getByRole("button", { name: "Filter and search" }).click();
    await page.locator("ol[data-result=live] .list-title").first().waitFor();
    const messages: (() => void)[] = (heldMessages = []);
    await page.getByLabel("search").fill("SAML");
    await page.getByRole("status").getByText("Updating").waitFor();
    await page.locator("ol[data-result=stale] .list-title").first().waitFor();
    heldMessages = undefined;
    messages.forEach((sendMessage) => sendMessage());
    await expect.poll(() => page.locator("ol[data-result=live] .list-title").count()).toBe(1);
  });
});

describe("the demo's API", () => {
  test("cannot be driven, read or framed by another page", async () => {
    const server = createServer((_, response) =>
      response.setHeader("content-type", "text/html").end(`<iframe src="${pageUrl}"></iframe>`),
    );
    await once(server.listen(0, "127.0.0.1"), "listening");
    const page = await browser.newPage();
    onTestFinished(() => page.close().then(() => void server.close()));
    await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    expect(await page.frames()[1]?.title()).not.toContain("Wuxi Boards");

    const simpleResponse = page.waitForResponse(`${pageUrl}/api/kill-gateway`);
    const outcomes = await page.evaluate(async (url) => {
      const headers = { "content-type": "application/json" };
      const outcomes = await Promise.allSettled([
        fetch(`${url}/api/kill-gateway`, { method: "POST", mode: "no-cors" }),
        fetch(`${url}/api/traffic`, { method: "PUT", headers, body: '{"is_paused": true}' }),
        fetch(`${url}/api/session`, { method: "POST" }),
      ]);
      return outcomes.slice(1).map(({ status }) => status);
    }, pageUrl);
    expect([(await simpleResponse).status(), ...outcomes]).toEqual([403, "rejected", "rejected"]);
    expect((await fetchStatus()).is_traffic_paused).toBe(false);
  });

  test("refuses a request without the access token, and the page says so", async () => {
    for (const path of ["session", "kill-gateway", "kill-engine", "rewind", "issues"]) {
      const response = await fetch(`${pageUrl}/api/${path}`, { method: "POST", headers: { origin: pageUrl } });
      expect(response.status).toBe(401);
    }
    const page = await browser.newPage();
    onTestFinished(() => page.close());
    await page.goto(`${pageUrl}/#wrong`);
    await page.getByText("open the whole address").waitFor();
  });

  test("refuses a foreign Host and an opaque Origin", async () => {
    const [response] = (await once(get(pageUrl, { headers: { host: "rebound.test" } }), "response")) as [
      IncomingMessage,
    ];
    expect(response.resume().statusCode).toBe(403);
    expect((await callApi("POST", "session", {}, "null")).status).toBe(403);
  });

  test.each([
    [{ title: " " }, "title must have 1 to 200 characters"],
    [{ status: "closed" }, "status must be one of"],
    [{ assignee_id: 201 }, "assignee_id must be null or the id of a team member"],
    [{ team_id: 2 }, "team_id is not an editable column"],
  ])("refuses the edit %j", async (values, expectedMessage) => {
    const response = await callApi("PATCH", "issues/101", values);
    expect([response.status, await response.text()]).toEqual([400, expect.stringContaining(expectedMessage)]);
  });
});
