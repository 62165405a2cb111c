/** The page's writes, each with its optimistic edits. */

import type { EditQuery, Int64, LiveClient, Version } from "livejoin";

import { type Creation, addPendingWrites, logEvent, setFailedValues } from "./activity.js";
import { callApi, formatVersion } from "./api.js";
import { type BoardRow, type IssueRow, type TeamMembersRow, queries } from "./queries.js";

export type IssueValues = Partial<Omit<IssueRow, "id">>;

/** A pending change of an issue's status. */
interface Move {
  /** The status that the board shows without it. */
  previousStatus: string;
  nextMove?: Move;
}

interface Write {
  method: string;
  path: string;
  body: object;
  creation?: Creation;
  /** Runs before the edits are undone. */
  handleFailure?: () => void;
}

let nextTemporaryId = -1;
/** Settles when the backend has answered every request so far. */
let lastRequest: Promise<unknown> = Promise.resolve();
/** The newest update of each `ISSUE COLUMN`. Only its failure is offered for a retry. */
const lastUpdatesByField = new Map<string, IssueValues>();
const lastMovesByIssue = new Map<Int64, Move>();

/** The backend assigns the id of a new row, so that of an optimistic one is negative. */
export const isTemporaryId = (id: Int64): boolean => Number(id) < 0;

export function createIssue(client: LiveClient, creation: Creation, status: string): Promise<boolean> {
  const title = creation.text;
  const assignee = { assignee_name: null, assignee_avatar_url: null };
  const issue = { id: nextTemporaryId--, title, status, priority: 2, comment_count: 0, ...assignee };
  return sendWrite(client, { method: "POST", path: "issues", body: { title, status }, creation }, (editQuery) => {
    editQuery(queries.board, (board) => {
      board.insert(issue);
      board.sort(compareCards);
    });
    addToCount(editQuery, () => status, 1);
  });
}

export async function updateIssue(client: LiveClient, issue: Pick<IssueRow, "id" | "status">, values: IssueValues) {
  const { title, status, priority, assignee_id } = values;
  const assignee_name = listMembers(client).find(({ id }) => id === assignee_id)?.display_name ?? null;
  const isIssue = ({ id }: { id: Int64 }) => id === issue.id;
  setFailedValues(issue.id, values, false);
  for (const column of Object.keys(values)) lastUpdatesByField.set(`${issue.id} ${column}`, values);
  const lastMove = lastMovesByIssue.get(issue.id);
  // The board lacks the row of a closed issue, so a reopened one appears with its commit.
  const move: Move = { previousStatus: lastMove?.previousStatus === "done" ? "done" : issue.status };
  if (status !== undefined) {
    if (lastMove) lastMove.nextMove = move;
    lastMovesByIssue.set(issue.id, move);
  }
  function handleFailure() {
    if (move.nextMove) move.nextMove.previousStatus = move.previousStatus;
  }
  const isSaved = await sendWrite(
    client,
    { method: "PATCH", path: `issues/${issue.id}`, body: values, handleFailure },
    (editQuery) => {
      editQuery(queries.issue, (result) => result.update(isIssue, values));
      if (move.previousStatus === "done") return;
      editQuery(queries.board, (board) => {
        board.update(isIssue, (card) => ({
          title: title ?? card.title,
          status: status ?? card.status,
          priority: priority ?? card.priority,
          ...(assignee_id !== undefined && { assignee_name }),
        }));
        board.sort(compareCards);
      });
      if (status === undefined) return;
      addToCount(editQuery, () => move.previousStatus, -1);
      addToCount(editQuery, () => status, 1);
    },
  );
  if (lastMovesByIssue.get(issue.id) === move) lastMovesByIssue.delete(issue.id);
  for (const [column, value] of Object.entries(values)) {
    if (lastUpdatesByField.get(`${issue.id} ${column}`) !== values) continue;
    lastUpdatesByField.delete(`${issue.id} ${column}`);
    setFailedValues(issue.id, { [column]: value }, !isSaved);
  }
}

export function createComment(client: LiveClient, issueId: Int64, creation: Creation): Promise<boolean> {
  const body = creation.text;
  const author_name = listMembers(client).find(({ is_viewer }) => is_viewer)?.display_name ?? null;
  const comment = { id: nextTemporaryId--, body, author_name };
  const request = { method: "POST", path: `issues/${issueId}/comments`, body: { body }, creation };
  return sendWrite(client, request, (editQuery) => {
    editQuery(queries.issue_comments, (comments, params) => params.issue_id === issueId && comments.insert(comment, 0));
    editQuery(queries.board, (board) =>
      board.update(
        ({ id }) => id === issueId,
        (card) => ({ comment_count: card.comment_count + 1 }),
      ),
    );
  });
}

function addToCount(editQuery: EditQuery, getStatus: () => string, difference: number): void {
  editQuery(queries.status_counts, (counts) => {
    const status = getStatus();
    const hasStatus = (row: { status: string }) => row.status === status;
    if (!counts.rows.some(hasStatus)) counts.insert({ status, issue_count: 0 });
    counts.update(hasStatus, (row) => ({ issue_count: row.issue_count + difference }));
  });
}

function compareCards(left: BoardRow, right: BoardRow): number {
  const getRank = ({ id }: BoardRow) => (isTemporaryId(id) ? 2 ** 52 - Number(id) : Number(id));
  return left.priority - right.priority || getRank(left) - getRank(right);
}

function listMembers(client: LiveClient): readonly TeamMembersRow[] {
  return client.getResult(queries.team_members, {}).rows ?? [];
}

/** Resolves to true once the results include the write, or to false if it has failed. */
async function sendWrite(
  client: LiveClient,
  { method, path, body, creation, handleFailure }: Write,
  optimistic: (editQuery: EditQuery) => void,
): Promise<boolean> {
  // Concurrent requests could commit in any order, so each waits for the previous one.
  function send(mutationId: string) {
    const query = new URLSearchParams({ mutation_id: mutationId, ...(creation && { creation_key: creation.key }) });
    const request = lastRequest.then(() => callApi<{ version: Version }>(method, `${path}?${query}`, body));
    lastRequest = request.catch(() => handleFailure?.());
    return request;
  }
  addPendingWrites(1);
  try {
    // The results may already have the row of a retry, which an optimistic one would duplicate.
    const { version } = await client.mutate(creation?.isRetry ? { send } : { optimistic, send });
    logEvent("info", `Your edit is committed at ${formatVersion(version)}`);
    return true;
  } catch (error) {
    logEvent("error", `${method} ${path} ${JSON.stringify(body)} failed: ${String(error)}`);
    return false;
  } finally {
    addPendingWrites(-1);
  }
}
