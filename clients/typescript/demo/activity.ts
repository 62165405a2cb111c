/** The page's event log, and writes that report to it. */

import type { Version } from "livejoin";
import { useLiveClient } from "livejoin/react";
import { useState, useSyncExternalStore } from "react";

import { callApi, formatVersion } from "./api.js";

const EVENT_COUNT_MAX = 30;

export interface ActivityEvent {
  id: number;
  time: Date;
  severity: "info" | "warning" | "error";
  text: string;
}

let events: readonly ActivityEvent[] = [];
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

/** `isSaving` lasts until the results show the write, not only until it is committed. */
export function useWrite() {
  const client = useLiveClient();
  const [pendingCount, setPendingCount] = useState(0);
  async function sendWrite(method: string, path: string, body: object): Promise<void> {
    setPendingCount((count) => count + 1);
    try {
      const { version } = await callApi<{ version: Version }>(method, path, body);
      await client.waitForVersion(version);
      logEvent("info", `Your edit is visible at ${formatVersion(version)}`);
    } catch (error) {
      logError(error);
    }
    setPendingCount((count) => count - 1);
  }
  return { sendWrite, isSaving: pendingCount > 0 };
}
