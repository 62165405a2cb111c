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

/** The text of a new issue or comment. */
export interface Creation {
  /** The same in every attempt, so that the backend creates one row even if a reply was lost. */
  key: string;
  text: string;
  isRetry: boolean;
}

const NO_CREATIONS: readonly Creation[] = [];

let events: readonly ActivityEvent[] = [];
let pendingWriteCount = 0;
const failedValuesById = new Map<Int64, IssueValues>();
const failedCreationsByForm = new Map<string, readonly Creation[]>();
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

export function discardFailedValues(issueId: Int64): void {
  failedValuesById.delete(issueId);
  listeners.forEach((listener) => listener());
}

/** Returns the texts of a form that could not be saved, oldest first. They outlast the form. */
export function useFailedCreations(formId: string): readonly Creation[] {
  return useSyncExternalStore(addListener, () => failedCreationsByForm.get(formId) ?? NO_CREATIONS);
}

export function setFailedCreation(formId: string, creation: Creation, hasFailed: boolean): void {
  const creations = (failedCreationsByForm.get(formId) ?? []).filter(({ key }) => key !== creation.key);
  if (hasFailed) creations.push({ ...creation, isRetry: true });
  if (creations.length > 0) failedCreationsByForm.set(formId, creations);
  else failedCreationsByForm.delete(formId);
  listeners.forEach((listener) => listener());
}
