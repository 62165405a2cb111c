// Child processes, each in a process group of its own and pinned to a set of cores.

import { spawn } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { availableParallelism } from "node:os";
import { setTimeout } from "node:timers/promises";

const CLOCK_TICKS_PER_SECOND = 100;
const coreCount = availableParallelism();
const quarter = Math.floor(coreCount / 4);

export const SERVICE_CORE_COUNT = quarter;
export const CORES = {
  service: `0-${quarter - 1}`,
  clients: `${quarter}-${2 * quarter - 1}`,
  database: `${2 * quarter}-${coreCount - 1}`,
};

const children = new Set();

export function startProcess(cores, command, options = {}) {
  const child = spawn("taskset", ["-c", cores, ...command], { detached: true, stdio: "ignore", ...options });
  children.add(child);
  child.on("exit", () => children.delete(child));
  return child;
}

export function signalProcesses(signal) {
  children.forEach((child) => process.kill(-child.pid, signal));
}

/** Resolves to the standard output. */
export function runProcess(cores, command, options = {}) {
  const child = startProcess(cores, command, { stdio: ["ignore", "pipe", "inherit"], ...options });
  let output = "";
  child.stdout.on("data", (chunk) => (output += chunk));
  return new Promise((resolve, reject) =>
    child.on("close", (code) =>
      code === 0 ? resolve(output) : reject(new Error(`${command[0]} exited with ${code}`)),
    ),
  );
}

/** Returns the CPU time of `rootPid` and of its descendants. */
export function readCpuSeconds(rootPid) {
  const processes = readdirSync("/proc").flatMap((pid) => {
    try {
      const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ").map(Number);
      return [{ pid: Number(pid), parentPid: fields[1], ticks: fields[11] + fields[12] }];
    } catch {
      return [];
    }
  });
  const sumTicks = (root) =>
    processes.filter((entry) => entry.parentPid === root.pid).reduce((sum, child) => sum + sumTicks(child), root.ticks);
  return sumTicks(processes.find((entry) => entry.pid === rootPid)) / CLOCK_TICKS_PER_SECOND;
}

/** Resolves to whether `condition` held within `timeoutMs`. An exception counts as false. */
export async function waitUntil(condition, timeoutMs) {
  const deadline = Date.now() + timeoutMs;
  while (
    !(await Promise.resolve()
      .then(condition)
      .catch(() => false))
  ) {
    if (Date.now() > deadline) return false;
    await setTimeout(10);
  }
  return true;
}
