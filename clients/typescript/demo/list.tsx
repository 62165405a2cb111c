import { useLiveList } from "livejoin/react";
import { useState } from "react";

import { type IssueListFilter, type IssueListOrder, type TeamMembersRow, queries } from "./queries.js";
import { LoadMoreButton, LoadingNotice, PRIORITY_LABELS, STATUS_LABELS } from "./widgets.js";

const PAGE_SIZE = 50;
const ORDERS: Record<string, IssueListOrder[]> = {
  Newest: [],
  Priority: [{ priority: "asc" }],
  Title: [{ title: "asc" }],
};

/** The project's issues, under a filter and an order that the user builds. */
export function IssueList({ projectId, members }: { projectId: number; members: readonly TeamMembersRow[] }) {
  const [fields, setFields] = useState({ search: "", status: "", assignee: "", order: "Newest" });
  const bindField = (name: keyof typeof fields) => ({
    name,
    "aria-label": name,
    value: fields[name],
    onChange: (event: { currentTarget: { value: string } }) =>
      setFields({ ...fields, [name]: event.currentTarget.value }),
  });
  const filter: IssueListFilter = {
    ...(fields.search && { title: { ilike: `%${fields.search.replace(/[\\%_]/g, "\\$&")}%` } }),
    ...(fields.status && { status: { eq: fields.status } }),
    ...(fields.assignee && { assignee: { eq: fields.assignee } }),
  };
  const params = { project_id: projectId, filter, order: ORDERS[fields.order] ?? [] };
  const list = useLiveList(queries.issue_list, params, PAGE_SIZE, { keepPreviousData: true });
  return (
    <section className="issue-list">
      <div className="filter-bar">
        <input type="search" placeholder="Search titles" {...bindField("search")} />
        <select {...bindField("status")}>
          <option value="">Any status</option>
          {Object.entries(STATUS_LABELS).map(([status, label]) => (
            <option key={status} value={status}>
              {label}
            </option>
          ))}
        </select>
        <select {...bindField("assignee")}>
          <option value="">Any assignee</option>
          {members.map((member) => (
            <option key={member.id} value={member.id}>
              {member.display_name}
            </option>
          ))}
        </select>
        <select {...bindField("order")}>
          {Object.keys(ORDERS).map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
        {list.status === "stale" && <span role="status">Updating…</span>}
      </div>
      {list.status === "error" && <p className="placeholder">{list.error.message}</p>}
      {list.status === "loading" && <LoadingNotice />}
      {list.rows?.length === 0 && (
        <p className="placeholder" data-result={list.status}>
          No issue matches.
        </p>
      )}
      <ol data-result={list.status}>
        {list.rows?.map((issue) => (
          <li key={issue.id}>
            <span className="issue-key">WB-{issue.id}</span>
            <span className="list-title">{issue.title}</span>
            <span>{STATUS_LABELS[issue.status as keyof typeof STATUS_LABELS]}</span>
            <span className="priority" data-priority={issue.priority}>
              {PRIORITY_LABELS[issue.priority]}
            </span>
          </li>
        ))}
      </ol>
      <LoadMoreButton list={list} label="Show more issues" />
    </section>
  );
}
