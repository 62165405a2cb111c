// Browser tabs that each subscribe to several queries on one connection, and measure what they receive.

import { createHmac } from "node:crypto";

function getTableName(query) {
  return query.split("_")[0];
}

function signToken(secret, claims) {
  const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const body = `${encode({ alg: "HS256", typ: "JWT" })}.${encode({ ...claims, exp: Math.floor(Date.now() / 1000) + 86400 })}`;
  return `${body}.${createHmac("sha256", secret).update(body).digest("base64url")}`;
}

/** What all tabs have received of each table since its last `takeTable`. */
export class Measurements {
  #tables = new Map();

  getTable(name) {
    if (!this.#tables.has(name)) this.#tables.set(name, { deliveryCount: 0, delayMaxMs: 0, resetCount: 0 });
    return this.#tables.get(name);
  }

  takeTable(name) {
    const measurement = this.getTable(name);
    this.#tables.delete(name);
    return measurement;
  }
}

export class Tab {
  /** By subscription id. */
  subscriptions = [];
  #socket;
  #measurements;

  constructor({ gatewayUrl, secret, teamId, queries, measurements }) {
    this.teamId = teamId;
    this.#measurements = measurements;
    this.#socket = new WebSocket(`${gatewayUrl.replace("http", "ws")}/v1/live`);
    this.#socket.onopen = () => {
      const token = signToken(secret, { sub: String(teamId), team_id: teamId });
      this.#socket.send(JSON.stringify({ type: "hello", token, suspension: true }));
      queries.forEach((query) => this.subscribe(query));
    };
    this.#socket.onmessage = ({ data }) => this.#handleMessage(JSON.parse(data));
    this.#socket.onclose = ({ code }) => {
      throw new Error(`the gateway closed the connection of team ${teamId} with code ${code}`);
    };
  }

  subscribe(query) {
    const id = this.subscriptions.push({ query, columns: [], rows: new Map(), touchedMsById: new Map() }) - 1;
    this.#socket.send(JSON.stringify({ type: "subscribe", subscriptions: [{ id, query, params: {} }] }));
  }

  /** Returns the rows of `query` in the order of their ids, with every value as text. */
  listRows(query) {
    const rows = [...(this.subscriptions.find((entry) => entry.query === query)?.rows.values() ?? [])];
    return rows.sort((left, right) => left.id - right.id).map((row) => Object.values(row).map(String));
  }

  #handleMessage(message) {
    if (message.type === "error") throw new Error(`team ${this.teamId} got the error ${JSON.stringify(message)}`);
    for (const result of message.results ?? []) {
      const subscription = this.subscriptions[result.id];
      const measurement = this.#measurements.getTable(getTableName(subscription.query));
      subscription.columns = result.columns ?? subscription.columns;
      if (result.reset) {
        measurement.resetCount++;
        subscription.rows.clear();
      }
      result.delete?.forEach((key) => subscription.rows.delete(key));
      for (const [key, values] of Object.entries(result.insert ?? {})) {
        const row = Object.fromEntries(subscription.columns.map(({ name }, index) => [name, values[index]]));
        storeRow(subscription, key, row, measurement);
      }
      for (const [key, values] of Object.entries(result.update ?? {})) {
        storeRow(subscription, key, { ...subscription.rows.get(key), ...values }, measurement);
      }
    }
  }
}

/** A write sets `touched_ms` to the time of its statement. */
function storeRow(subscription, key, row, measurement) {
  subscription.rows.set(key, row);
  if (row.touched_ms > (subscription.touchedMsById.get(row.id) ?? 0)) {
    subscription.touchedMsById.set(row.id, row.touched_ms);
    measurement.deliveryCount++;
    measurement.delayMaxMs = Math.max(measurement.delayMaxMs, Date.now() - row.touched_ms);
  }
}
