"use server";

import { Pool } from "pg";

import { getUserId } from "../lib/session";

const pool = new Pool({ connectionString: process.env.DATABASE_URL });
// An idle connection has failed. The pool replaces it.
pool.on("error", console.error);

/** Commits `sql` in a transaction that has the id of the tab's mutation. */
async function commitMutation(mutationId: string, sql: string, values: unknown[]): Promise<void> {
  const connection = await pool.connect();
  try {
    await connection.query("BEGIN");
    await connection.query("SELECT pg_logical_emit_message(true, 'livejoin.mutation', $1)", [mutationId]);
    await connection.query(sql, values);
    await connection.query("COMMIT");
    connection.release();
  } catch (error) {
    // Closing the connection rolls its transaction back.
    connection.release(true);
    throw error;
  }
}

export async function insertTodo(mutationId: string, id: string, title: string): Promise<void> {
  // A retry has the same id, and the first attempt may have committed although its response was lost.
  const sql = "INSERT INTO todos (id, owner, title) VALUES ($1, $2, $3) ON CONFLICT (id) DO NOTHING";
  await commitMutation(mutationId, sql, [id, getUserId(), title]);
}

export async function setTodoDone(mutationId: string, id: string, isDone: boolean): Promise<void> {
  const sql = "UPDATE todos SET is_done = $3 WHERE id = $1 AND owner = $2";
  await commitMutation(mutationId, sql, [id, getUserId(), isDone]);
}
