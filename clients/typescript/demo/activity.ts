/** The page's event log, and writes that report to it. */

import type { Version } from "livejoin";
import { useLiveClient } from "livejoin/react";
import { useSyncExternalStore } from "react";

import { callApi, formatVersion } from "./api.js";

const EVENT_COUNT_MAX = 30;

export interface ActivityEvent {
  id: number;
  time: Date;
  severity: "info" | "warning" | "error";
  text: string;
}

let events: readonly ActivityEvent[] = [];
let pendingWriteCount = 0;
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

/** Returns whether the page has a write that the results do not show yet. */
export function useIsSaving(): boolean {
  return useSyncExternalStore(addListener, () => pendingWriteCount > 0);
}

function addPendingWrites(count: number): void {
  pendingWriteCount += count;
  listeners.forEach((listener) => listener());
}

/** Returns a function that resolves to true once the results show its write, or to false if the write has failed. */
export function useWrite(): (method: string, path: string, body: object) => Promise<boolean> {
  const client = useLiveClient();
  return async (method, path, body) => {
    addPendingWrites(1);
    try {
      const { version } = await callApi<{ version: Version }>(method, path, body);
      await client.waitForVersion(version);
      logEvent("info", `Your edit is visible at ${formatVersion(version)}`);
      return true;
    } catch (error) {
      logError(error);
      return false;
    } finally {
      addPendingWrites(-1);
    }
  };
}
