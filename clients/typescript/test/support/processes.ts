/** Runs the real `livejoin` binary, from `LIVEJOIN_BINARY` or else from Cargo's debug directory. */

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { resolve } from "node:path";
import { type Browser, chromium } from "playwright-core";

export const PACKAGE_DIRECTORY = resolve(import.meta.dirname, "../..");
export const BINARY_PATH = process.env.LIVEJOIN_BINARY ?? resolve(PACKAGE_DIRECTORY, "../../target/debug/livejoin");

/** Starts the binary, and waits until its standard error matches `readyPattern`. */
export async function startLivejoin(args: string[], readyPattern: RegExp, env: NodeJS.ProcessEnv = {}) {
  if (!existsSync(BINARY_PATH)) throw new Error(`${BINARY_PATH} does not exist; run "cargo build -p livejoin"`);
  const child = spawn(BINARY_PATH, args, { env, stdio: ["ignore", "ignore", "pipe"] });
  const exit = once(child, "exit");
  process.once("exit", () => child.kill());
  let output = "";
  const match = await new Promise<RegExpExecArray>((resolve, reject) => {
    child.stderr.on("data", (chunk) => {
      const match = readyPattern.exec((output += String(chunk)));
      if (match) resolve(match);
    });
    exit.then(() => reject(new Error(`livejoin ${args.join(" ")} exited:\n${output}`)), reject);
  });
  async function stopProcess(): Promise<void> {
    child.kill();
    await exit;
  }
  return { match, stopProcess };
}

/** Launches the browser at `CHROMIUM_PATH`, or else the `chromium` on the path. */
export function launchChromium(): Promise<Browser> {
  const executablePath = process.env.CHROMIUM_PATH ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}
