/** Runs the real `livejoin` binary, from `LIVEJOIN_BINARY` or else from Cargo's debug directory. */

import { type SpawnOptions, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { resolve } from "node:path";
import { type Browser, chromium } from "playwright-core";
import puppeteer from "puppeteer-core";

export const PACKAGE_DIRECTORY = resolve(import.meta.dirname, "../..");
export const BINARY_PATH = process.env.LIVEJOIN_BINARY ?? resolve(PACKAGE_DIRECTORY, "../../target/debug/livejoin");

/** Starts the binary, and waits until its output matches `readyPattern`. */
export async function startLivejoin(args: string[], readyPattern: RegExp, env: NodeJS.ProcessEnv = {}) {
  if (!existsSync(BINARY_PATH)) throw new Error(`${BINARY_PATH} does not exist; run "cargo build -p livejoin"`);
  return startProgram(BINARY_PATH, args, readyPattern, { env });
}

/** Starts `program`, and waits until its output matches `readyPattern`. */
export async function startProgram(program: string, args: string[], readyPattern: RegExp, options: SpawnOptions) {
  const child = spawn(program, args, { ...options, stdio: ["ignore", "pipe", "pipe"] });
  const exit = once(child, "exit");
  process.once("exit", () => child.kill());
  let output = "";
  const match = await new Promise<RegExpExecArray>((resolve, reject) => {
    function handleChunk(chunk: unknown) {
      const match = readyPattern.exec((output += String(chunk)));
      if (match) resolve(match);
    }
    for (const stream of [child.stdout, child.stderr]) stream.on("data", handleChunk);
    exit.then(() => reject(new Error(`${program} ${args.join(" ")} exited:\n${output}`)), reject);
  });
  async function stopProcess(): Promise<void> {
    child.kill();
    await exit;
  }
  return { match, stopProcess };
}

const findExecutable = (name: string) => execFileSync("which", [name], { encoding: "utf8" }).trim();
const findChromium = () => process.env.CHROMIUM_PATH ?? findExecutable("chromium");
const CHROMIUM_ARGS = ["--disable-gpu", "--disable-quic"];

/** Launches the browser at `CHROMIUM_PATH`, or else the `chromium` on the path. */
export function launchChromium(): Promise<Browser> {
  return chromium.launch({ executablePath: findChromium(), args: CHROMIUM_ARGS });
}

/** Playwright drives only its own build of Firefox. Puppeteer drives the one at `FIREFOX_PATH`, or else `firefox-esr`. */
export function launchWithPuppeteer(browser: "chrome" | "firefox", extraPrefsFirefox = {}) {
  const options =
    browser === "chrome"
      ? { executablePath: findChromium(), args: [...CHROMIUM_ARGS, "--no-sandbox"] }
      : { executablePath: process.env.FIREFOX_PATH ?? findExecutable("firefox-esr") };
  return puppeteer.launch({ browser, extraPrefsFirefox, timeout: 150_000, ...options });
}
