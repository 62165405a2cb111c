/** The operator's dashboard in headless Chromium, against `livejoin up`. */

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";

import { PACKAGE_DIRECTORY, launchChromium, startLivejoin } from "./support/processes.js";

const ADMIN_TOKEN = "an-admin-token-for-tests-with-32-bytes";
const MARKUP_NAME = "<img src=x onerror=alert(1)>";

test("requires the admin token, keeps names as text, and marks stale figures", async () => {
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
  await page.route("**/v1/cluster", async (route) => {
    const response = await route.fetch().catch(() => undefined);
    if (!response) return route.abort();
    const body = (await response.text()).replace(/"(engine-0|board)"/g, JSON.stringify(MARKUP_NAME));
    return route.fulfill({ response, body });
  });
  async function signIn(token: string) {
    await page.getByLabel("LIVEJOIN_ADMIN_TOKEN").fill(token);
    await page.keyboard.press("Enter");
  }

  await page.goto(match[1] as string);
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
