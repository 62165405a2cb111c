// @vitest-environment happy-dom

import { LiveProvider, useConnectionState, useLiveQuery } from "livejoin/react";
import { Profiler, type ReactNode, StrictMode, act, memo } from "react";
import { createRoot } from "react-dom/client";
import { renderToString } from "react-dom/server";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";

import { buildChange, buildResult, createFakeClient } from "./support/fake-gateway.js";

vi.stubGlobal("IS_REACT_ACT_ENVIRONMENT", true);
beforeEach(() => void vi.useFakeTimers());

function Values({ query, params = {} }: { query: string; params?: object | null }) {
  const { status, rows } = useLiveQuery(query, params);
  return `[${status}${rows ? ` ${JSON.stringify(rows.map((row) => row.value))}` : ""}]`;
}

/** Renders under `StrictMode`, and records the text of every commit. */
async function renderClient(children: ReactNode) {
  const fixture = createFakeClient();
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
  return { commits, renderChildren, socket: await act(fixture.acceptSocket) };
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
  expect(await socket.takeMessages()).toMatchObject([{ type: "hello" }, { subscriptions: [{ id: 1 }, { id: 2 }] }]);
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
