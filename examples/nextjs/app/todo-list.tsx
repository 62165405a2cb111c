"use client";

import type { EditQuery, PreloadedResult } from "livejoin";
import { useLiveClient, useLiveQuery } from "livejoin/react";
import { type SyntheticEvent, useState } from "react";

import { type OpenCountRow, type TodosRow, queries } from "../lib/queries";
import { insertTodo, setTodoDone } from "./actions";

interface Props {
  preloadedTodos: PreloadedResult<TodosRow>;
  preloadedCount: PreloadedResult<OpenCountRow>;
}

export function TodoList({ preloadedTodos, preloadedCount }: Props) {
  const client = useLiveClient();
  const [includesDone, setIncludesDone] = useState(true);
  const [title, setTitle] = useState("");
  const [writeError, setWriteError] = useState<string>();
  const todos = useLiveQuery(
    queries.todos,
    { includes_done: includesDone },
    { preloaded: preloadedTodos, keepPreviousData: true },
  );
  const openCount = useLiveQuery(queries.open_count, {}, { preloaded: preloadedCount });

  function sendWrite(optimistic: (editQuery: EditQuery) => void, send: (mutationId: string) => Promise<void>) {
    setWriteError(undefined);
    client.mutate({ optimistic, send }).catch((error: unknown) => setWriteError(String(error)));
  }

  function addTodo(event: SyntheticEvent) {
    event.preventDefault();
    const id = crypto.randomUUID();
    setTitle("");
    sendWrite(
      (editQuery) => {
        editQuery(queries.todos, (list) => list.insert({ id, title, is_done: false }));
        addToOpenCount(editQuery, 1);
      },
      (mutationId) => insertTodo(mutationId, id, title),
    );
  }

  function toggleTodo({ id, is_done }: TodosRow) {
    sendWrite(
      (editQuery) => {
        editQuery(queries.todos, (list, params) => {
          list.update((todo) => todo.id === id, { is_done: !is_done });
          list.delete((todo) => todo.is_done && !params.includes_done);
        });
        addToOpenCount(editQuery, is_done ? 1 : -1);
      },
      (mutationId) => setTodoDone(mutationId, id, !is_done),
    );
  }

  return (
    <main data-status={todos.status}>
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
      <p role="alert">{writeError ?? todos.error?.message}</p>
    </main>
  );
}

function addToOpenCount(editQuery: EditQuery, difference: number): void {
  editQuery(queries.open_count, (counts) => counts.update(Boolean, ({ count }) => ({ count: count + difference })));
}
