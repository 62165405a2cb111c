// @vitest-environment happy-dom

import type { PreloadedResult } from "livejoin";
import {
  LiveProvider,
  type QueryOptions,
  useConnectionState,
  useLiveList,
  useLiveQuery,
  useSuspenseLiveQuery,
} from "livejoin/react";
import { Component, Profiler, type ReactNode, StrictMode, Suspense, act, memo } from "react";
import { createRoot, hydrateRoot } from "react-dom/client";
import { renderToString } from "react-dom/server";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient, createToken } from "./support/fake-gateway.js";

vi.stubGlobal("IS_REACT_ACT_ENVIRONMENT", true);
beforeEach(() => void vi.useFakeTimers());

function Values({ query, params = {}, ...options }: { query: string; params?: object | null } & QueryOptions) {
  const { status, rows } = useLiveQuery(query, params, options);
  return `[${status}${rows ? ` ${JSON.stringify(rows.map((row) => row.value))}` : ""}]`;
}

/** Renders under `StrictMode`, and records the text of every commit. */
async function renderClient(children: ReactNode, token?: () => string) {
  const fixture = createFakeClient(token);
  const container = document.createElement("div");
  const root = createRoot(container);
  onTestFinished(() => act(() => root.unmount()));
  const commits: string[] = [];
  const renderChildren = (children: ReactNode) =>
    act(() =>
      root.render(
        <StrictMode>
          <LiveProvider client={fixture.client}>
            <Profiler id="test" onRender={() => commits.push(container.textContent)}>
              {children}
            </Profiler>
          </LiveProvider>
        </StrictMode>,
      ),
    );
  renderChildren(children);
  return { client: fixture.client, container, commits, renderChildren, socket: await act(fixture.acceptSocket) };
}

test("the hook says loading before the first result, and then that there are no rows", async () => {
  const { commits, socket } = await renderClient(<Values query="first" />);
  act(() => socket.emitSubscribed([1, 1], buildResult(1)));
  expect(commits).toEqual(["[loading]", "[live []]"]);
});

test("sibling components subscribe in one message and change in one commit", async () => {
  const { commits, socket } = await renderClient(
    ["first", "second", "first"].map((query, index) => <Values key={index} query={query} />),
  );
  expect(await socket.takeMessages()).toMatchObject([
    { type: "hello" },
    { type: "heartbeat" },
    { type: "describe" },
    { subscriptions: [{ id: 1 }, { id: 2 }] },
  ]);
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 0), buildResult(2, 0)));
  act(() => socket.emitUpdate([1, 2], buildChange(1, 7), buildChange(2, 8)));
  act(() => socket.emitUpdate([1, 3]));
  expect(commits.slice(1)).toEqual(["[live [0]][live [0]][live [0]]", "[live [7]][live [8]][live [7]]"]);
});

test("parameters are compared by value, and new ones never show the old rows", async () => {
  const { commits, socket, renderChildren } = await renderClient(<Values query="first" params={{ id: 1 }} />);
  await socket.takeMessages();
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 0)));
  renderChildren(<Values query="first" params={{ id: 1 }} />);
  expect(await socket.takeMessages()).toEqual([]);
  renderChildren(<Values query="first" params={{ id: 2 }} />);
  expect(commits.slice(-2)).toEqual(["[live [0]]", "[loading]"]);
  renderChildren(<Values query="first" params={null} />);
  await vi.advanceTimersByTimeAsync(1_000);
  expect(
    (await socket.takeMessages()).flatMap((message) => (message.type === "unsubscribe" ? message.ids : [])),
  ).toEqual([1, 2]);
});

test("a memoized row renders only when it changes", async () => {
  const renderRow = vi.fn(({ row }: { row: object }) => JSON.stringify(row));
  const Row = memo(renderRow);
  function List() {
    const { rows, keys } = useLiveQuery("first", {});
    return rows?.map((row, index) => <Row key={keys[index]} row={row} />);
  }
  const { socket } = await renderClient(<List />);
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 0, 1, 2)));
  renderRow.mockClear();
  act(() => socket.emitUpdate([1, 2], buildChange(1, 7)));
  expect(new Set(renderRow.mock.results.map(({ value }) => String(value)))).toEqual(new Set(['{"value":7}']));
});

