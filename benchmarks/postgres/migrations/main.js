// Runs migrations on a fresh PostgreSQL database under steady writes, and reports what each costs the open tabs.
// Needs Node.js 22 and PostgreSQL's server programs. docs/benchmarks/postgres.md has the method.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import * as fs from "node:fs";
import { createServer } from "node:net";
import { availableParallelism, loadavg, tmpdir } from "node:os";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";

import { runProcess, signalProcesses, startProcess, waitUntil } from "../processes.js";
import { Measurements, Tab } from "./tabs.js";

const ALL_CORES = `0-${availableParallelism() - 1}`;
const TABLES = ["issues", "comments", "events"];
const UNPRIVILEGED_ID = 65534;
const TIMEOUT_MS = 600_000;
const DELAY_MAX_MS = 2000;
const OPEN_TRANSACTION_MS = 5000;
const NOW_SQL = "(extract(epoch FROM clock_timestamp()) * 1000)::bigint";
const ADDED_QUERY = "SELECT id, priority FROM issues WHERE team_id = :jwt_team_id AND list_id = 0;";

const { values: options } = parseArgs({
  options: {
    rows: { type: "string", default: "10000000" },
    tabs: { type: "string", default: "1000" },
    "writes-per-table": { type: "string", default: "200" },
    only: { type: "string", default: "" },
    directory: { type: "string", default: tmpdir() },
    livejoin: { type: "string", default: `${import.meta.dirname}/../../../target/release/livejoin` },
  },
});
const rowCount = Number(options.rows);
const teamCount = Number(options.tabs);
const directory = fs.mkdtempSync(`${options.directory}/livejoin-migrations-`);
const binaryDirectory =
  process.env.PG_BINDIR ?? `/usr/lib/postgresql/${fs.readdirSync("/usr/lib/postgresql").at(-1)}/bin`;
const serverOptions = { cwd: directory, ...(process.getuid() === 0 && { uid: UNPRIVILEGED_ID, gid: UNPRIVILEGED_ID }) };
const port = await findFreePort();
const getUrl = (database = "postgres") => `postgresql://postgres@127.0.0.1:${port}/${database}`;
process.env.LIVEJOIN_JWT_SECRET = crypto.randomUUID();

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

function buildPsqlCommand(database) {
  return [`${binaryDirectory}/psql`, getUrl(database), "-qXAt", "--set=ON_ERROR_STOP=1"];
}

function execute(sql) {
  return runProcess(ALL_CORES, [...buildPsqlCommand(), "--command", sql]);
}

/** Runs `action` while a transaction that has executed `sql` is open and idle, and then commits it. */
async function holdTransaction(database, sql, action) {
  const session = startProcess(ALL_CORES, buildPsqlCommand(database), { stdio: ["pipe", "pipe", "inherit"] });
  session.stdin.write(`BEGIN; ${sql}; SELECT 1;\n`);
  await once(session.stdout, "data");
  await action();
  session.stdin.end("COMMIT;\n");
  await once(session, "exit");
}

async function startDatabase() {
  if (serverOptions.uid) fs.chownSync(directory, serverOptions.uid, serverOptions.gid);
  const initdbOptions = ["--username=postgres", "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync"];
  await runProcess(ALL_CORES, [`${binaryDirectory}/initdb`, ...initdbOptions, "data"], serverOptions);
  const settings = `--port=${port} --listen_addresses=127.0.0.1 --unix_socket_directories= --wal_level=logical --fsync=off --shared_buffers=2GB --max_wal_size=4GB`;
  const command = [`${binaryDirectory}/pg_ctl`, "start", "--pgdata=data", "--log=postgres.log", "-o", settings];
  await runProcess(ALL_CORES, command, serverOptions);
  const variables = [`--set=row_count=${rowCount}`, `--set=team_count=${teamCount}`];
  await runProcess(ALL_CORES, [...buildPsqlCommand(), ...variables, `--file=${import.meta.dirname}/schema.sql`]);
}

/** Resolves to the URLs of the gateways. */
async function startLivejoin() {
  fs.cpSync(`${import.meta.dirname}/app`, `${directory}/app`, { recursive: true });
  const log = fs.openSync(`${directory}/livejoin.log`, "a");
  const command = [options.livejoin, "up", "--app=app", "--port=0", `--postgres=${getUrl()}`];
  startProcess(ALL_CORES, command, { cwd: directory, stdio: ["ignore", log, log] });
  await requireCondition("livejoin has started", () => fs.existsSync(`${directory}/state/cluster.json`));
  return JSON.parse(fs.readFileSync(`${directory}/state/cluster.json`)).gateway_urls;
}

