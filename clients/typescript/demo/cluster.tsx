/** The panel that shows the cluster's progress and injects faults. */

import type { LiveClient, Version } from "livejoin";
import { useLiveClient } from "livejoin/react";
import { useEffect, useState } from "react";

import { compareVersions } from "../src/protocol.js";
import { logError, logEvent, useEvents } from "./activity.js";
import { type ClusterStatus, type Frontier, type Table, callApi, formatVersion } from "./api.js";

const TABLES = ["issues", "comments", "users"] as const;
const POLL_INTERVAL_MS = 200;
const SAMPLE_COUNT_MAX = 100;
const REWIND_POSITION_COUNT = 100;

interface Sample extends ClusterStatus {
  tabVersion: Version | undefined;
}

export function ClusterPanel() {
  const samples = useSamples(useLiveClient());
  const status = samples.at(-1);
  return (
    <aside className="cluster" aria-label="Cluster">
      <h2>Progress</h2>
      {status ? (
        <>
          <ProgressChart samples={samples} status={status} />
          <h2>Frontiers</h2>
          {TABLES.map((table) => (
            <StreamRow key={table} table={table} status={status} />
          ))}
          <p className="hint">{explainStatus(status)}</p>
          <h2>Faults</h2>
          <FaultControls status={status} />
        </>
      ) : (
        <p className="hint">Waiting for the demo server…</p>
      )}
      <h2>Events</h2>
      <EventLog />
    </aside>
  );
}

/** Returns the recent samples, oldest first, or none while the demo server does not answer. */
function useSamples(client: LiveClient): Sample[] {
  const [samples, setSamples] = useState<Sample[]>([]);
  useEffect(() => {
    let isPolling = true;
    const enginePids = new Map<string, number>();
    async function pollStatus() {
      while (isPolling) {
        const status = await callApi<ClusterStatus>("GET", "status").catch(() => undefined);
        for (const { name, pid } of status?.engines.filter(({ frontiers }) => frontiers) ?? []) {
          if ((enginePids.get(name) ?? pid) !== pid) logEvent("info", `${name} has restarted`);
          enginePids.set(name, pid);
        }
        const sample = status && { ...status, tabVersion: client.getVersion() };
        setSamples((previous) => (sample ? [...previous, sample].slice(-SAMPLE_COUNT_MAX) : []));
        await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
      }
    }
    void pollStatus();
    return () => void (isPolling = false);
  }, [client]);
  return samples;
}

function ProgressChart({ samples, status }: { samples: Sample[]; status: Sample }) {
  const positions = samples.flatMap(({ version, tabVersion }) => [version[1], (tabVersion ?? version)[1]]);
  const [minimum, maximum] = [Math.min(...positions), Math.max(...positions)];
  const formatPoints = (getVersion: (sample: Sample) => Version) =>
    samples
      .map((sample, index) => {
        const height = (getVersion(sample)[1] - minimum) / Math.max(maximum - minimum, 20);
        return `${index},${95 - 90 * height}`;
      })
      .join(" ");
  return (
    <figure className="chart">
      <svg
        viewBox={`0 0 ${Math.max(samples.length - 1, 20)} 100`}
        preserveAspectRatio="none"
        role="img"
        aria-label="Positions over time"
      >
        <polyline className="log" points={formatPoints((sample) => sample.version)} />
        <polyline className="tab" points={formatPoints((sample) => sample.tabVersion ?? sample.version)} />
      </svg>
      <figcaption>
        <span className="log">
          Log <code>{formatVersion(status.version)}</code>
        </span>
        <span className="tab">
          This tab <code>{status.tabVersion && formatVersion(status.tabVersion)}</code>
        </span>
      </figcaption>
    </figure>
  );
}

/** Returns the stream's frontier on the engine that is furthest ahead. */
function findFrontier({ engines }: ClusterStatus, table: Table): Frontier {
  const frontiers = engines.flatMap(({ frontiers }) => (frontiers ? [frontiers[table]] : []));
  frontiers.sort((left, right) => compareVersions(right.version ?? [0, 0], left.version ?? [0, 0]));
  return frontiers[0] ?? { version: null, is_stalled: true };
}

function explainStatus(status: ClusterStatus): string {
  const stalledTables = TABLES.filter((table) => findFrontier(status, table).is_stalled);
  if (stalledTables.length > 0)
    return `The board waits for ${stalledTables.join(" and ")}, so it never shows half a transaction.`;
  if (status.withheld_tables.length > 0)
    return "A held stream advances for as long as the log says that it has no change.";
  return "The board joins three streams, and shows a version once all three have passed it.";
}

function StreamRow({ table, status }: { table: Table; status: ClusterStatus }) {
  const { version, is_stalled } = findFrontier(status, table);
  const isWithheld = status.withheld_tables.includes(table);
  const action = isWithheld ? "Release" : "Hold";
  const toggleStream = () =>
    runControl(
      "PUT",
      "withheld-streams",
      { table, is_withheld: !isWithheld },
      () => `${isWithheld ? "Released" : "Holding"} the ${table} stream`,
    );
  return (
    <div className="stream" data-table={table} data-stalled={is_stalled}>
      <span className="name">{table}</span>
      {is_stalled && version && <span className="lag">{status.version[1] - version[1]} behind</span>}
      <code>{version ? formatVersion(version) : "not loaded"}</code>
      <button aria-label={`${action} ${table}`} data-active={isWithheld} onClick={toggleStream}>
        {action}
      </button>
    </div>
  );
}

function FaultControls({ status }: { status: ClusterStatus }) {
  const killNode = (path: string) => runControl("POST", path, {}, ({ name }: { name: string }) => `Killed ${name}`);
  const rewindLog = () =>
    runControl(
      "POST",
      "rewind",
      { position_count: REWIND_POSITION_COUNT },
      (answer: { previous_version: Version; version: Version }) =>
        `Rewound the log from ${formatVersion(answer.previous_version)} to ${formatVersion(answer.version)}`,
    );
  const isPaused = status.is_traffic_paused;
  const toggleTraffic = () =>
    runControl("PUT", "traffic", { is_paused: !isPaused }, () => `${isPaused ? "Resumed" : "Paused"} the traffic`);
  return (
    <>
      <div className="controls">
        <button onClick={() => killNode("kill-engine")}>Kill an engine</button>
        <button onClick={() => killNode("kill-gateway")}>Kill the gateway</button>
        <button onClick={rewindLog}>Rewind the log</button>
        <button data-active={isPaused} onClick={toggleTraffic}>
          {isPaused ? "Resume traffic" : "Pause traffic"}
        </button>
      </div>
      <p className="engines">
        {status.engines.map(({ name, frontiers }) => (
          <span key={name} data-up={frontiers !== null}>
            {name} {frontiers ? "up" : "down"}
          </span>
        ))}
      </p>
    </>
  );
}

function runControl(method: string, path: string, body: object, describeAnswer: (answer: never) => string): void {
  callApi<never>(method, path, body).then((answer) => logEvent("info", describeAnswer(answer)), logError);
}

function EventLog() {
  return (
    <ol className="events" role="log">
      {useEvents().map(({ id, time, severity, text }) => (
        <li key={id} data-severity={severity}>
          <time>{time.toLocaleTimeString("en-GB")}</time>
          {text}
        </li>
      ))}
    </ol>
  );
}