function Pages({ listId }: { listId: number }) {
  const { status, rows, hasMore, isLoadingMore, loadMoreError, loadMore } = useLiveList("first", { id: listId }, 2);
  const values = rows ? JSON.stringify(rows.map((row) => row.value)) : status;
  const suffix = loadMoreError?.code ?? (isLoadingMore ? "loading" : hasMore ? "more" : "end");
  return <button onClick={loadMore}>{`${values} ${suffix}`}</button>;
}

async function renderPages() {
  const fixture = await renderClient(<Pages listId={1} />);
  await fixture.socket.takeMessages();
  act(() => fixture.socket.emitSubscribed([1, 1], buildResult(1, 0, 1, 2)));
  const loadMore = () => act(() => fixture.container.querySelector("button")?.click());
  return { ...fixture, loadMore };
}

test("a list stays live while its next page loads, and then ends the shorter subscription", async () => {
  const { commits, socket, loadMore } = await renderPages();
  loadMore();
  loadMore();
  expect(await socket.takeMessages()).toMatchObject([{ subscriptions: [{ id: 2, params: { id: 1, limit: 5 } }] }]);
  act(() => socket.emitUpdate([1, 2], buildChange(1, 7)));
  act(() => socket.emitSubscribed([1, 2], buildResult(2, 7, 1, 2, 3)));
  const changes = commits.filter((text, index) => text !== commits[index - 1]);
  expect(changes).toEqual(["loading end", "[0,1] more", "[0,1] loading", "[7,1] loading", "[7,1,2,3] end"]);
  loadMore();
  await vi.advanceTimersByTimeAsync(1_000);
  expect(await socket.takeMessages()).toEqual([{ type: "unsubscribe", ids: [1] }]);
});

test("loaded rows keep their objects and keys through further pages, and an old loadMore has no effect", async () => {
  const lists: ReturnType<typeof useLiveList>[] = [];
  function List() {
    lists.push(useLiveList("first", {}, 2));
    return null;
  }
  const { socket } = await renderClient(<List />);
  const loadPage = async (id: number, ...values: number[]) => {
    await socket.takeMessages();
    const insert = Object.fromEntries(values.map((value, index) => [`${id}-${index}`, [value]]));
    act(() => socket.emitSubscribed([1, id], { ...buildResult(id), insert }));
    const list = lists.at(-1);
    act(() => list?.loadMore());
    return list;
  };
  const [first, second] = [await loadPage(1, 0, 0, 1), await loadPage(2, 0, 0, 1, 2, 3)];
  await loadPage(3, 0, 0, 1, 2, 3);
  act(() => socket.emitUpdate([1, 4], { id: 3, update: { "3-1": { value: 9 } } }));
  act(() => first?.loadMore());
  const { keys, rows } = lists.at(-1) ?? {};
  expect(keys).toEqual(["1-0", "1-1", "1-2", "2-3", "2-4"]);
  expect(rows).toEqual([0, 9, 1, 2, 3].map((value) => ({ value })));
  expect([rows?.[0] === first?.rows?.[0], rows?.[3] === second?.rows?.[3]]).toEqual([true, true]);
});

test("a failed page keeps the list, and is requested again", async () => {
  const { commits, socket, loadMore } = await renderPages();
  loadMore();
  await socket.takeMessages();
  act(() => socket.emitMessage({ type: "error", id: 2, code: "query_failed", message: "too many rows" }));
  expect(commits.at(-1)).toBe("[0,1] query_failed");
  loadMore();
  expect(await socket.takeMessages()).toMatchObject([{ subscriptions: [{ id: 3, params: { limit: 5 } }] }]);
});

test("a list with other parameters starts with one page", async () => {
  const { commits, socket, loadMore, renderChildren } = await renderPages();
  loadMore();
  await socket.takeMessages();
  renderChildren(<Pages listId={2} />);
  expect(commits.at(-1)).toBe("loading end");
  expect(await socket.takeMessages()).toMatchObject([{ subscriptions: [{ params: { id: 2, limit: 3 } }] }]);
});

test("a list does not return to the cached rows of a longer subscription", async () => {
  const { commits, socket, loadMore, renderChildren } = await renderPages();
  loadMore();
  await socket.takeMessages();
  act(() => socket.emitSubscribed([1, 1], buildResult(2, 0, 1, 2, 3)));
  renderChildren(null);
  await act(() => vi.advanceTimersByTimeAsync(1_000));
  renderChildren(<Pages listId={1} />);
  await socket.takeMessages();
  act(() => socket.emitSubscribed([1, 1], { id: 3, resumed: true }));
  loadMore();
  await socket.takeMessages();
  act(() => socket.emitUpdate([1, 2], buildChange(3, 7)));
  expect(commits.at(-1)).toBe("[7,1] loading");
  act(() => socket.emitEvent("close"));
  expect(commits.at(-1)).toBe("[7,1] loading");
});

