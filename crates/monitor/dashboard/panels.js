// Renders the panels from a snapshot of GET /v1/cluster.

import { Chart } from "./chart.js";
import { createElement, createTable, replaceContent } from "./dom.js";
import {
  formatBytes,
  formatCores,
  formatCount,
  formatDuration,
  formatIdentifier,
  formatQuantity,
  formatUptime,
  formatVersion,
} from "./format.js";

const ROLES = ["log", "primary", "engine", "gateway"];
/** The lags in milliseconds from which a value has level 1, 2 and 3. */
const LAG_THRESHOLDS_MS = [50, 500, 2000];
/** Larger grids have tiles without labels. */
const LEADING_TENANT_COUNT = 3;
const LABELED_TILE_COUNT_MAX = { shard: 128, engine: 12 };
const DELAY_CAUSES = { missing_part: "a part is missing", loading: "its rows are loading" };

const createLatencyChart = (title, field) =>
  new Chart({
    title,
    format: formatDuration,
    series: ["p50", "p99"].map((name) => ({ name, getValue: (figures) => figures[field]?.[`${name}_ms`] })),
  });

const charts = [
  new Chart({
    title: "Commit rate",
    format: formatCount,
    series: [{ name: "commits/s", getValue: (figures) => figures.commits_per_s }],
  }),
  createLatencyChart("Commit to acknowledgement", "commit_latency"),
  createLatencyChart("Commit to delivery", "delivery_latency"),
  createLatencyChart("Subscribe to first result", "first_result_latency"),
  new Chart({
    title: "Deliveries",
    format: formatCount,
    series: [{ name: "changed results/s", getValue: (figures) => figures.deliveries_per_s }],
  }),
  new Chart({
    title: "Frontier lag",
    format: formatDuration,
    axisMinimum: 100,
    series: [{ name: "slowest engine", getValue: (figures) => figures.frontier_lag_ms }],
  }),
  new Chart({
    title: "Resets and violations",
    format: formatCount,
    series: [
      { name: "resets/s", getValue: (figures) => figures.resets_per_s },
      { name: "violations/s", getValue: (figures) => figures.frontier_violations_per_s },
    ],
  }),
  new Chart({
    title: "Memory",
    format: formatBytes,
    unitBase: 1024,
    series: ROLES.map((name) => ({ name, getValue: (figures) => figures.memory_bytes[name] })),
  }),
];
replaceContent(
  "charts",
  charts.map((chart) => chart.element),
);

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const createName = (name) => createElement("code", {}, name);
const createMuted = (text) => createElement("span", { class: "muted" }, text);
const createEventCount = (count) => (count > 0 ? createElement("b", {}, formatCount(count)) : createMuted("0"));
const createNumericColumn = (title, render) => ({ title, render, isNumeric: true });

function getLagClass(lagMs) {
  return lagMs == null ? "lag-unknown" : `lag-${LAG_THRESHOLDS_MS.filter((threshold) => lagMs >= threshold).length}`;
}

function createLag(lagMs) {
  return lagMs > 0
    ? createElement("b", { class: getLagClass(lagMs) }, formatDuration(lagMs))
    : createMuted(formatDuration(lagMs));
}

function renderHeader({ problems, nodes, version }) {
  const severity = problems.find(({ severity }) => severity !== "notice")?.severity ?? "healthy";
  const label = { healthy: "Healthy", warning: "Degraded", critical: "Critical" }[severity];
  const runningNodes = nodes.filter((node) => node.state !== "stopped");
  const machineCount = new Set(runningNodes.map((node) => node.machine)).size;
  const size = `${formatQuantity(runningNodes.length, "node")} on ${formatQuantity(machineCount, "machine")}`;
  document.title = `${label} · livejoin`;
  replaceContent("health", createElement("span", { class: `badge ${severity}` }, label));
  replaceContent("summary", `${size} · version ${formatVersion(version)}`);
  replaceContent(
    "problems",
    problems.map(({ severity, message }) => createElement("p", { class: `problem ${severity}` }, message)),
  );
}

