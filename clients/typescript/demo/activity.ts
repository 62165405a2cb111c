/** The page's event log, and the state of its writes. */

import type { Int64 } from "livejoin";
import { useSyncExternalStore } from "react";

import type { IssueValues } from "./writes.js";

const EVENT_COUNT_MAX = 30;

export interface ActivityEvent {
  id: number;
  time: Date;
  severity: "info" | "warning" | "error";
  text: string;
}

let events: readonly ActivityEvent[] = [];
let pendingWriteCount = 0;
const failedValuesById = new Map<Int64, IssueValues>();
const listeners = new Set<() => void>();

export function logEvent(severity: ActivityEvent["severity"], text: string): void {
  const event = { id: (events[0]?.id ?? 0) + 1, time: new Date(), severity, text };
  events = [event, ...events].slice(0, EVENT_COUNT_MAX);
  listeners.forEach((listener) => listener());
}

export function logError(error: unknown): void {
  logEvent("error", error instanceof Error ? error.message : String(error));
}

function addListener(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Returns the events, newest first. */
export function useEvents(): readonly ActivityEvent[] {
  return useSyncExternalStore(addListener, () => events);
}

/** Returns whether the page has a write whose commit the results do not include yet. */
export function useIsSaving(): boolean {
  return useSyncExternalStore(addListener, () => pendingWriteCount > 0);
}

export function addPendingWrites(count: number): void {
  pendingWriteCount += count;
  listeners.forEach((listener) => listener());
}

/** Returns the values that could not be saved. They outlast the issue's panel. */
export function useFailedValues(issueId: Int64): IssueValues | undefined {
  return useSyncExternalStore(addListener, () => failedValuesById.get(issueId));
}

export function setFailedValues(issueId: Int64, values: IssueValues, hasFailed: boolean): void {
  const entries = Object.entries(failedValuesById.get(issueId) ?? {}).filter(([column]) => !(column in values));
  if (hasFailed) entries.push(...Object.entries(values));
  if (entries.length > 0) failedValuesById.set(issueId, Object.fromEntries(entries));
  else failedValuesById.delete(issueId);
  listeners.forEach((listener) => listener());
}