test("a list does not return to a first page that is older than its last rows", async () => {
  const { commits, socket, loadMore, renderChildren } = await renderPages();
  loadMore();
  await socket.takeMessages();
  act(() => socket.emitSubscribed([1, 1], buildResult(2, 0, 1, 2, 3)));
  await act(() => vi.advanceTimersByTimeAsync(1_000));
  act(() => socket.emitUpdate([1, 2], buildChange(2, 7)));
  renderChildren(null);
  renderChildren(<Pages listId={1} />);
  expect(commits.at(-1)).toBe("loading end");
});

test("a list that keeps its previous rows is not loading more", async () => {
  function List({ listId }: { listId: number }) {
    const { status, isLoadingMore } = useLiveList("first", { id: listId }, 2, { keepPreviousData: true });
    return `${status} ${isLoadingMore}`;
  }
  const { container, socket, renderChildren } = await renderClient(<List listId={1} />);
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 0, 1, 2)));
  renderChildren(<List listId={2} />);
  expect(container.textContent).toBe("stale false");
});

test("server rendering shows loading, and does not connect", async () => {
  const { client, sockets } = createFakeClient();
  const Status = () => useConnectionState().status;
  const html = renderToString(
    <LiveProvider client={client}>
      <Values query="first" />
      <Status />
    </LiveProvider>,
  );
  await vi.advanceTimersByTimeAsync(0);
  expect([html, sockets]).toEqual(["[loading]<!-- -->idle", []]);
});

test("a missing provider is named", () => {
  expect(() => renderToString(<Values query="first" />)).toThrow("inside a <LiveProvider>");
});

test("closing the client keeps a page with dependent queries mounted", async () => {
  function Parent() {
    return <Values query="second" params={{ count: useLiveQuery("first", {}).rows?.length ?? 0 }} />;
  }
  const { client, container, socket } = await renderClient(<Parent />);
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 0), buildResult(2, 0)));
  await act(() => vi.advanceTimersByTimeAsync(1_000));
  act(() => client.close());
  expect(container.textContent).toBe("[error]");
});

test("untyped arguments of a hook never make the message malformed", async () => {
  function Untyped({ query, params }: { query?: string; params?: unknown }) {
    useLiveQuery(query as string, params as object);
    useLiveList("list", params as object, 1);
    return null;
  }
  const { socket } = await renderClient([
    ...[undefined, false, 0, ""].map((params, index) => <Untyped key={index} query="first" params={params} />),
    <Untyped key="no query" params={{}} />,
  ]);
  expect((await socket.takeMessages()).at(-1)).toEqual({
    type: "subscribe",
    subscriptions: [
      { id: 1, query: "first", params: {} },
      { id: 2, query: "list", params: { limit: 2 } },
      { id: 3, query: "", params: {} },
    ],
  });
});

const PRELOADED: PreloadedResult = {
  query: "first",
  paramsJson: "{}",
  version: [1, 4],
  handle: "preloaded",
  columns: [{ name: "value", type: "bigint" }],
  keys: ["k0"],
  rows: [{ value: 3 }],
};

test("a preloaded result is in the server's HTML, hydrates, and goes live by a resume", async () => {
  const { client, acceptSocket } = createFakeClient();
  const page = (
    <LiveProvider client={client}>
      <Values query="first" preloaded={PRELOADED} />
      <Values query="first" params={{ id: 2 }} preloaded={PRELOADED} />
    </LiveProvider>
  );
  const container = document.createElement("div");
  container.innerHTML = renderToString(page);
  // The server's client serves other users too.
  expect([container.textContent, client.getResult("first", {}).status]).toEqual(["[stale [3]][loading]", "loading"]);
  const onRecoverableError = vi.fn();
  const root = await act(() => hydrateRoot(container, page, { onRecoverableError }));
  onTestFinished(() => act(() => root.unmount()));
  const socket = await act(acceptSocket);
  const resume = { handle: "preloaded", version: [1, 4] };
  expect((await socket.takeMessages()).at(-1)).toMatchObject({ subscriptions: [{ id: 1, resume }, { id: 2 }] });
  expect(container.textContent).toBe("[stale [3]][loading]");
  act(() => socket.emitSubscribed([1, 5], { ...buildChange(1, 4), resumed: true }, buildResult(2)));
  expect([container.textContent, onRecoverableError.mock.calls]).toEqual(["[live [4]][live []]", []]);
});

