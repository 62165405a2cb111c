"use client";

import type { EditQuery, MutateOptions, PreloadedResult } from "livejoin";
import { useLiveClient, useLiveQuery } from "livejoin/react";
import { type SyntheticEvent, useRef, useState } from "react";

import { type OpenCountRow, type TodosRow, queries } from "../lib/queries";
import { insertTodo, setTodoDone } from "./actions";

interface Props {
  preloadedTodos: PreloadedResult<TodosRow>;
  preloadedCount: PreloadedResult<OpenCountRow>;
}

interface Write extends MutateOptions<void> {
  /** A write replaces an earlier one with the same key. */
  key: string;
  title: string;
}

export function TodoList({ preloadedTodos, preloadedCount }: Props) {
  const client = useLiveClient();
  const [includesDone, setIncludesDone] = useState(true);
  const [title, setTitle] = useState("");
  const [failures, setFailures] = useState<(Write & { error: unknown })[]>([]);
  const lastWrites = useRef(new Map<string, Write>());
  const todos = useLiveQuery(
    queries.todos,
    { includes_done: includesDone },
    { preloaded: preloadedTodos, keepPreviousData: true },
  );
  const openCount = useLiveQuery(queries.open_count, {}, { preloaded: preloadedCount });

  // Next.js sends a tab's server actions one at a time, so they commit in order.
  function sendWrite(write: Write) {
    setFailures((failures) => failures.filter(({ key }) => key !== write.key));
    lastWrites.current.set(write.key, write);
    client.mutate(write).catch((error: unknown) => {
      // The retry of an older write would undo a newer one.
      if (lastWrites.current.get(write.key) === write) setFailures((failures) => [...failures, { ...write, error }]);
    });
  }

  function addTodo(event: SyntheticEvent) {
    event.preventDefault();
    const id = crypto.randomUUID();
    setTitle("");
    sendWrite({
      key: `insert ${id}`,
      title,
      optimistic: (editQuery) => {
        editQuery(queries.todos, (list) => list.insert({ id, title, is_done: false }));
        addToOpenCount(editQuery, 1);
      },
      send: (mutationId) => insertTodo(mutationId, id, title),
    });
  }

  function toggleTodo({ id, title, is_done }: TodosRow) {
    sendWrite({
      key: `update ${id}`,
      title,
      optimistic: (editQuery) => {
        editQuery(queries.todos, (list, params) => {
          list.update((todo) => todo.id === id, { is_done: !is_done });
          list.delete((todo) => todo.is_done && !params.includes_done);
        });
        addToOpenCount(editQuery, is_done ? 1 : -1);
      },
      send: (mutationId) => setTodoDone(mutationId, id, !is_done),
    });
  }

  return (
    <main data-status={todos.status} style={{ opacity: todos.status === "stale" ? 0.55 : 1 }}>
      <h1>Open: {openCount.rows?.[0]?.count}</h1>
      <form onSubmit={addTodo}>
        <input
          aria-label="New todo"
          required
          maxLength={200}
          value={title}
          onChange={(event) => setTitle(event.target.value)}
        />
        <button>Add</button>
      </form>
      <label>
        <input type="checkbox" checked={includesDone} onChange={() => setIncludesDone(!includesDone)} /> Show done
      </label>
      <ul>
        {todos.rows?.map((todo) => (
          <li key={todo.id}>
            <label>
              <input type="checkbox" checked={todo.is_done} onChange={() => toggleTodo(todo)} /> {todo.title}
            </label>
          </li>
        ))}
      </ul>
      {failures.map(({ key, title, send, error }) => (
        <p key={key} role="alert">
          Not saved: “{title}” ({String(error)}){" "}
          {/* The results may already have the write, so a retry has no optimistic edits. */}
          <button onClick={() => sendWrite({ key, title, send })}>Try again</button>
        </p>
      ))}
      {todos.error && <p role="alert">{todos.error.message}</p>}
    </main>
  );
}

function addToOpenCount(editQuery: EditQuery, difference: number): void {
  editQuery(queries.open_count, (counts) => counts.update(Boolean, ({ count }) => ({ count: count + difference })));
}
