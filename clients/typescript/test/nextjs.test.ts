/** `examples/nextjs` on PostgreSQL and `livejoin dev`, with packages that are installed outside the checkout. */

import { execFile } from "node:child_process";
import { chmodSync, cpSync, mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";

import { BINARY_PATH, PACKAGE_DIRECTORY, launchChromium, startProgram } from "./support/processes.js";

const EXAMPLE_DIRECTORY = join(PACKAGE_DIRECTORY, "../../examples/nextjs");
const UNPRIVILEGED_ID = 65_534;
const runProgram = promisify(execFile);

/** Returns the example's directory in a copy of the repository's layout, since its `package.json` refers to the client. */
async function installExample(root: string): Promise<string> {
  const [client, example] = [join(root, "clients/typescript"), join(root, "examples/nextjs")];
  for (const name of ["src", "package.json", "tsconfig.json", "tsconfig.build.json"])
    cpSync(join(PACKAGE_DIRECTORY, name), join(client, name), { recursive: true });
  symlinkSync(join(PACKAGE_DIRECTORY, "node_modules"), join(client, "node_modules"));
  const filter = (path: string) => !["node_modules", ".next", "state", "package-lock.json"].includes(basename(path));
  cpSync(EXAMPLE_DIRECTORY, example, { recursive: true, filter });
  await runProgram("npm", ["pack"], { cwd: client });
  await runProgram("npm", ["install", "--no-audit", "--prefer-offline"], { cwd: example });
  return example;
}

/** Returns the URL of a server that listens only on a socket in `directory`. */
async function startPostgres(directory: string): Promise<string> {
  const versions = readdirSync("/usr/lib/postgresql").map(Number);
  const getProgram = (name: string) => `/usr/lib/postgresql/${Math.max(...versions)}/bin/${name}`;
  mkdirSync(directory);
  chmodSync(directory, 0o777);
  const options = {
    cwd: directory,
    env: {},
    ...(process.getuid?.() === 0 && { uid: UNPRIVILEGED_ID, gid: UNPRIVILEGED_ID }),
  };
  await runProgram(
    getProgram("initdb"),
    ["data", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-sync"],
    options,
  );
  const args = ["-D", "data", "-k", directory, "--listen_addresses=", "--wal_level=logical", "--fsync=off"];
  onTestFinished(
    (await startProgram(getProgram("postgres"), args, /ready to accept connections/, options)).stopProcess,
  );
  const url = `postgresql://postgres@/postgres?host=${directory}`;
  const insert = "INSERT INTO todos (id, owner, title) VALUES (gen_random_uuid(), 'example-user', 'Read the docs')";
  await runProgram(getProgram("psql"), [url, "-f", join(EXAMPLE_DIRECTORY, "schema.sql"), "-c", insert]);
  return url;
}

test("the HTML has its rows, the tab resumes them, and a write shows once", { timeout: 600_000 }, async () => {
  const root = mkdtempSync(join(tmpdir(), "livejoin-nextjs-"));
  chmodSync(root, 0o755);
  onTestFinished(() => rmSync(root, { recursive: true }));
  const [cwd, DATABASE_URL] = await Promise.all([installExample(root), startPostgres(join(root, "postgres"))]);
  const secrets = { LIVEJOIN_JWT_SECRET: "a JWT secret for tests, with 32 bytes or more" };
  const args = ["dev", "--port=0", "--output=lib/queries.ts", `--postgres=${DATABASE_URL}`];
  const cluster = await startProgram(BINARY_PATH, args, /gateways +(\S+)\n/, { cwd, env: secrets });
  onTestFinished(cluster.stopProcess);
  const readTypes = (directory: string) => readFileSync(join(directory, "lib/queries.ts"), "utf8");
  expect(readTypes(EXAMPLE_DIRECTORY)).toBe(readTypes(cwd));

  const env = {
    ...secrets,
    DATABASE_URL,
    NEXT_PUBLIC_LIVEJOIN_URL: cluster.match[1],
    NEXT_TELEMETRY_DISABLED: "1",
    PATH: process.env.PATH,
  };
  const nextPath = join(cwd, "node_modules/.bin/next");
  await runProgram(nextPath, ["build"], { cwd, env });
  const server = await startProgram(nextPath, ["start", "--hostname=127.0.0.1", "--port=0"], /(http:\S+)[^]*Ready/, {
    cwd,
    env,
  });
  onTestFinished(server.stopProcess);
  const pageUrl = server.match[1] as string;
  expect(await (await fetch(pageUrl)).text()).toMatch(/<li>.*Read the docs.*<\/li>/);

  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  const [pageErrors, receivedFrames]: [Error[], string[]] = [[], []];
  page.on("pageerror", (error) => pageErrors.push(error));
  page.on("websocket", (socket) => socket.on("framereceived", ({ payload }) => receivedFrames.push(String(payload))));
  await page.goto(pageUrl);
  await page.locator("[data-status=live]").waitFor();
  expect(receivedFrames.join()).not.toContain("Read the docs");
  const states = await page.evaluateHandle(() => {
    const states: string[] = [];
    function recordState() {
      const state = Array.from(document.querySelectorAll("h1, li"), (element) => element.textContent.trim()).join();
      if (state !== states.at(-1)) states.push(state);
    }
    new MutationObserver(recordState).observe(document.body, { subtree: true, childList: true, characterData: true });
    return states;
  });
  const otherPage = await browser.newPage();
  await otherPage.goto(pageUrl);
  await page.getByLabel("New todo").fill("Write a query");
  await page.keyboard.press("Enter");
  await otherPage.getByLabel("Write a query").waitFor();
  await otherPage.locator("[data-status=live]").waitFor();
  await otherPage.getByLabel("Read the docs").click();
  await page.getByText("Open: 1").waitFor();
  await page.getByLabel("Show done").click();
  await page.getByLabel("Read the docs").waitFor({ state: "detached" });
  const expectedStates = [
    "Open: 2,Read the docs,Write a query",
    "Open: 1,Read the docs,Write a query",
    "Open: 1,Write a query",
  ];
  expect([await states.jsonValue(), pageErrors]).toEqual([expectedStates, []]);

  // The response of a committed insert is lost.
  await page.route(`${pageUrl}/`, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.getByLabel("New todo").fill("Sent twice");
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("Sent twice").waitFor();
  await Promise.all([page.waitForResponse(`${pageUrl}/`), page.getByRole("button", { name: "Try again" }).click()]);
  await page.getByLabel("New todo").fill("After the retry");
  await page.keyboard.press("Enter");
  await otherPage.getByLabel("After the retry").waitFor();
  expect([await otherPage.getByLabel("Sent twice").count(), await page.getByText("Not saved").count()]).toEqual([1, 0]);
});
