/** The page of `cross-browser.test.ts`: a paged list, and its client. */

import { LiveClient, type Version } from "livejoin";
import { LiveProvider, useLiveList, useVersion } from "livejoin/react";
import { createRoot } from "react-dom/client";

/** The DOM after one change. */
export interface ListState {
  version: Version;
  ids: number[];
}

declare global {
  var client: LiveClient;
  var listStates: ListState[];
  var statuses: string[];
}

const params = new URLSearchParams(location.search);

function CardList() {
  const cards = useLiveList("cards", {}, Number(params.get("page_size")));
  return (
    <ol data-version={JSON.stringify(useVersion())}>
      {cards.rows?.map((card, index) => (
        <li key={cards.keys[index]}>{Number(card.id)}</li>
      ))}
      {cards.hasMore && <button onClick={cards.loadMore}>Load more</button>}
    </ol>
  );
}

function recordList(): void {
  const version = document.querySelector("ol")?.dataset.version;
  const ids = [...document.querySelectorAll("li")].map((item) => Number(item.textContent));
  // An empty list is recorded only if it had rows before.
  if (ids.length > 0 || listStates.length > 0) listStates.push({ version: JSON.parse(version ?? "") as Version, ids });
}

// Without suspension, a list that waits on a loaded machine stays at the client's version.
globalThis.client = new LiveClient({ url: params.getAll("url"), token: params.get("token") ?? "", suspension: false });
globalThis.listStates = [];
globalThis.statuses = [];
new MutationObserver(recordList).observe(document.body, { subtree: true, childList: true, attributes: true });
createRoot(document.body.appendChild(document.createElement("div"))).render(
  <LiveProvider client={client}>
    <CardList />
  </LiveProvider>,
);