function renderFigures({ history, queries }) {
  const figures = history.at(-1);
  const viewCount = sumValues(queries.map((query) => query.view_count));
  const { p50_ms, p99_ms } = figures.delivery_latency ?? {};
  const cards = [
    [
      "Commits per second",
      formatCount(figures.commits_per_s),
      `p99 ${formatDuration(figures.commit_latency?.p99_ms)} to acknowledge`,
    ],
    ["Delivery latency, p99", formatDuration(p99_ms), `median ${formatDuration(p50_ms)}`],
    ["Subscriptions", formatCount(figures.subscription_count), `on ${formatQuantity(viewCount, "view")}`],
    ["Connections", formatCount(figures.connection_count), `${formatCount(figures.deliveries_per_s)} deliveries/s`],
    ["Frontier lag", formatDuration(figures.frontier_lag_ms), "of the slowest engine"],
    [
      "Memory",
      formatBytes(sumValues(Object.values(figures.memory_bytes))),
      `${formatCores(figures.cpu_cores)} cores in use`,
    ],
  ];
  const createCard = ([title, value, note]) =>
    createElement("div", { class: "panel" }, createMuted(title), createElement("strong", {}, value), createMuted(note));
  replaceContent("figures", cards.map(createCard));
}

function renderTiles(kind, entries) {
  const isLabeled = entries.length <= LABELED_TILE_COUNT_MAX[kind];
  const createTile = ([name, lagMs]) => {
    const attributes = { class: getLagClass(lagMs), title: `${kind} ${name}: ${formatDuration(lagMs)}` };
    return createElement("span", attributes, isLabeled ? String(name) : "");
  };
  replaceContent(`${kind}-lag`, entries.map(createTile));
}

function renderDelays({ delayed_streams }) {
  const columns = [
    {
      title: "Views of",
      render: ({ queries }) => (queries.length > 0 ? queries.map(createName) : createMuted("none")),
    },
    { title: "Wait on stream", render: ({ table, partition }) => [createName(table), `partition ${partition}`] },
    createNumericColumn("Shard", ({ shard }) => String(shard)),
    createNumericColumn("Delay", ({ delay_ms }) => createLag(delay_ms)),
    { title: "Cause", render: ({ cause }) => DELAY_CAUSES[cause] },
    { title: "On engines", render: ({ engines }) => engines.join(", ") },
  ];
  replaceContent("delays", createTable(columns, delayed_streams, "No view waits for a stream."));
}

function listCostColumns() {
  return [
    createNumericColumn("Cores", ({ cost }) => formatCores(cost.cpu_cores)),
    createNumericColumn("Memory", ({ cost }) => formatBytes(cost.memory_bytes)),
    createNumericColumn("Disk", ({ cost }) => formatBytes(cost.disk_bytes)),
    createNumericColumn("Output/s", ({ cost }) => formatBytes(cost.bytes_per_s)),
    createNumericColumn("Slowest result", ({ cost }) => formatDuration(cost.first_result_ms_max)),
  ];
}

/** Shows the tenants that lead in any measure. */
function renderTenants({ tenants }) {
  const listLeaders = (measure) =>
    tenants.toSorted((left, right) => right.cost[measure] - left.cost[measure]).slice(0, LEADING_TENANT_COUNT);
  const leaders = new Set(Object.keys(tenants[0]?.cost ?? {}).flatMap(listLeaders));
  const columns = [
    { title: "Tenant", render: ({ tenant }) => createName(tenant) },
    { title: "Query", render: ({ query }) => createName(query) },
    ...listCostColumns(),
  ];
  replaceContent(
    "tenants",
    createTable(
      columns,
      tenants.filter((it) => leaders.has(it)),
      "No tenant has a view.",
    ),
  );
}

