// The consumers under test. Each function starts one, and resolves to its root process and the process that reads the slot.

import { copyFileSync, existsSync, mkdirSync, openSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

import { CORES, SERVICE_CORE_COUNT, runProcess, startProcess, waitUntil } from "./processes.js";

const START_TIMEOUT_MS = 120_000;

function startService(directory, command, env = {}) {
  const log = openSync(`${directory}/service.log`, "a");
  return startProcess(CORES.service, command, { stdio: ["ignore", log, log], env: { ...process.env, ...env } });
}

async function waitForStart(directory, condition) {
  if (!(await waitUntil(condition, START_TIMEOUT_MS))) {
    throw new Error(`the service did not start:\n${readFileSync(`${directory}/service.log`, "utf8")}`);
  }
}

async function startRecvlogical({ directory, url, binaryDirectory }) {
  const command = [`${binaryDirectory}/pg_recvlogical`, `--dbname=${url}`, "--slot=benchmark"];
  await runProcess(CORES.service, [...command, "--create-slot", "--plugin=pgoutput"]);
  const options = ["--option=proto_version=1", "--option=publication_names=benchmark"];
  const { pid } = startService(directory, [
    ...command,
    "--start",
    "--file=/dev/null",
    "--fsync-interval=0",
    ...options,
  ]);
  return { rootPid: pid, readerPid: pid };
}

async function startLivejoin({ directory, url, livejoinPath, exampleDirectory }) {
  mkdirSync(`${directory}/app`);
  ["queries.sql", "livejoin.toml"].forEach((name) =>
    copyFileSync(`${exampleDirectory}/${name}`, `${directory}/app/${name}`),
  );
  const options = [`--app=${directory}/app`, `--data-dir=${directory}/state`, `--postgres=${url}`, "--primaries=1"];
  const { pid } = startService(directory, [livejoinPath, "up", ...options]);
  const manifestPath = `${directory}/state/cluster.json`;
  await waitForStart(directory, () => existsSync(manifestPath));
  const source = JSON.parse(readFileSync(manifestPath)).nodes.find((node) => node.role === "primary");
  return { rootPid: pid, readerPid: source.pid };
}

async function startZero({ directory, url }) {
  const { mustGetQuery } = await import("@rocicorp/zero");
  const { handleQueryRequest } = await import("@rocicorp/zero/server");
  const { schema, queries } = await import("./zero-board.js");
  const handler = (name, args) => mustGetQuery(queries, name).fn({ args });
  const serveQuery = async (request, response) => {
    const body = await handleQueryRequest({ handler, schema, query: {}, body: await json(request), userID: null });
    response.setHeader("content-type", "application/json").end(JSON.stringify(body));
  };
  createServer(serveQuery).listen(4800, "127.0.0.1");
  const { pid } = startService(directory, [`${import.meta.dirname}/node_modules/.bin/zero-cache`], {
    NODE_ENV: "production",
    ZERO_ADMIN_PASSWORD: crypto.randomUUID(),
    ZERO_APP_PUBLICATIONS: "benchmark",
    ZERO_LOG_LEVEL: "warn",
    // The change streamer and the replicator take the other two cores.
    ZERO_NUM_SYNC_WORKERS: String(Math.max(1, SERVICE_CORE_COUNT - 2)),
    ZERO_QUERY_URL: "http://127.0.0.1:4800/query",
    ZERO_REPLICA_FILE: `${directory}/replica.db`,
    ZERO_UPSTREAM_DB: url,
  });
  await waitForStart(directory, async () => (await fetch("http://127.0.0.1:4848/")).ok);
  return { rootPid: pid };
}

export const SYSTEMS = { pg_recvlogical: startRecvlogical, livejoin: startLivejoin, zero: startZero };