function stopEverything() {
  signalProcesses("SIGKILL");
  if (fs.existsSync(`${directory}/data/postmaster.pid`)) {
    execFileSync(`${binaryDirectory}/pg_ctl`, ["stop", "--pgdata=data", "--mode=immediate"], serverOptions);
  }
  fs.rmSync(directory, { recursive: true, force: true, maxRetries: 5 });
}

async function requireCondition(description, condition) {
  if (await waitUntil(condition, TIMEOUT_MS)) return;
  const log = fs.readFileSync(`${directory}/livejoin.log`, "utf8").slice(-3000);
  throw new Error(`timed out waiting until ${description}:\n${log}`);
}

/** Each table has its own writers, so that a lock on one does not hold up the writes to another. */
function startWriters() {
  return TABLES.map((table) => {
    const script = `\\set id random(0, ${10 * teamCount - 1})\nUPDATE ${table} SET touched_ms = ${NOW_SQL} WHERE id = :id;\n`;
    fs.writeFileSync(`${directory}/${table}.pgbench`, script);
    const rate = [`--rate=${options["writes-per-table"]}`, "--latency-limit=1000", `--time=${TIMEOUT_MS / 1000}`];
    const command = [`${binaryDirectory}/pgbench`, "--no-vacuum", "--client=2", ...rate];
    return startProcess(ALL_CORES, [...command, `--file=${directory}/${table}.pgbench`, getUrl()]);
  });
}

async function stopWriters(writers) {
  if (writers.some((writer) => writer.exitCode !== null)) throw new Error("a writer has failed");
  await Promise.all(writers.map((writer) => writer.kill() && once(writer, "exit")));
  const countSql = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'";
  await requireCondition("the writers have stopped", async () => Number(await execute(countSql)) === 0);
}

/** Returns the text of each query, by its name. */
function readQueries() {
  const parts = fs.readFileSync(`${directory}/app/queries.sql`, "utf8").split("-- name: ").slice(1);
  return new Map(parts.map((part) => [part.split("\n")[0], part.slice(part.indexOf("\n")).replace(";", "")]));
}

/** Waits until every tab has PostgreSQL's own result of every query. Nothing may write meanwhile. */
async function checkResults(tabs) {
  for (const [query, sql] of readQueries()) {
    // One scan computes the results of all teams, since the id of each row determines its team.
    const allTeamsSql = sql.replace("team_id = :jwt_team_id", "true");
    const rowSql = "SELECT json_agg(value) FROM json_each_text(to_json(result))";
    const rows = JSON.parse(
      await execute(`SELECT coalesce(json_agg((${rowSql}) ORDER BY id), '[]') FROM (${allTeamsSql}) result`),
    );
    const expectedRows = tabs.map(() => []);
    rows.forEach((row) => expectedRows[row[0] % teamCount].push(row));
    const isRight = (tab) => JSON.stringify(tab.listRows(query)) === JSON.stringify(expectedRows[tab.teamId]);
    await requireCondition(`every tab has PostgreSQL's result of ${query}`, () => tabs.every(isRight));
  }
}

/** Writes one row of `table` for each tab, and waits until all have it. */
async function waitForDelivery(tabs, table) {
  const startMs = Date.now();
  await execute(`UPDATE ${table} SET touched_ms = ${NOW_SQL} WHERE id < ${teamCount}`);
  const findList = (tab) => tab.subscriptions.find(({ query }) => query === `${table}_list`);
  const hasWrite = (tab) => findList(tab).touchedMsById.get(tab.teamId) >= startMs;
  await requireCondition(`every tab has a write to ${table}`, () => tabs.every(hasWrite));
}

async function deployQuery(tabs) {
  fs.appendFileSync(`${directory}/app/queries.sql`, `\n-- name: issues_priorities\n${ADDED_QUERY}\n`);
  await runProcess(ALL_CORES, [options.livejoin, "deploy", "--app=app"], { cwd: directory });
  await waitForDelivery(tabs, "issues");
  tabs.forEach((tab) => tab.subscribe("issues_priorities"));
}

