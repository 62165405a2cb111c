import { useConnectionState } from "livejoin/react";
import { type SyntheticEvent, useState } from "react";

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

export function FailureNotice() {
  return (
    <p className="failure" role="alert">
      Not saved. Press Enter in the field to try again.
    </p>
  );
}

/** A one-line form that clears itself when Enter submits it, and gets its text back if `onSubmit` resolves to false. */
export function LineForm(props: {
  placeholder: string;
  maxLength: number;
  onSubmit: (text: string) => Promise<boolean>;
}) {
  const [text, setText] = useState("");
  const [hasFailed, setHasFailed] = useState(false);
  async function handleSubmit(event: SyntheticEvent) {
    event.preventDefault();
    const submittedText = text.trim();
    setText("");
    setHasFailed(false);
    if (submittedText === "" || (await props.onSubmit(submittedText))) return;
    setText((newerText) => `${submittedText} ${newerText}`.trim());
    setHasFailed(true);
  }
  return (
    <form className="line-form" onSubmit={(event) => void handleSubmit(event)}>
      <input
        placeholder={props.placeholder}
        aria-label={props.placeholder}
        maxLength={props.maxLength}
        autoComplete="off"
        value={text}
        onChange={(event) => setText(event.currentTarget.value)}
      />
      {hasFailed && <FailureNotice />}
    </form>
  );
}
