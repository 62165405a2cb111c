import type { Int64 } from "livejoin";
import { useLiveList, useLiveQuery } from "livejoin/react";
import { type KeyboardEvent, useLayoutEffect, useRef, useState } from "react";

import { useWrite } from "./activity.js";
import { type IssueRow, type TeamMembersRow, queries } from "./queries.js";
import { Avatar, FailureNotice, LineForm, LoadingNotice, PRIORITY_LABELS, STATUS_LABELS } from "./widgets.js";

const COMMENT_PAGE_SIZE = 20;

interface Members {
  members: readonly TeamMembersRow[];
}

export function IssueDetail({ issueId, members, onClose }: { issueId: Int64; onClose: () => void } & Members) {
  const result = useLiveQuery(queries.issue, { issue_id: issueId });
  const sendWrite = useWrite();
  const panel = useRef<HTMLElement>(null);
  // Preact runs `useEffect` after the next frame, when the user may already be typing elsewhere.
  useLayoutEffect(() => {
    const handleKey = ({ key }: { key: string }) => key === "Escape" && onClose();
    document.addEventListener("keydown", handleKey);
    return () => document.removeEventListener("keydown", handleKey);
  }, [onClose]);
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
        <IssueFields
          issue={issue}
          members={members}
          onSave={(values) => sendWrite("PATCH", `issues/${issueId}`, values)}
        />
      )}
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
  const sendWrite = useWrite();
  return (
    <>
      <h3>Comments</h3>
      <LineForm
        placeholder="Write a comment"
        maxLength={5_000}
        onSubmit={(body) => sendWrite("POST", `issues/${issueId}/comments`, { body })}
      />
      {comments.rows?.map((comment) => (
        <article key={comment.id} className="comment">
          <Avatar name={comment.author_name} />
          <b>{comment.author_name}</b>
          <p>{comment.body}</p>
        </article>
      ))}
      {comments.hasMore && (
        <button className="load-more" disabled={comments.isLoadingMore} onClick={comments.loadMore}>
          Show older comments
        </button>
      )}
    </>
  );
}

function IssueFields({
  issue,
  members,
  onSave,
}: { issue: IssueRow; onSave: (values: object) => Promise<boolean> } & Members) {
  const memberOptions = members.map(({ id, display_name, is_viewer }): Option => [
    id,
    is_viewer ? `${display_name} (you)` : display_name,
  ]);
  return (
    <>
      <TextField label="Title" maxLength={200} value={issue.title} onSave={(title) => onSave({ title })} />
      <TextField
        label="Description"
        maxLength={5_000}
        value={issue.description ?? ""}
        onSave={(text) => onSave({ description: text || null })}
      />
      <SelectField
        label="Status"
        value={issue.status}
        options={Object.entries(STATUS_LABELS)}
        onSave={(status) => onSave({ status })}
      />
      <SelectField
        label="Priority"
        value={issue.priority}
        options={[...PRIORITY_LABELS.entries()]}
        onSave={(priority) => onSave({ priority })}
      />
      <SelectField
        label="Assignee"
        value={issue.assignee_id}
        options={[[null, "Unassigned"], ...memberOptions]}
        onSave={(assignee_id) => onSave({ assignee_id })}
      />
    </>
  );
}

interface FieldProps<Value> {
  label: string;
  value: Value;
  onSave: (value: Value) => Promise<boolean>;
}

interface Draft<Value> {
  value: Value;
  status: "edited" | "saving" | "failed";
}

/** Shows the user's draft until the live value includes it, so the field never returns to the old value in between. */
function useDraft<Value>({ value, onSave }: FieldProps<Value>) {
  const [draft, setDraft] = useState<Draft<Value>>();
  /** If the write fails, `fallback` becomes the draft. */
  async function saveValue(newValue: Value, fallback?: Draft<Value>) {
    const savedDraft: Draft<Value> = { value: newValue, status: "saving" };
    setDraft(savedDraft);
    const isSaved = await onSave(newValue);
    setDraft((current) => (current !== savedDraft ? current : isSaved ? undefined : fallback));
  }
  return { shownValue: draft ? draft.value : value, draft, setDraft, saveValue };
}

function TextField(props: FieldProps<string> & { maxLength: number }) {
  const { shownValue, draft, setDraft, saveValue } = useDraft(props);
  function saveDraft() {
    // To send a pending draft again would overwrite a newer edit from another tab.
    if (draft && draft.status !== "saving") void saveValue(draft.value.trim(), { ...draft, status: "failed" });
  }
  function handleKeyDown(event: KeyboardEvent<HTMLTextAreaElement>) {
    if (event.key !== "Enter" || event.shiftKey || event.nativeEvent.isComposing) return;
    event.preventDefault();
    event.currentTarget.blur();
  }
  return (
    <>
      <textarea
        aria-label={props.label}
        placeholder={props.label}
        maxLength={props.maxLength}
        value={shownValue}
        onChange={(event) => setDraft({ value: event.currentTarget.value, status: "edited" })}
        onKeyDown={handleKeyDown}
        onBlur={saveDraft}
      />
      {draft?.status === "failed" && <FailureNotice />}
    </>
  );
}

type Option = [value: Int64 | null, label: string];

function SelectField(props: FieldProps<Option[0]> & { options: Option[] }) {
  const { shownValue, saveValue } = useDraft(props);
  const selectOption = (index: number) => void saveValue(props.options[index]?.[0] ?? null);
  return (
    <label className="select-field">
      <span>{props.label}</span>
      <select
        aria-label={props.label}
        value={String(shownValue)}
        onChange={(event) => selectOption(event.currentTarget.selectedIndex)}
      >
        {props.options.map(([value, label]) => (
          <option key={label} value={String(value)}>
            {label}
          </option>
        ))}
      </select>
    </label>
  );
}
