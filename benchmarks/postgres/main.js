// Measures one consumer of a fresh PostgreSQL database. Start it through `run`; docs/benchmarks/postgres.md has the method.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { chownSync, mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { networkInterfaces, tmpdir } from "node:os";
import { parseArgs } from "node:util";

import postgres from "postgres";

import { CORES, readCpuSeconds, runProcess, signalProcesses, startProcess, waitUntil } from "./processes.js";
import { SYSTEMS } from "./systems.js";

const USAGE =
  "usage: run [--seconds N] [--livejoin PATH] pg_recvlogical|livejoin|zero (COMMITS_PER_SECOND|max|backlog)...";
const TEAM_COUNT = 200;
const ISSUE_COUNT = 10_000;
const CLIENT_PROCESS_COUNT = 8;
const WRITER_COUNT = 32;
const WARM_UP_RATE = 200;
const UNPRIVILEGED_ID = 65534;
const CATCH_UP_TIMEOUT_MS = 60_000;
/** A step is sustained if both its p99 and the time to catch up after its last commit are within this. */
const LATENCY_MAX_MS = 2000;
const SERVER_SETTINGS = {
  wal_level: "logical",
  fsync: "off",
  shared_buffers: "2GB",
  max_wal_size: "20GB",
  max_connections: 300,
  unix_socket_directories: "",
};

const repositoryDirectory = `${import.meta.dirname}/../..`;
const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    seconds: { type: "string", default: "10" },
    livejoin: { type: "string", default: `${repositoryDirectory}/target/release/livejoin` },
  },
});
const [systemName, ...steps] = positionals;
if (!SYSTEMS[systemName] || Object.keys(networkInterfaces()).some((name) => name !== "lo")) throw new Error(USAGE);

const context = {
  directory: mkdtempSync(`${tmpdir()}/livejoin-postgres-benchmark-`),
  url: "postgresql://postgres@127.0.0.1:5432/postgres",
  binaryDirectory: process.env.PG_BINDIR ?? `/usr/lib/postgresql/${readdirSync("/usr/lib/postgresql").at(-1)}/bin`,
  exampleDirectory: `${repositoryDirectory}/examples/boards`,
  livejoinPath: options.livejoin,
};
const serverOptions = { uid: UNPRIVILEGED_ID, gid: UNPRIVILEGED_ID, cwd: context.directory };
const sql = postgres(context.url, { onnotice: () => {} });
process.env.LIVEJOIN_JWT_SECRET = crypto.randomUUID();

async function startDatabase() {
  const { directory, binaryDirectory, exampleDirectory } = context;
  chownSync(directory, UNPRIVILEGED_ID, UNPRIVILEGED_ID);
  const initdbOptions = ["--username=postgres", "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync"];
  await runProcess(CORES.database, [`${binaryDirectory}/initdb`, ...initdbOptions, "data"], serverOptions);
  const settings = Object.entries(SERVER_SETTINGS).map(([name, value]) => `--${name}=${value}`);
  const command = [
    `${binaryDirectory}/pg_ctl`,
    "start",
    "--pgdata=data",
    "--log=postgres.log",
    "-o",
    settings.join(" "),
  ];
  await runProcess(CORES.database, command, serverOptions);
  await sql.unsafe(readFileSync(`${exampleDirectory}/schema.sql`, "utf8"));
  await sql.unsafe(readFileSync(`${import.meta.dirname}/data.sql`, "utf8"));
}

function stopEverything() {
  signalProcesses("SIGKILL");
  execFileSync(`${context.binaryDirectory}/pg_ctl`, ["stop", "--pgdata=data", "--mode=immediate"], serverOptions);
  rmSync(context.directory, { recursive: true, maxRetries: 5 });
}

function startClients() {
  const teamIds = Array.from({ length: TEAM_COUNT }, (_, teamId) => teamId);
  return Array.from({ length: CLIENT_PROCESS_COUNT }, (_, index) => {
    const ownIds = teamIds.filter((teamId) => teamId % CLIENT_PROCESS_COUNT === index);
    const command = [process.execPath, `${import.meta.dirname}/clients.js`, systemName, ...ownIds.map(String)];
    return startProcess(CORES.clients, command, { stdio: ["ignore", "ignore", "inherit", "ipc"] });
  });
}

function callClients(clients, name, argument) {
  const callClient = async (client) => {
    client.send([name, argument]);
    return (await once(client, "message"))[0];
  };
  return Promise.all(clients.map(callClient));
}