function renderQueries({ queries }) {
  const totalCores = sumValues(queries.map(({ cost }) => cost.cpu_cores)) || 1;
  const renderShare = ({ cost }) => [
    createElement("progress", { value: cost.cpu_cores / totalCores }),
    createMuted(`${Math.round((100 * cost.cpu_cores) / totalCores)}%`),
  ];
  const columns = [
    { title: "Query", render: ({ name }) => createName(name) },
    { title: "Share of time", render: renderShare },
    createNumericColumn("Rows/s", (query) => formatCount(query.rows_per_s)),
    createNumericColumn("Views", (query) => formatCount(query.view_count)),
    createNumericColumn("Deltas/s", (query) => formatCount(query.deltas_per_s)),
    createNumericColumn("Fetches/s", (query) => formatCount(query.fetches_per_s)),
    ...listCostColumns(),
    createNumericColumn("Backlog", (query) => createLag(query.backlog_ms)),
  ];
  replaceContent("queries", createTable(columns, queries, "No engine has reported a query."));
}

function renderResets({ reset_counts, frontier_violation_count }) {
  const resets = Object.entries(reset_counts).map(([reason, count]) => [`Resets: ${formatIdentifier(reason)}`, count]);
  const renderCount = ([, count]) => createEventCount(count);
  const columns = [{ title: "Event", render: ([name]) => name }, createNumericColumn("Count", renderCount)];
  replaceContent("resets", createTable(columns, [["Frontier violations", frontier_violation_count], ...resets]));
}

function describeLoad(node) {
  const details = [
    node.error,
    node.disk_bytes != null && `${formatBytes(node.disk_bytes)} in data files`,
    node.connection_count != null && formatQuantity(node.connection_count, "connection"),
    node.view_count != null && formatQuantity(node.view_count, "view"),
    node.row_count != null && formatQuantity(node.row_count, "row"),
  ];
  return details.filter(Boolean).join(" · ");
}

/** Lists the nodes that match `filterText`, with those that need attention first. */
export function renderNodes({ nodes }, filterText) {
  const words = filterText.toLowerCase().split(/\s+/);
  const isMatch = ({ name, role, mode, machine, state }) => {
    const text = formatIdentifier([name, role, mode, machine, state].join(" ")).toLowerCase();
    return words.every((word) => text.includes(formatIdentifier(word)));
  };
  const isHealthy = (node) =>
    node.state === "ready" && node.restart_count === 0 && !(node.lag_ms >= LAG_THRESHOLDS_MS[1]);
  const rows = nodes.filter(isMatch).sort((left, right) => isHealthy(left) - isHealthy(right));
  const columns = [
    { title: "Node", render: ({ name }) => createName(name) },
    { title: "Role", render: ({ role, mode }) => [role, " ", createMuted(formatIdentifier(mode ?? ""))] },
    {
      title: "State",
      render: ({ state }) => createElement("span", { class: `badge ${state}` }, formatIdentifier(state)),
    },
    { title: "Machine", render: ({ machine, address }) => [machine, " ", createMuted(address)] },
    { title: "Release", render: ({ release }) => release ?? "–" },
    createNumericColumn("Uptime", (node) => formatUptime(node.uptime_ms)),
    createNumericColumn("Restarts, 5 min", (node) => createEventCount(node.restart_count)),
    createNumericColumn("Version", (node) => formatVersion(node.version)),
    createNumericColumn("Lag", (node) => createLag(node.lag_ms)),
    createNumericColumn("Cores", (node) => formatCores(node.cpu_cores)),
    createNumericColumn("Memory", (node) => formatBytes(node.memory_bytes)),
    { title: "Details", render: (node) => createMuted(describeLoad(node)) },
  ];
  const countNodes = (role) => nodes.filter((node) => node.role === role && node.state !== "stopped").length;
  replaceContent("node-counts", ROLES.map((role) => `${countNodes(role)} ${role}`).join(" · "));
  replaceContent("nodes", createTable(columns, rows, "No node matches the filter."));
}

export function renderCluster(snapshot) {
  const engines = snapshot.nodes.filter((node) => node.role === "engine");
  renderHeader(snapshot);
  renderFigures(snapshot);
  for (const chart of charts) chart.setHistory(snapshot.history);
  renderTiles("shard", [...snapshot.shard_lag_ms.entries()]);
  renderTiles(
    "engine",
    engines.map((engine) => [engine.name, engine.lag_ms]),
  );
  renderDelays(snapshot);
  renderQueries(snapshot);
  renderTenants(snapshot);
  renderResets(snapshot);
}
