import type { Int64 } from "livejoin";
import { useLiveClient, useLiveList, useLiveQuery } from "livejoin/react";
import { type KeyboardEvent, useLayoutEffect, useRef, useState } from "react";

import { discardFailedValues, useFailedValues } from "./activity.js";
import { type BoardRow, type IssueRow, type TeamMembersRow, queries } from "./queries.js";
import { Avatar, LineForm, LoadMoreButton, LoadingNotice, PRIORITY_LABELS, STATUS_LABELS } from "./widgets.js";
import { type IssueValues, createComment, updateIssue } from "./writes.js";

const COMMENT_PAGE_SIZE = 20;

interface Members {
  members: readonly TeamMembersRow[];
}

export function IssueDetail({ card, members, onClose }: { card: BoardRow; onClose: () => void } & Members) {
  const issueId = card.id;
  const result = useLiveQuery(queries.issue, { issue_id: issueId });
  const panel = useRef<HTMLElement>(null);
  // Preact runs `useEffect` after the next frame, when the user may already be typing elsewhere.
  useLayoutEffect(() => {
    function handleKey({ key, isComposing }: globalThis.KeyboardEvent) {
      // In an input method, Escape only cancels the composition.
      if (key !== "Escape" || isComposing) return;
      discardFailedValues(issueId);
      onClose();
    }
    document.addEventListener("keydown", handleKey);
    return () => document.removeEventListener("keydown", handleKey);
  }, [issueId, onClose]);
  useLayoutEffect(() => {
    panel.current?.focus();
    // A card that has moved to another column is another element.
    return () => document.querySelector<HTMLElement>(`.card[data-id="${issueId}"]`)?.focus();
  }, [issueId]);

  const issue = result.rows?.[0];
  const isLoading = result.status === "loading";
  return (
    <aside ref={panel} tabIndex={-1} className="issue-detail" aria-label="Issue">
      <header>
        <span className="issue-key">WB-{issueId}</span>
        <button aria-label="Close" onClick={onClose}>
          ×
        </button>
      </header>
      {issue && (
        <div data-result={result.status}>
          <IssueFields issue={issue} members={members} />
        </div>
      )}
      {isLoading && <h2>{card.title}</h2>}
      {isLoading && <LoadingNotice />}
      {issue || isLoading ? (
        <Comments issueId={issueId} />
      ) : (
        <p className="placeholder">{result.error?.message ?? "This issue no longer exists."}</p>
      )}
    </aside>
  );
}

function Comments({ issueId }: { issueId: Int64 }) {
  const comments = useLiveList(queries.issue_comments, { issue_id: issueId }, COMMENT_PAGE_SIZE);
  const client = useLiveClient();
  return (
    <>
      <h3>Comments</h3>
      <LineForm
        formId={`comments ${issueId}`}
        placeholder="Write a comment"
        maxLength={5_000}
        onSubmit={(creation) => createComment(client, issueId, creation)}
      />
      {comments.error && <p className="placeholder">{comments.error.message}</p>}
      {comments.rows?.map((comment) => (
        <article key={comment.id} className="comment" data-result={comments.status}>
          <Avatar name={comment.author_name} />
          <b>{comment.author_name}</b>
          <p>{comment.body}</p>
        </article>
      ))}
      <LoadMoreButton list={comments} label="Show older comments" />
    </>
  );
}

function IssueFields({ issue, members }: { issue: IssueRow } & Members) {
  const memberOptions = members.map(({ id, display_name, is_viewer }): Option => [
    id,
    is_viewer ? `${display_name} (you)` : display_name,
  ]);
  return (
    <>
      <TextField issue={issue} column="title" label="Title" maxLength={200} />
      <TextField issue={issue} column="description" label="Description" maxLength={5_000} />
      <SelectField issue={issue} column="status" label="Status" options={Object.entries(STATUS_LABELS)} />
      <SelectField issue={issue} column="priority" label="Priority" options={[...PRIORITY_LABELS.entries()]} />
      <SelectField
        issue={issue}
        column="assignee_id"
        label="Assignee"
        options={[[null, "Unassigned"], ...memberOptions]}
      />
    </>
  );
}

interface FieldProps {
  issue: IssueRow;
  column: keyof IssueValues;
  label: string;
}

/** `value` is the live one, which includes pending edits, unless the last save has failed. */
function useField({ issue, column }: FieldProps) {
  const client = useLiveClient();
  const failedValue = useFailedValues(issue.id)?.[column];
  return {
    value: failedValue === undefined ? issue[column] : failedValue,
    hasFailed: failedValue !== undefined,
    saveValue: (value: Int64 | null) => void updateIssue(client, issue, { [column]: value }),
  };
}

function TextField(props: FieldProps & { maxLength: number }) {
  const { value, hasFailed, saveValue } = useField(props);
  const [draft, setDraft] = useState<string>();
  const text = draft ?? String(value ?? "");
  /** The key that ends the current focus. */
  const closingKey = useRef<string>(undefined);
  function saveDraft() {
    // A failed value may be older than the live one, so only Enter or a further edit sends it again.
    const isRetry = hasFailed && closingKey.current === "Enter";
    const isDiscarded = closingKey.current === "Escape";
    if (isRetry || (draft !== undefined && !isDiscarded))
      saveValue(text.trim() || (props.column === "title" ? "" : null));
    closingKey.current = undefined;
    setDraft(undefined);
  }
  function handleKeyDown(event: KeyboardEvent<HTMLTextAreaElement>) {
    const isClosing = (event.key === "Enter" && !event.shiftKey) || (event.key === "Escape" && hasFailed);
    if (!isClosing || event.nativeEvent.isComposing) return;
    event.preventDefault();
    closingKey.current = event.key;
    event.currentTarget.blur();
  }
  return (
    <>
      <textarea
        aria-label={props.label}
        placeholder={props.label}
        maxLength={props.maxLength}
        value={text}
        onChange={(event) => setDraft(event.currentTarget.value)}
        onKeyDown={handleKeyDown}
        onBlur={saveDraft}
      />
      {hasFailed && (
        <p className="failure" role="alert">
          Not saved. Press Enter in the field to try again, or Escape to discard it.
        </p>
      )}
    </>
  );
}

type Option = [value: Int64 | null, label: string];

function SelectField(props: FieldProps & { options: Option[] }) {
  const { value, hasFailed, saveValue } = useField(props);
  return (
    <>
      <label className="select-field">
        <span>{props.label}</span>
        <select
          aria-label={props.label}
          value={String(value)}
          onChange={(event) => saveValue(props.options[event.currentTarget.selectedIndex]?.[0] ?? null)}
        >
          {props.options.map(([value, label]) => (
            <option key={label} value={String(value)}>
              {label}
            </option>
          ))}
        </select>
      </label>
      {hasFailed && (
        <p className="failure" role="alert">
          Not saved. <button onClick={() => saveValue(value)}>Try again</button>
        </p>
      )}
    </>
  );
}
