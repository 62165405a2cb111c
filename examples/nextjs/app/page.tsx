import { LiveClient } from "livejoin";
import { connection } from "next/server";

import { GATEWAY_URL } from "../lib/gateway";
import { queries } from "../lib/queries";
import { signLiveToken } from "../lib/session";
import { TodoList } from "./todo-list";

export default async function Page() {
  // The rows belong to one request, so the page must not be rendered at build time.
  await connection();
  const client = new LiveClient({ url: GATEWAY_URL, token: signLiveToken });
  const [todos, openCount] = await Promise.all([
    client.preloadQuery(queries.todos, { includes_done: true }),
    client.preloadQuery(queries.open_count, {}),
  ]);
  return <TodoList preloadedTodos={todos} preloadedCount={openCount} />;
}
