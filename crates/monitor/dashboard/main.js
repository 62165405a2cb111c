// Asks for the admin token, and polls GET /v1/cluster with it.

import { formatTime } from "./format.js";
import { renderCluster, renderNodes } from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15_000;
const TOKEN_KEY = "livejoin-admin-token";

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");

let snapshot = null;
/** Aborted to end the current polling loop. */
let session = new AbortController();

function signOut(message) {
  session.abort();
  sessionStorage.removeItem(TOKEN_KEY);
  for (const element of [main, getElement("sign-out"), getElement("connection-error")]) element.hidden = true;
  for (const id of ["health", "summary"]) getElement(id).replaceChildren();
  getElement("sign-in-error").textContent = message;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

function showSnapshot(newSnapshot) {
  snapshot = newSnapshot;
  main.hidden = false;
  main.classList.remove("stale");
  getElement("connection-error").hidden = true;
  renderCluster(snapshot);
  renderNodes(snapshot, getElement("node-filter").value);
}

/** Keeps the last snapshot visible, but never as if it were current. */
function showFailure(error) {
  const age = snapshot ? ` The figures below are from ${formatTime(snapshot.history.at(-1).unix_time_ms)}.` : "";
  const text = `This node does not answer (${error.message}). Every other node serves the dashboard too.${age}`;
  Object.assign(getElement("connection-error"), { textContent: text, hidden: false });
  getElement("health").replaceChildren();
  document.title = "No connection · livejoin";
  main.classList.add("stale");
}

async function pollCluster(token, signal) {
  while (!signal.aborted) {
    try {
      const response = await fetch("../v1/cluster", {
        headers: { Authorization: `Bearer ${token}` },
        signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
      });
      if (response.status === 401) return signOut("The node refused this token.");
      if (!response.ok) throw new Error(`status ${response.status}`);
      showSnapshot(await response.json());
    } catch (error) {
      if (!signal.aborted) showFailure(error);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function signIn(token) {
  // `fetch` throws for some other characters, which would look like a node that is down.
  if (/[^ -~]/.test(token)) return signOut("This token has a non-ASCII character, such as a typographic quote.");
  session.abort();
  session = new AbortController();
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  getElement("summary").textContent = "Collecting reports…";
  pollCluster(token, session.signal);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  event.target.reset();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("node-filter").addEventListener("input", (event) => renderNodes(snapshot, event.target.value));

const storedToken = sessionStorage.getItem(TOKEN_KEY);
if (storedToken) signIn(storedToken);
else signOut("");
