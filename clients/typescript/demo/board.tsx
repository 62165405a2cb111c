import { useLiveClient, useLiveQuery } from "livejoin/react";
import { type DragEvent, memo, useEffect, useRef } from "react";

import { useFailedCreations, useFailedValues } from "./activity.js";
import { type BoardRow, queries } from "./queries.js";
import { Avatar, LineForm, LoadingNotice, PRIORITY_LABELS, STATUS_LABELS } from "./widgets.js";
import { createIssue, isTemporaryId, updateIssue } from "./writes.js";

const OPEN_STATUSES = ["backlog", "todo", "in_progress", "in_review"] as const;
/** The `LIMIT` of the query. */
const CARD_COUNT_MAX = 500;
const DRAG_TYPE = "application/x-issue-id";

interface OpenHandler {
  onOpen: (issue: BoardRow) => void;
}

export function Board({ projectId, onOpen }: { projectId: number } & OpenHandler) {
  const board = useLiveQuery(queries.board, { project_id: projectId });
  const client = useLiveClient();
  if (board.status === "loading") return <LoadingNotice />;
  if (board.status === "error") return <p className="placeholder">{board.error.message}</p>;

  function handleDrop(event: DragEvent, status: string) {
    const issueId = event.dataTransfer.getData(DRAG_TYPE);
    const issue = board.rows?.find(({ id }) => String(id) === issueId);
    if (issue) void updateIssue(client, issue, { status });
  }
  const columns = OPEN_STATUSES.map((status) => (
    <section
      key={status}
      className="column"
      data-status={status}
      onDragOver={(event) => event.preventDefault()}
      onDrop={(event) => handleDrop(event, status)}
    >
      <h2>
        {STATUS_LABELS[status]} <IssueCount projectId={projectId} status={status} />
      </h2>
      <div className="cards">
        {board.rows
          .filter((issue) => issue.status === status)
          .map((issue) => (
            <Card key={issue.id} issue={issue} onOpen={onOpen} />
          ))}
        <LineForm
          formId={`issues ${status}`}
          placeholder="+ New issue"
          maxLength={200}
          onSubmit={(creation) => createIssue(client, creation, status)}
        />
      </div>
    </section>
  ));
  return (
    <div className="board" data-result={board.status}>
      {columns}
      {board.rows.length >= CARD_COUNT_MAX && (
        <p className="limit-notice">The board shows the first {CARD_COUNT_MAX} issues. The counts include all.</p>
      )}
    </div>
  );
}

/** The counts are a query of their own that renders independently, and still agree with the cards in every frame. */
const IssueCount = memo(function IssueCount({ projectId, status }: { projectId: number; status: string }) {
  const { rows } = useLiveQuery(queries.status_counts, { project_id: projectId });
  return rows && <span className="count">{rows.find((row) => row.status === status)?.issue_count ?? 0}</span>;
});

/** An unchanged row keeps its identity, so only the cards that changed render and highlight. */
const Card = memo(function Card({ issue, onOpen }: { issue: BoardRow } & OpenHandler) {
  const element = useRef<HTMLButtonElement>(null);
  const failedValues = useFailedValues(issue.id);
  const failedComments = useFailedCreations(`comments ${issue.id}`);
  useEffect(() => {
    element.current?.animate({ boxShadow: ["0 0 0 2px #5b5bd680", "0 0 0 2px transparent"] }, 1_200);
  }, [issue]);
  return (
    <button
      ref={element}
      className="card"
      data-id={issue.id}
      disabled={isTemporaryId(issue.id)}
      draggable
      onDragStart={(event) => event.dataTransfer.setData(DRAG_TYPE, String(issue.id))}
      onClick={() => onOpen(issue)}
    >
      <span className="title">{issue.title}</span>
      {failedValues && <span className="failure">An edit is not saved.</span>}
      {failedComments.map(({ key, text }) => (
        <span key={key} className="failure">
          A comment is not saved: “{text}”
        </span>
      ))}
      <span className="details">
        <span className="issue-key">WB-{isTemporaryId(issue.id) ? "…" : issue.id}</span>
        <span className="priority" data-priority={issue.priority}>
          {PRIORITY_LABELS[issue.priority]}
        </span>
        {issue.comment_count > 0 && (
          <span className="comment-count" title="Comments">
            <svg viewBox="0 0 16 16" aria-hidden>
              <path d="M3.5 2.5h9A1.5 1.5 0 0 1 14 4v6a1.5 1.5 0 0 1-1.5 1.5H8L5 14v-2.5H3.5A1.5 1.5 0 0 1 2 10V4a1.5 1.5 0 0 1 1.5-1.5z" />
            </svg>
            {issue.comment_count}
          </span>
        )}
        <Avatar name={issue.assignee_name} />
      </span>
    </button>
  );
});
