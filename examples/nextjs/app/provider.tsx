"use client";

import { LiveClient } from "livejoin";
import { LiveProvider } from "livejoin/react";
import type { ReactNode } from "react";

import { GATEWAY_URL } from "../lib/gateway";

// During server rendering it never connects and holds no rows, so requests can share it.
const client = new LiveClient({ url: GATEWAY_URL, token: async () => (await fetch("/api/token")).text() });

export function Provider({ children }: { children: ReactNode }) {
  return <LiveProvider client={client}>{children}</LiveProvider>;
}