/** Commits a last change to every board, and resolves to whether the consumer delivers it in time. */
async function waitForCatchUp(clients) {
  const title = `end ${Date.now()}`;
  await sql`UPDATE issues SET title = ${title} WHERE id IN (SELECT generate_series(0, ${ISSUE_COUNT - 1}::int, 50))`;
  const [{ lsn }] = await sql`SELECT pg_current_wal_flush_lsn() AS lsn`;
  const isSent = async () => (await sql`SELECT FROM pg_stat_replication WHERE sent_lsn >= ${lsn}`).count > 0;
  const isDelivered = async () =>
    (await callClients(clients, "countTitles", title)).reduce((a, b) => a + b) === TEAM_COUNT;
  return waitUntil(clients.length > 0 ? isDelivered : isSent, CATCH_UP_TIMEOUT_MS);
}

async function countWrongRows(clients) {
  const received = new Map((await callClients(clients, "listIssues")).flat());
  const expected = await sql`
    SELECT i.id::int, title, display_name, (SELECT count(*)::int FROM comments WHERE issue_id = i.id)
    FROM issues i JOIN users u ON u.id = assignee_id`.values();
  return expected.filter(([id, ...values]) => JSON.stringify(received.get(id)) !== JSON.stringify(values)).length;
}

function computePercentile(histograms, fraction) {
  const buckets = histograms.flatMap(Object.entries).sort(([a], [b]) => a - b);
  let remaining = fraction * buckets.reduce((sum, [, count]) => sum + count, 0);
  return Number(buckets.find(([, count]) => (remaining -= count) <= 0)?.[0] ?? 0);
}

/** Resolves to the number of commits. A `rate` that is not a number means no limit. */
async function runWriters(rate) {
  const output = await runProcess(CORES.database, [
    `${context.binaryDirectory}/pgbench`,
    ...["--no-vacuum", "--protocol=prepared", `--client=${WRITER_COUNT}`, "--jobs=8", `--time=${options.seconds}`],
    ...(Number(rate) ? [`--rate=${rate}`] : []),
    `--file=${import.meta.dirname}/transaction.pgbench`,
    context.url,
  ]);
  return Number(/actually processed: (\d+)/.exec(output)[1]);
}

/** In a `backlog` step the consumer is paused during the writes, and only the time after them counts. */
async function measureStep(step, { rootPid, readerPid }, clients) {
  const isBacklog = step === "backlog";
  await callClients(clients, "takeLatencies");
  if (isBacklog) process.kill(readerPid, "SIGSTOP");
  const [startCpuSeconds, startTime] = [readCpuSeconds(rootPid), Date.now()];
  const commitCount = await runWriters(step);
  const lastCommitTime = Date.now();
  if (isBacklog) process.kill(readerPid, "SIGCONT");
  const hasCaughtUp = await waitForCatchUp(clients);
  const [catchUpMs, seconds] = [
    Date.now() - lastCommitTime,
    (Date.now() - (isBacklog ? lastCommitTime : startTime)) / 1000,
  ];
  const cores = (readCpuSeconds(rootPid) - startCpuSeconds) / seconds;
  const latencies = isBacklog ? [] : await callClients(clients, "takeLatencies");
  const [p50, p99] = [0.5, 0.99].map((fraction) => computePercentile(latencies, fraction));
  const wrongCount = clients.length > 0 && hasCaughtUp ? await countWrongRows(clients) : 0;
  const rates = `written=${Math.round(commitCount / options.seconds)}/s consumed=${Math.round(commitCount / seconds)}/s`;
  const latency = p99 > 0 ? ` p50=${p50}ms p99=${p99}ms` : "";
  const outcome = hasCaughtUp ? `catch_up=${catchUpMs}ms wrong=${wrongCount}` : "timed out";
  console.log(`${systemName} ${step}: ${rates}${latency} cores=${cores.toFixed(1)} ${outcome}`);
  if (wrongCount > 0) process.exitCode = 1;
  return hasCaughtUp && Math.max(p99, catchUpMs) <= LATENCY_MAX_MS;
}

await startDatabase();
process.on("exit", stopEverything);
["SIGINT", "SIGTERM"].forEach((signal) => process.on(signal, () => process.exit(1)));
const service = await SYSTEMS[systemName](context);
const clients = systemName === "pg_recvlogical" ? [] : startClients();
if (!(await waitForCatchUp(clients))) {
  throw new Error(`no first results:\n${readFileSync(`${context.directory}/service.log`, "utf8").slice(-3000)}`);
}
await runWriters(WARM_UP_RATE);
await waitForCatchUp(clients);
let isSustained = true;
for (const step of steps) {
  // Higher rates are skipped after the first one that is not sustained.
  if (isSustained || !Number(step)) isSustained = await measureStep(step, service, clients);
}
process.exit();
