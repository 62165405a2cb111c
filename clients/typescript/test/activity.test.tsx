// @vitest-environment happy-dom

/** Runs without `act`, which would run React's passive effects in the task of the commit, before a possible paint. */

import { LiveClient } from "livejoin";
import { LiveProvider, useLiveQuery, useVersion } from "livejoin/react";
import { Activity, memo, startTransition, useLayoutEffect } from "react";
import { createRoot } from "react-dom/client";
import { expect, onTestFinished, test } from "vitest";

import { FakeSocket, buildChange, buildResult } from "./support/fake-gateway.js";

const Counter = memo(function Counter({ query }: { query: string }) {
  return <p>{JSON.stringify([useLiveQuery(query, {}).rows?.[0]?.value, useVersion()?.[1]])}</p>;
});

function Page({ mode, handleCommit }: { mode: "visible" | "hidden"; handleCommit: () => void }) {
  useLayoutEffect(handleCommit);
  return (
    <>
      <Counter query="first" />
      <Activity mode={mode}>
        <Counter query="second" />
      </Activity>
    </>
  );
}

test("a component that Activity shows again is current when the task of the commit ends", async () => {
  const sockets: FakeSocket[] = [];
  class RecordedSocket extends FakeSocket {
    readonly index = sockets.push(this);
  }
  const client = new LiveClient({ url: "http://gateway.test", token: "token", WebSocket: RecordedSocket });
  onTestFinished(() => client.close());
  const container = document.createElement("div");
  const root = createRoot(container);
  onTestFinished(() => root.unmount());
  const commitPage = (mode: "visible" | "hidden") =>
    new Promise<void>((resolve) => {
      const page = <Page mode={mode} handleCommit={resolve} />;
      startTransition(() => root.render(<LiveProvider client={client}>{page}</LiveProvider>));
    });
  await commitPage("visible");
  await expect.poll(() => sockets.length).toBe(1);
  sockets[0]?.emitEvent("open");
  sockets[0]?.emitSubscribed([1, 1], buildResult(1, 1), buildResult(2, 1));
  await commitPage("hidden");
  // React runs the previous commit's passive effects before it renders again.
  await commitPage("hidden");
  sockets[0]?.emitUpdate([1, 2], buildChange(1, 2), buildChange(2, 2));
  await commitPage("visible");
  expect(container.textContent).toBe("[2,2][2,2]");
});

const VersionLabel = memo(function VersionLabel() {
  return <p>{useVersion()?.[1]}</p>;
});

test("useVersion sees a change between the commit that shows it and its subscription", async () => {
  const sockets: FakeSocket[] = [];
  class RecordedSocket extends FakeSocket {
    readonly index = sockets.push(this);
  }
  const client = new LiveClient({ url: "http://gateway.test", token: "token", WebSocket: RecordedSocket });
  onTestFinished(() => client.close());
  client.subscribe("first", {}, () => undefined);
  await expect.poll(() => sockets.length).toBe(1);
  sockets[0]?.emitEvent("open");
  sockets[0]?.emitSubscribed([1, 1], buildResult(1, 1));
  const container = document.createElement("div");
  const root = createRoot(container);
  onTestFinished(() => root.unmount());
  const commitPage = (mode: "visible" | "hidden") =>
    new Promise<void>((resolve) => {
      const page = (
        <LiveProvider client={client}>
          <Activity mode={mode}>
            <VersionLabel />
          </Activity>
          <hr ref={() => resolve()} />
        </LiveProvider>
      );
      startTransition(() => root.render(page));
    });
  await commitPage("visible");
  for (const position of [2, 3, 4]) {
    await commitPage("hidden");
    await commitPage("hidden");
    await commitPage("visible");
    sockets[0]?.emitUpdate([1, position]);
    await expect.poll(() => container.textContent).toBe(String(position));
  }
});
