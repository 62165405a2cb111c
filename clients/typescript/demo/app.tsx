import { useConnectionState, useLiveClient, useLiveQuery, useVersion } from "livejoin/react";
import { useEffect, useState } from "react";

import { logEvent, useIsSaving } from "./activity.js";
import { formatVersion } from "./api.js";
import { Board } from "./board.js";
import { ClusterPanel } from "./cluster.js";
import { IssueDetail } from "./detail.js";
import { IssueList } from "./list.js";
import { type BoardRow, queries } from "./queries.js";
import { Avatar } from "./widgets.js";

export function App({ projectId }: { projectId: number }) {
  const [openCard, setOpenCard] = useState<BoardRow>();
  const [showsList, setShowsList] = useState(false);
  const members = useLiveQuery(queries.team_members, {}).rows ?? [];
  const isSaving = useIsSaving();
  useClientEventLog();
  return (
    <>
      <header className="top-bar">
        <span className="logo" aria-hidden />
        <h1>Wuxi Boards</h1>
        <span className="project-name">Web app</span>
        <button onClick={() => setShowsList(!showsList)}>{showsList ? "Show the board" : "Filter and search"}</button>
        {isSaving && <span className="saving">Saving…</span>}
        <span className="members">
          {members.map((member) => (
            <Avatar key={member.id} name={member.display_name} />
          ))}
        </span>
        <ConnectionBadge />
      </header>
      <main>
        <Board projectId={projectId} onOpen={setOpenCard} />
        {showsList && <IssueList projectId={projectId} members={members} />}
        {openCard && (
          <IssueDetail key={openCard.id} card={openCard} members={members} onClose={() => setOpenCard(undefined)} />
        )}
      </main>
      <ClusterPanel />
    </>
  );
}

function ConnectionBadge() {
  const { status, staleness } = useConnectionState();
  const version = useVersion();
  const label = status === "connected" ? "Live" : status === "reconnecting" ? "Reconnecting" : "Connecting";
  return (
    <span className="connection" data-status={staleness ? "stale" : status} title={staleness?.message}>
      {staleness ? "Stale" : label}
      {version && <code>{formatVersion(version)}</code>}
    </span>
  );
}

function useClientEventLog(): void {
  const client = useLiveClient();
  useEffect(
    () =>
      client.addResetListener(({ query, reason }) => {
        logEvent("warning", `Reset of ${query} (${reason})`);
      }),
    [client],
  );
  useEffect(() => {
    let previousStatus = client.getConnectionState().status;
    return client.addChangeListener(() => {
      const { status } = client.getConnectionState();
      if (status === previousStatus) return;
      if (status === "reconnecting") logEvent("warning", "Disconnected; the results are stale");
      if (status === "connected") logEvent("info", previousStatus === "reconnecting" ? "Reconnected" : "Connected");
      previousStatus = status;
    });
  }, [client]);
}
