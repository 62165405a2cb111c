/** The page's writes, each with its optimistic edits. */

import type { EditQuery, Int64, LiveClient, Version } from "livejoin";

import { addPendingWrites, logError, logEvent, setFailedValues } from "./activity.js";
import { callApi, formatVersion } from "./api.js";
import { type BoardRow, type IssueRow, type TeamMembersRow, queries } from "./queries.js";

export type IssueValues = Partial<Omit<IssueRow, "id">>;

let nextTemporaryId = -1;

/** The backend assigns the id of a new row, so that of an optimistic one is negative. */
export const isTemporaryId = (id: Int64): boolean => Number(id) < 0;

export function createIssue(client: LiveClient, title: string, status: string): Promise<boolean> {
  const assignee = { assignee_name: null, assignee_avatar_url: null };
  const issue = { id: nextTemporaryId--, title, status, priority: 2, comment_count: 0, ...assignee };
  return sendWrite(client, "POST", "issues", { title, status }, (editQuery) => {
    editQuery(queries.board, (board) => {
      board.insert(issue);
      board.sort(compareCards);
    });
    addToCount(editQuery, status, 1);
  });
}

export async function updateIssue(client: LiveClient, issue: Pick<IssueRow, "id" | "status">, values: IssueValues) {
  const { title, status, priority, assignee_id } = values;
  const assignee_name = listMembers(client).find(({ id }) => id === assignee_id)?.display_name ?? null;
  const isIssue = ({ id }: { id: Int64 }) => id === issue.id;
  setFailedValues(issue.id, values, false);
  const isSaved = await sendWrite(client, "PATCH", `issues/${issue.id}`, values, (editQuery) => {
    editQuery(queries.issue, (result) => result.update(isIssue, values));
    // The board lacks the row of a closed issue, so a reopened one appears with its commit.
    if (issue.status === "done") return;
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
    addToCount(editQuery, issue.status, -1);
    addToCount(editQuery, status, 1);
  });
  if (!isSaved) setFailedValues(issue.id, values, true);
}

export function createComment(client: LiveClient, issueId: Int64, body: string): Promise<boolean> {
  const author_name = listMembers(client).find(({ is_viewer }) => is_viewer)?.display_name ?? null;
  const comment = { id: nextTemporaryId--, body, author_name };
  return sendWrite(client, "POST", `issues/${issueId}/comments`, { body }, (editQuery) => {
    editQuery(queries.issue_comments, (comments, params) => params.issue_id === issueId && comments.insert(comment, 0));
    editQuery(queries.board, (board) =>
      board.update(
        ({ id }) => id === issueId,
        (card) => ({ comment_count: card.comment_count + 1 }),
      ),
    );
  });
}

function addToCount(editQuery: EditQuery, status: string, difference: number): void {
  editQuery(queries.status_counts, (counts) => {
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
  method: string,
  path: string,
  body: object,
  optimistic: (editQuery: EditQuery) => void,
): Promise<boolean> {
  const send = (mutationId: string) => callApi<{ version: Version }>(method, `${path}?mutation_id=${mutationId}`, body);
  addPendingWrites(1);
  try {
    const { version } = await client.mutate({ optimistic, send });
    logEvent("info", `Your edit is committed at ${formatVersion(version)}`);
    return true;
  } catch (error) {
    logError(error);
    return false;
  } finally {
    addPendingWrites(-1);
  }
}