test("keepPreviousData shows the previous rows until the next result or error", async () => {
  const createValues = (id: number, query = "first") => <Values query={query} params={{ id }} keepPreviousData />;
  const { commits, socket, renderChildren } = await renderClient(createValues(1));
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 1)));
  for (const id of [2, 3]) renderChildren(createValues(id));
  await socket.takeMessages();
  act(() => socket.emitSubscribed([1, 1], buildResult(2, 2), buildResult(3, 3)));
  renderChildren(createValues(4));
  await socket.takeMessages();
  act(() => socket.emitMessage({ type: "error", id: 4, code: "invalid_params", message: "" }));
  for (const values of [createValues(5), createValues(3), createValues(3, "second")]) renderChildren(values);
  expect(commits.filter((text, index) => text !== commits[index - 1]).join("")).toBe(
    "[loading][live [1]][stale [1]][live [3]][stale [3]][error][loading][live [3]][loading]",
  );
});

test("preloaded rows and those of previous parameters do not outlast a change of user", async () => {
  let team = 1;
  const createValues = (id: number) => [
    <Values key="previous" query="second" params={{ id }} keepPreviousData />,
    id > 1 && <Values key="preloaded" query="first" preloaded={PRELOADED} />,
  ];
  const { client, container, socket, renderChildren } = await renderClient(createValues(1), () =>
    createToken(3_600_000, { team }),
  );
  act(() => socket.emitSubscribed([1, 1], buildResult(1, 1)));
  renderChildren(createValues(2));
  expect(container.textContent).toBe("[stale [1]][stale [3]]");
  team = 2;
  await act(() => Promise.all([client.refreshToken(), vi.advanceTimersByTimeAsync(1_500)]));
  expect(container.textContent).toBe("[loading][loading]");
});

test("the Suspense hook keeps a large result while its component waits for another one", async () => {
  function Report() {
    return useSuspenseLiveQuery("first", {}).rows.length + useSuspenseLiveQuery("second", {}).rows.length;
  }
  const { container, socket, renderChildren } = await renderClient(
    <Suspense fallback="waiting">
      <Report />
    </Suspense>,
  );
  for (const id of [1, 2]) {
    await act(() => vi.advanceTimersByTimeAsync(2_500));
    socket.emitSubscribed([1, 1], buildResult(id, ...Array<number>(10_000).keys()));
    await act(() => vi.advanceTimersByTimeAsync(0));
  }
  expect(container.textContent).toBe("20000");
  await socket.takeMessages();
  renderChildren(null);
  await vi.advanceTimersByTimeAsync(1_000);
  const endedIds = (await socket.takeMessages()).flatMap((message) =>
    message.type === "unsubscribe" ? message.ids : [],
  );
  expect(endedIds).toEqual([1, 2]);
});

class ErrorBoundary extends Component<{ children: ReactNode }, { message?: string }> {
  override state: { message?: string } = {};
  static getDerivedStateFromError = ({ message }: Error) => ({ message });
  override render = () => this.state.message ?? this.props.children;
}

function SuspendedValues() {
  return JSON.stringify(useSuspenseLiveQuery("first", {}).rows.map((row) => row.value));
}

test("the Suspense hook suspends until the first result, and throws an error", async () => {
  const logError = vi.spyOn(console, "error").mockImplementation(() => undefined);
  onTestFinished(() => logError.mockRestore());
  const { container, socket } = await renderClient(
    <ErrorBoundary>
      <Suspense fallback="waiting">
        <SuspendedValues />
      </Suspense>
    </ErrorBoundary>,
  );
  await act(() => vi.advanceTimersByTimeAsync(3_000));
  expect(container.textContent).toBe("waiting");
  socket.emitSubscribed([1, 1], buildResult(1, 5));
  await act(() => vi.advanceTimersByTimeAsync(0));
  await act(() => vi.advanceTimersByTimeAsync(3_000));
  act(() => socket.emitUpdate([1, 2], buildChange(1, 6)));
  expect(container.textContent).toBe("[6]");
  act(() => socket.emitMessage({ type: "error", id: 1, code: "forbidden", message: "access ended" }));
  expect(container.textContent).toBe("access ended");
});
