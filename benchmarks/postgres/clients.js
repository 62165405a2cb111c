// One process of clients: `node clients.js SYSTEM TEAM_ID...`. Each client keeps the board of one team.

import { createHmac } from "node:crypto";

const [system, ...teamIds] = process.argv.slice(2);

/** By issue id: [title, assignee name, comment count]. */
const issues = new Map();
/** Counts by whole milliseconds. */
let latencies = {};

/** An updated title is the time of its statement. */
function recordIssue(id, title, assigneeName, commentCount) {
  if (title !== issues.get(id)?.[0] && Number(title) > 0) {
    const latency = Math.max(0, Math.round(Date.now() - Number(title)));
    latencies[latency] = (latencies[latency] ?? 0) + 1;
  }
  issues.set(id, [title, assigneeName, commentCount]);
}

function signToken(claims) {
  const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const body = `${encode({ alg: "HS256", typ: "JWT" })}.${encode({ ...claims, exp: Math.floor(Date.now() / 1000) + 3600 })}`;
  return `${body}.${createHmac("sha256", process.env.LIVEJOIN_JWT_SECRET).update(body).digest("base64url")}`;
}

function connectToLivejoin(teamId) {
  const socket = new WebSocket("ws://127.0.0.1:7400/v1/live");
  const rows = new Map();
  let columns;
  socket.onopen = () => {
    socket.send(JSON.stringify({ type: "hello", token: signToken({ sub: "1", team_id: teamId }) }));
    socket.send(
      JSON.stringify({ type: "subscribe", subscriptions: [{ id: 1, query: "board", params: { project_id: 1 } }] }),
    );
  };
  const updateRow = (key, values) => {
    const row = Object.assign(rows.get(key) ?? {}, values);
    rows.set(key, row);
    recordIssue(row.id, row.title, row.assignee_name, row.comment_count);
  };
  socket.onmessage = ({ data }) => {
    for (const result of JSON.parse(data).results ?? []) {
      columns = result.columns ?? columns;
      for (const [key, values] of Object.entries(result.insert ?? {})) {
        updateRow(key, Object.fromEntries(columns.map(({ name }, index) => [name, values[index]])));
      }
      Object.entries(result.update ?? {}).forEach(([key, values]) => updateRow(key, values));
    }
  };
}

async function connectToZero(teamId) {
  const [{ Zero }, { schema, queries }] = await Promise.all([import("@rocicorp/zero"), import("./zero-board.js")]);
  const options = {
    cacheURL: "http://127.0.0.1:4848",
    storageKey: `team-${teamId}`,
    kvStore: "mem",
    logLevel: "error",
  };
  const zero = new Zero({ schema, ...options });
  zero.materialize(queries.board(teamId)).addListener((rows) => {
    rows.forEach((row) => recordIssue(row.id, row.title, row.assignee?.display_name, row.comments.length));
  });
}

const handlers = {
  countTitles: (title) => [...issues.values()].filter((issue) => issue[0] === title).length,
  listIssues: () => [...issues],
  takeLatencies: () => {
    const taken = latencies;
    latencies = {};
    return taken;
  },
};
process.on("message", ([name, argument]) => process.send(handlers[name](argument)));
process.on("disconnect", () => process.exit());
teamIds.map(Number).forEach(system === "zero" ? connectToZero : connectToLivejoin);
