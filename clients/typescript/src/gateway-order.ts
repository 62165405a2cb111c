/**
 * The order in which a client tries gateways: those of the newest `route` message, and then each of its URLs in turn.
 *
 * A route only selects among the client's own URLs, so a token never goes to a host that the application has not named.
 */

import type { RouteEntry } from "./protocol.js";

export interface Target {
  readonly url: URL;
  /** Lets a load balancer choose that gateway. */
  readonly gatewayName?: string;
}

export class GatewayOrder {
  /** The least recently tried one first. */
  #urls: readonly URL[];
  #route: readonly Target[] = [];
  /** The part of `#route` that has not been tried. */
  #routeTargets: Target[] = [];

  constructor(urls: readonly URL[]) {
    // With one order for all clients, those of a failed gateway would all move to the same successor.
    const shuffledUrls = urls
      .map((url) => ({ url, rank: Math.random() }))
      .sort((left, right) => left.rank - right.rank)
      .map(({ url }) => url);
    this.#urls = interleaveHosts(shuffledUrls);
  }

  get nextTarget(): Target {
    return this.#routeTargets[0] ?? { url: this.#urls[0] as URL };
  }

  takeTarget(): Target {
    const target = this.#routeTargets.shift() ?? this.nextTarget;
    this.#urls = [...this.#urls.filter((url) => url !== target.url), target.url];
    return target;
  }

  /** A single URL is taken for a load balancer that reaches every gateway. */
  setRoute(entries: readonly RouteEntry[]): void {
    this.#route = entries.flatMap(({ name, host }) => {
      const url = this.#urls.find((url) => url.host === host || this.#urls.length === 1);
      return url ? [{ url, gatewayName: name }] : [];
    });
    this.restoreRoute();
  }

  restoreRoute(): void {
    this.#routeTargets = [...this.#route];
  }
}

export function formatSocketUrl({ url, gatewayName }: Target): string {
  const socketUrl = new URL("v1/live", url);
  if (gatewayName !== undefined) socketUrl.searchParams.set("gateway", gatewayName);
  return socketUrl.href.replace(/^http/, "ws");
}

/** Returns the first URL of each host, then the second one of each, and so on. A host's gateways fail together. */
function interleaveHosts(urls: readonly URL[]): URL[] {
  return urls
    .map((url, index) => ({
      url,
      rank: urls.slice(0, index).filter(({ hostname }) => hostname === url.hostname).length,
    }))
    .sort((left, right) => left.rank - right.rank)
    .map(({ url }) => url);
}