function listMigrations(tabs) {
  const largeRowCount = rowCount / 10;
  const createStatement = (table, sql) => ({ table, name: sql, run: () => execute(sql) });
  const holdOtherDatabase = ({ table, name, run }) => ({
    table,
    name: `${name}, with a transaction open in another database`,
    run: () =>
      holdTransaction("other", "SELECT txid_current()", async () => {
        await run();
        await waitForDelivery(tabs, table);
      }),
  });
  const holdStatement = (table, sql) => ({
    table,
    name: `${sql}, open for ${OPEN_TRANSACTION_MS / 1000} s`,
    run: () => holdTransaction("postgres", sql, () => setTimeout(OPEN_TRANSACTION_MS)),
  });
  return [
    { table: "issues", name: "none", run: () => setTimeout(OPEN_TRANSACTION_MS) },
    createStatement("issues", "ALTER TYPE status ADD VALUE 'archived'"),
    createStatement("issues", "ALTER TABLE issues ALTER points SET DEFAULT 1"),
    createStatement("issues", "ALTER TABLE issues ALTER title SET STATISTICS 200"),
    createStatement("issues", "ALTER TABLE issues ALTER points SET NOT NULL"),
    createStatement("issues", "ALTER TABLE issues ALTER title TYPE varchar(200)"),
    createStatement("issues", "GRANT SELECT (title) ON issues TO auditor"),
    createStatement("events", "CREATE TABLE events_2 PARTITION OF events DEFAULT"),
    holdOtherDatabase(createStatement("issues", "ALTER TABLE issues ALTER title SET DEFAULT ''")),
    holdStatement("issues", "ALTER TABLE issues ADD note text"),
    holdStatement("issues", "GRANT SELECT ON issues TO auditor"),
    { table: "issues", name: "livejoin deploy of a query that reads a further column", run: () => deployQuery(tabs) },
    createStatement("issues", `UPDATE issues SET unread = 1 WHERE id < ${largeRowCount}`),
    createStatement("issues", `UPDATE issues SET points = points + 1 WHERE id < ${largeRowCount}`),
    {
      ...createStatement(
        "events",
        `TRUNCATE events; INSERT INTO events SELECT id, id % ${teamCount}, 0, 0 FROM generate_series(0, ${10 * teamCount - 1}) id`,
      ),
      name: "TRUNCATE events",
    },
    holdOtherDatabase(createStatement("issues", "ALTER TABLE issues ALTER points TYPE bigint USING points * 100")),
    { table: "issues", name: "none, while the replaced rows are deleted", run: () => setTimeout(OPEN_TRANSACTION_MS) },
  ];
}

/** Prints one row of the report, and resolves to whether the other tables met their requirement. */
async function measureMigration({ table, name, run }, tabs, measurements) {
  const writers = startWriters();
  await setTimeout(500);
  const startMs = Date.now();
  await run();
  const durationMs = Date.now() - startMs;
  for (const name of TABLES) await waitForDelivery(tabs, name);
  await stopWriters(writers);
  await checkResults(tabs);

  const own = measurements.takeTable(table);
  const others = TABLES.filter((name) => name !== table).map((name) => measurements.takeTable(name));
  const delayMaxMs = Math.max(...others.map((other) => other.delayMaxMs));
  const resetCount = others.reduce((sum, other) => sum + other.resetCount, 0);
  const formatSeconds = (milliseconds) => (milliseconds / 1000).toFixed(2);
  const cells = [name, formatSeconds(durationMs), formatSeconds(delayMaxMs), resetCount];
  console.log(`| ${[...cells, formatSeconds(own.delayMaxMs), own.resetCount, loadavg()[0].toFixed(0)].join(" | ")} |`);
  return delayMaxMs <= DELAY_MAX_MS && resetCount === 0;
}

process.on("exit", stopEverything);
["SIGINT", "SIGTERM"].forEach((signal) => process.on(signal, () => process.exit(1)));
await startDatabase();
const gatewayUrls = await startLivejoin();
const measurements = new Measurements();
const queries = [...readQueries().keys()];
const secret = process.env.LIVEJOIN_JWT_SECRET;
const tabs = Array.from({ length: teamCount }, (_, teamId) => {
  return new Tab({ gatewayUrl: gatewayUrls[teamId % gatewayUrls.length], secret, teamId, queries, measurements });
});
await checkResults(tabs);
TABLES.forEach((table) => measurements.takeTable(table));

console.log(
  "| Migration | Duration, s | Other tables: slowest delivery, s | Resets | Its table: slowest delivery, s | Resets | Load average |",
);
console.log("| --- | --- | --- | --- | --- | --- | --- |");
let isSuccessful = true;
for (const migration of listMigrations(tabs).filter(({ name }) => name.match(options.only))) {
  isSuccessful = (await measureMigration(migration, tabs, measurements)) && isSuccessful;
}
console.log(
  `\nEvery result was right. The other tables ${isSuccessful ? "had no" : "had a"} reset or delay above 2 s.`,
);
process.exit(isSuccessful ? 0 : 1);
