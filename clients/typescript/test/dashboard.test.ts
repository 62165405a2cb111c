/** The operator's dashboard in headless Chromium, against `livejoin up`. */

import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";

import { BINARY_PATH, PACKAGE_DIRECTORY, launchChromium, startLivejoin } from "./support/processes.js";

const ADMIN_TOKEN = "an-admin-token-for-tests-with-32-bytes";
const MARKUP_NAME = "<img src=x onerror=alert(1)>";

async function startCluster() {
  const directory = mkdtempSync(join(tmpdir(), "livejoin-dashboard-"));
  const application = join(PACKAGE_DIRECTORY, "../../examples/boards");
  const args = ["up", `--app=${application}`, `--data-dir=${directory}`, "--port=0"];
  const { match, stopProcess } = await startLivejoin(args, /dashboard +(\S+) /, { LIVEJOIN_ADMIN_TOKEN: ADMIN_TOKEN });
  const browser = await launchChromium();
  onTestFinished(async () => {
    await Promise.all([browser.close(), stopProcess()]);
    rmSync(directory, { recursive: true });
  });
  const page = await browser.newPage();
  const pageErrors: Error[] = [];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => pageErrors.push(error));
  async function signIn(token: string) {
    await page.getByLabel("LIVEJOIN_ADMIN_TOKEN").fill(token);
    await page.keyboard.press("Enter");
  }
  const findEngine = () => {
    const text = readFileSync(join(directory, "cluster.json"), "utf8");
    const { nodes } = JSON.parse(text) as { nodes: { name: string; pid: number; http_url: string }[] };
    return nodes.find(({ name }) => name === "engine-1") as (typeof nodes)[number];
  };
  const isEngineReady = async () => (await fetch(`${findEngine().http_url}/readyz`).catch(() => undefined))?.ok;
  async function restartEngine() {
    const { pid } = findEngine();
    process.kill(pid, "SIGKILL");
    await expect.poll(() => findEngine().pid).not.toBe(pid);
    await expect.poll(isEngineReady).toBe(true);
  }
  await page.goto(match[1] as string);
  return { directory, page, pageErrors, restartEngine, signIn, stopProcess };
}

test("shows the restart of an engine that was killed 10 s earlier, in an open tab and in a new one", async () => {
  const { page, pageErrors, restartEngine, signIn } = await startCluster();
  const readCells = (name: string) =>
    page.locator("#nodes tbody tr", { hasText: name }).locator("td").allTextContents();
  const readRestartCounts = async () => [(await readCells("engine-0"))[6], (await readCells("engine-1"))[6]];
  await signIn(ADMIN_TOKEN);
  await expect.poll(readRestartCounts).toEqual(["0", "0"]);
  await restartEngine();
  await expect.poll(readRestartCounts).toEqual(["0", "1"]);
  await expect.poll(async () => (await readCells("engine-1"))[5]).toMatch(/^(\d{2,} s|\d+ min)$/);

  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
  await signIn(ADMIN_TOKEN);
  await expect.poll(readRestartCounts).toEqual(["0", "1"]);
  expect(pageErrors).toEqual([]);
});

test("shows restarts from before it was opened, and a crash loop is a problem", async () => {
  const { directory, page, pageErrors, restartEngine, signIn } = await startCluster();
  for (let restartCount = 0; restartCount < 3; restartCount++) await restartEngine();

  await signIn(ADMIN_TOKEN);
  const problem = "Restarted repeatedly within 5 minutes: engine-1 (3 times)";
  await page.getByText(problem).waitFor();
  const cells = page.locator("#nodes tbody tr", { hasText: "engine-1" }).locator("td");
  expect((await cells.allTextContents()).slice(5, 7)).toEqual([expect.stringMatching(/^\d+ (s|min)$/), "3"]);
  const env = { LIVEJOIN_ADMIN_TOKEN: ADMIN_TOKEN };
  const status = promisify(execFile)(BINARY_PATH, ["status", "--check", `--data-dir=${directory}`], { env });
  await expect(status).rejects.toMatchObject({ code: 1, stdout: expect.stringContaining(problem) as string });

  await cells.first().selectText();
  await page.getByText("is not updated while its text is selected").waitFor();
  await page.evaluate(() => getSelection()?.removeAllRanges());
  await page.getByText("is not updated while its text is selected").waitFor({ state: "hidden" });
  expect(pageErrors).toEqual([]);
});

test("requires the admin token, keeps names as text, and marks stale figures", async () => {
  const { page, pageErrors, signIn, stopProcess } = await startCluster();
  await page.route("**/v1/cluster", async (route) => {
    const response = await route.fetch().catch(() => undefined);
    if (!response) return route.abort();
    const body = (await response.text()).replace(/"(engine-0|board)"/g, JSON.stringify(MARKUP_NAME));
    return route.fulfill({ response, body });
  });
  await signIn(`“${ADMIN_TOKEN}”`);
  await page.getByText("This token has a non-ASCII character").waitFor();
  await signIn("a wrong token");
  await page.getByText("The node refused this token.").waitFor();
  await signIn(ADMIN_TOKEN);
  await page.getByRole("status").getByText("Healthy").waitFor();
  await expect.poll(() => page.locator("#nodes tbody tr").count()).toBe(8);
  await expect.poll(() => page.getByText(MARKUP_NAME, { exact: true }).count()).toBe(3);
  expect(await page.locator("img").count()).toBe(0);
  await page.getByLabel("Filter nodes").fill("log leader");
  await expect.poll(() => page.locator("#nodes tbody tr").count()).toBe(1);

  await stopProcess();
  await page.getByText("This node does not answer").waitFor();
  expect(await page.getByRole("status").textContent()).toBe("");
  expect(pageErrors).toEqual([]);
});
