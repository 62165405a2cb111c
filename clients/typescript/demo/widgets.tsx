import type { SyntheticEvent } from "react";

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

/** A one-line form that clears itself when Enter submits it. */
export function LineForm(props: { placeholder: string; maxLength: number; onSubmit: (text: string) => void }) {
  function handleSubmit(event: SyntheticEvent<HTMLFormElement>) {
    event.preventDefault();
    const text = (new FormData(event.currentTarget).get("text") as string).trim();
    if (text !== "") props.onSubmit(text);
    event.currentTarget.reset();
  }
  return (
    <form className="line-form" onSubmit={handleSubmit}>
      <input
        name="text"
        placeholder={props.placeholder}
        aria-label={props.placeholder}
        maxLength={props.maxLength}
        autoComplete="off"
      />
    </form>
  );
}
