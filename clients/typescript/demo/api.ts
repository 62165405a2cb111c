/** The HTTP API of `livejoin demo`. */

import type { Version } from "livejoin";

export type Table = "issues" | "comments" | "users";

export interface Session {
  token: string;
  gateway_urls: string[];
  project_id: number;
}

export interface Frontier {
  /** Null while the engine waits to load the stream. */
  version: Version | null;
  is_stalled: boolean;
}

export interface ClusterStatus {
  version: Version;
  /** `frontiers` is null while an engine is down. */
  engines: { name: string; pid: number; frontiers: Record<Table, Frontier> | null }[];
  withheld_tables: Table[];
  is_traffic_paused: boolean;
}

/** Exceeds the 10 s for which the backend looks for an active primary. */
const REQUEST_TIMEOUT_MS = 20_000;

export async function callApi<Answer>(method: string, path: string, body?: object): Promise<Answer> {
  // The address that `livejoin demo` prints has the access token as its fragment.
  const headers = { "content-type": "application/json", authorization: `Bearer ${location.hash.slice(1)}` };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`/api/${path}`, { method, headers, body: body && JSON.stringify(body), signal });
  if (response.ok) return (await response.json()) as Answer;
  const answer = (await response.json().catch(() => undefined)) as { error: { message: string } } | undefined;
  throw new Error(answer?.error.message ?? `${method} /api/${path} failed with status ${response.status}`);
}

export function formatVersion([timeline, position]: Version): string {
  return `${timeline}:${position}`;
}
