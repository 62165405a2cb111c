import type { ListResult } from "livejoin";
import { useConnectionState } from "livejoin/react";
import { type SyntheticEvent, useState } from "react";

import { type Creation, setFailedCreation, useFailedCreations } from "./activity.js";

export const STATUS_LABELS = {
  backlog: "Backlog",
  todo: "To do",
  in_progress: "In progress",
  in_review: "In review",
  done: "Done",
};

export const PRIORITY_LABELS = ["Urgent", "High", "Medium", "Low"];

export function Avatar({ name }: { name: string | null }) {
  if (name === null) return <span className="avatar unassigned" title="Unassigned" />;
  const initials = name.split(" ").map((word) => word.charAt(0));
  const hue = Array.from(name).reduce((hash, character) => (hash * 31 + character.charCodeAt(0)) % 360, 0);
  return (
    <span className="avatar" title={name} style={{ background: `oklch(0.58 0.12 ${hue})` }}>
      {initials.join("")}
    </span>
  );
}

export function LoadingNotice() {
  const { staleness } = useConnectionState();
  return <p className="placeholder">{staleness ? `Waiting, because ${staleness.message}.` : "Loading…"}</p>;
}

/**
 * A one-line form that clears itself when Enter submits it. If `onSubmit` resolves to false, the text returns to the
 * field after any newer one, and stays listed until it is saved or discarded. `formId` identifies the form across mounts.
 */
export function LineForm(props: {
  formId: string;
  placeholder: string;
  maxLength: number;
  onSubmit: (creation: Creation) => Promise<boolean>;
}) {
  const failures = useFailedCreations(props.formId);
  const [draft, setDraft] = useState<string>();
  const text = draft ?? failures[0]?.text ?? "";
  async function handleSubmit(event: SyntheticEvent) {
    event.preventDefault();
    setDraft(undefined);
    const newCreation = { key: crypto.randomUUID(), text: text.trim(), isRetry: false };
    const creation = failures.find(({ text }) => text === newCreation.text) ?? newCreation;
    setFailedCreation(props.formId, creation, false);
    if (creation.text !== "" && !(await props.onSubmit(creation))) setFailedCreation(props.formId, creation, true);
  }
  return (
    <form className="line-form" onSubmit={(event) => void handleSubmit(event)}>
      <input
        placeholder={props.placeholder}
        aria-label={props.placeholder}
        maxLength={props.maxLength}
        autoComplete="off"
        value={text}
        onChange={(event) => setDraft(event.currentTarget.value)}
      />
      {failures.map((creation) => (
        <p key={creation.key} className="failure" role="alert">
          Not saved: “{creation.text}”. Press Enter in the field to try again.{" "}
          <button type="button" onClick={() => setFailedCreation(props.formId, creation, false)}>
            Discard
          </button>
        </p>
      ))}
    </form>
  );
}

export function LoadMoreButton({ list, label }: { list: ListResult<unknown>; label: string }) {
  return (
    list.hasMore && (
      <>
        <button className="load-more" disabled={list.isLoadingMore} onClick={list.loadMore}>
          {label}
        </button>
        {list.loadMoreError && <p className="failure">{list.loadMoreError.message}</p>}
      </>
    )
  );
}
