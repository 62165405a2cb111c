/** One `livejoin up` per test file. */

import { createHmac } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Version } from "livejoin";
import { expect, vi } from "vitest";

import { startLivejoin } from "./processes.js";

const SECRETS = {
  LIVEJOIN_JWT_SECRET: "a JWT secret for tests, with 32 bytes or more",
  LIVEJOIN_ADMIN_TOKEN: "an-admin-token-for-tests-with-32-bytes",
};

interface Manifest {
  primary_urls: [string];
  gateway_urls: string[];
  nodes: { role: string; pid: number; http_url: string }[];
}

let directory: string;
export const readManifest = () => JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")) as Manifest;

/** Returns a function that stops the cluster. */
export async function startCluster(
  schema: string,
  queries: string,
  sizes = ["--log-servers=1", "--primaries=1", "--engines=1"],
): Promise<() => Promise<void>> {
  directory = mkdtempSync(join(tmpdir(), "livejoin-client-"));
  writeFileSync(join(directory, "schema.sql"), schema);
  writeFileSync(join(directory, "queries.sql"), queries);
  const args = ["up", `--app=${directory}`, `--data-dir=${directory}`, "--port=0", ...sizes];
  const { stopProcess } = await startLivejoin(args, /livejoin is ready/, SECRETS);
  return async () => {
    await stopProcess();
    rmSync(directory, { recursive: true });
  };
}

export function signToken(sub: string, lifetimeSeconds = 3_600): string {
  const parts = [{ alg: "HS256" }, { sub, exp: Math.ceil(Date.now() / 1000) + lifetimeSeconds }];
  const content = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${content}.${createHmac("sha256", SECRETS.LIVEJOIN_JWT_SECRET).update(content).digest("base64url")}`;
}

export async function postToPrimary(path: string, body: object): Promise<Version> {
  const headers = { authorization: `Bearer ${SECRETS.LIVEJOIN_ADMIN_TOKEN}`, "idempotency-key": crypto.randomUUID() };
  const sendRequest = async () => {
    const response = await fetch(`${readManifest().primary_urls[0]}/v1/${path}`, {
      method: "POST",
      headers,
      body: JSON.stringify(body),
    });
    return response.status !== 503 && ((await response.json()) as { version: Version });
  };
  const answer = await vi.waitUntil(sendRequest, { timeout: 60_000 });
  expect(answer).toHaveProperty("version");
  return answer.version;
}
