/** The page of `optimistic.test.ts`: a list and its count, which are separate queries. */

import { type EditQuery, LiveClient, LiveError } from "livejoin";
import { LiveProvider, useLiveQuery } from "livejoin/react";
import { createRoot } from "react-dom/client";

export interface Write {
  op: "insert" | "update" | "delete";
  id: number;
  title?: string;
}

export interface PageState {
  titles: string[];
  count: number;
}

declare global {
  /** After each change of the DOM, and in each frame. */
  var pageStates: PageState[];
  /** Resolves to `saved`, or to the code or message of the error. */
  function writeCard(write: Write): Promise<string>;
  function sendToBackend(mutationId: string): Promise<void>;
}

const params = new URLSearchParams(location.search);
const client = new LiveClient({ url: params.get("url") ?? "", token: params.get("token") ?? "", suspension: false });

function CardList() {
  const { rows, keys } = useLiveQuery("cards", {});
  return rows?.map((card, index) => <li key={keys[index]}>{card.title as string}</li>);
}

function CardCount() {
  return <output>{useLiveQuery("card_count", {}).rows?.[0]?.count as number}</output>;
}

function recordState(): void {
  const count = document.querySelector("output")?.textContent;
  const titles = [...document.querySelectorAll("li")].map((item) => item.textContent);
  if (count || pageStates.length > 0) pageStates.push({ titles, count: Number(count || NaN) });
}

function recordFrames(): void {
  recordState();
  requestAnimationFrame(recordFrames);
}

globalThis.writeCard = ({ op, id, title = "" }) => {
  function optimistic(editQuery: EditQuery) {
    editQuery("cards", (cards) => {
      if (op === "insert") cards.insert({ id, title });
      else if (op === "update") cards.update((card) => card.id === id, { title });
      else cards.delete((card) => card.id === id);
    });
    const difference = { insert: 1, update: 0, delete: -1 }[op];
    editQuery("card_count", (counts) => counts.update(Boolean, ({ count }) => ({ count: Number(count) + difference })));
  }
  return client.mutate({ optimistic, send: sendToBackend }).then(
    () => "saved",
    (error: unknown) => (error instanceof LiveError ? error.code : String(error)),
  );
};
globalThis.pageStates = [];
new MutationObserver(recordState).observe(document.body, { subtree: true, childList: true, characterData: true });
recordFrames();
createRoot(document.body.appendChild(document.createElement("div"))).render(
  <LiveProvider client={client}>
    <CardList />
    <CardCount />
  </LiveProvider>,
);
