import type { Int64 } from "livejoin";
import { useLiveQuery } from "livejoin/react";
import { type KeyboardEvent, useEffect, useState } from "react";

import { useWrite } from "./activity.js";
import { type IssueRow, type TeamMembersRow, queries } from "./queries.js";
import { Avatar, LineForm, PRIORITY_LABELS, STATUS_LABELS } from "./widgets.js";

interface Members {
  members: readonly TeamMembersRow[];
}

export function IssueDetail({ issueId, members, onClose }: { issueId: Int64; onClose: () => void } & Members) {
  const result = useLiveQuery(queries.issue, { issue_id: issueId });
  const comments = useLiveQuery(queries.issue_detail, { issue_id: issueId }).rows ?? [];
  const { sendWrite, isSaving } = useWrite();
  useEffect(() => {
    const handleKey = ({ key }: { key: string }) => key === "Escape" && onClose();
    document.addEventListener("keydown", handleKey);
    return () => document.removeEventListener("keydown", handleKey);
  }, [onClose]);

  const issue = result.rows?.[0];
  const absence = result.status === "loading" ? "Loading…" : (result.error?.message ?? "This issue no longer exists.");
  return (
    <aside className="issue-detail" aria-label="Issue">
      <header>
        <span className="issue-key">WB-{issueId}</span>
        {isSaving && <span className="saving">Saving…</span>}
        <button aria-label="Close" onClick={onClose}>
          ×
        </button>
      </header>
      {issue ? (
        <>
          <IssueFields
            issue={issue}
            members={members}
            onSave={(values) => sendWrite("PATCH", `issues/${issueId}`, values)}
          />
          <h3>Comments</h3>
          <LineForm
            placeholder="Write a comment"
            maxLength={5_000}
            onSubmit={(body) => void sendWrite("POST", `issues/${issueId}/comments`, { body })}
          />
          {comments
            .filter((comment) => comment.comment_id !== null)
            .map((comment) => (
              <article key={comment.comment_id} className="comment">
                <Avatar name={comment.author_name} />
                <b>{comment.author_name}</b>
                <p>{comment.body}</p>
              </article>
            ))}
        </>
      ) : (
        <p className="placeholder">{absence}</p>
      )}
    </aside>
  );
}

function IssueFields({
  issue,
  members,
  onSave,
}: { issue: IssueRow; onSave: (values: object) => Promise<void> } & Members) {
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
  onSave: (value: Value) => Promise<void>;
}

/** Shows the user's draft until the live value includes it, so the field never returns to the old value in between. */
function useDraft<Value>({ value, onSave }: FieldProps<Value>) {
  const [draft, setDraft] = useState<{ value: Value }>();
  async function saveDraft(savedDraft: { value: Value }) {
    setDraft(savedDraft);
    await onSave(savedDraft.value);
    setDraft((current) => (current === savedDraft ? undefined : current));
  }
  return { shownValue: draft ? draft.value : value, draft, setDraft, saveDraft };
}

function TextField(props: FieldProps<string> & { maxLength: number }) {
  const { shownValue, draft, setDraft, saveDraft } = useDraft(props);
  function handleKeyDown(event: KeyboardEvent<HTMLTextAreaElement>) {
    if (event.key !== "Enter" || event.shiftKey || event.nativeEvent.isComposing) return;
    event.preventDefault();
    event.currentTarget.blur();
  }
  return (
    <textarea
      aria-label={props.label}
      placeholder={props.label}
      maxLength={props.maxLength}
      value={shownValue}
      onChange={(event) => setDraft({ value: event.currentTarget.value })}
      onKeyDown={handleKeyDown}
      onBlur={() => draft && void saveDraft({ value: draft.value.trim() })}
    />
  );
}

type Option = [value: Int64 | null, label: string];

function SelectField(props: FieldProps<Option[0]> & { options: Option[] }) {
  const { shownValue, saveDraft } = useDraft(props);
  const selectOption = (index: number) => void saveDraft({ value: props.options[index]?.[0] ?? null });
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
