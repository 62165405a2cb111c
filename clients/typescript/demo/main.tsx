import { LiveClient } from "livejoin";
import { LiveProvider } from "livejoin/react";
import { createRoot } from "react-dom/client";

import { type Session, callApi } from "./api.js";
import { App } from "./app.js";

const createSession = () => callApi<Session>("POST", "session");
addEventListener("hashchange", () => location.reload());
const session = await createSession().catch((error: unknown) => {
  document.body.textContent = String(error);
  throw error;
});
// The counts stand above the cards that they count, so they wait with them.
const client = new LiveClient({
  url: session.gateway_urls,
  suspension: false,
  token: async () => (await createSession()).token,
});

createRoot(document.getElementById("root") as HTMLElement).render(
  <LiveProvider client={client}>
    <App projectId={session.project_id} />
  </LiveProvider>,
);
