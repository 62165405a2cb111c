/** The `npm pack` archive and the output of `livejoin codegen`, in a project outside the checkout. */

import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";

import { BINARY_PATH, PACKAGE_DIRECTORY } from "./support/processes.js";

const PROGRAM = `
import { LiveClient } from "livejoin";
import type { useLiveQuery } from "livejoin/react";
import { queries } from "./boards.js";
export * as tracker from "./tracker.js";

const client = new LiveClient({ url: "http://127.0.0.1:7400", token: "" });
const result = client.getResult(queries.board, { project_id: 1n });
console.log(result.status);

export function checkTypes(hook: typeof useLiveQuery): unknown {
  // @ts-expect-error The parameter is misspelled.
  hook(queries.board, { project: 1 });
  // @ts-expect-error A claim is not a parameter.
  hook(queries.inbox, { jwt_sub: 1 });
  const { rows } = hook(queries.board, { project_id: 1 });
  // @ts-expect-error A result may be loading.
  rows.length;
  // @ts-expect-error The assignee comes from a left join.
  rows?.map((row) => row.assignee_name.length);
  return rows?.map((row) => row.title.length + row.comment_count);
}
`;

test("the archive installs, type-checks with generated types, and runs", () => {
  const directory = mkdtempSync(join(tmpdir(), "livejoin-package-"));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  const runProgram = (program: string, ...args: string[]) =>
    execFileSync(program, args, { cwd: directory, encoding: "utf8", stdio: "pipe" });

  runProgram("npm", "pack", PACKAGE_DIRECTORY);
  const [archiveName] = readdirSync(directory);
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  runProgram("npm", "install", "--offline", `./${String(archiveName)}`);
  const getAppOption = (name: string) => `--app=${join(PACKAGE_DIRECTORY, "../../examples", name)}`;
  for (const name of ["boards", "tracker"])
    runProgram(BINARY_PATH, "codegen", getAppOption(name), `--output=${name}.ts`);
  writeFileSync(join(directory, "main.ts"), PROGRAM);

  const compilerArgs = ["--strict", "--skipLibCheck", "--module", "nodenext", "main.ts"];
  const compiler = spawnSync(join(PACKAGE_DIRECTORY, "node_modules/.bin/tsc"), compilerArgs, {
    cwd: directory,
    encoding: "utf8",
  });
  expect([compiler.stdout, compiler.status]).toEqual(["", 0]);
  expect(runProgram(process.execPath, "main.js")).toBe("loading\n");

  runProgram(BINARY_PATH, "codegen", getAppOption("boards"), "--output=boards.ts", "--check");
  expect(() => runProgram(BINARY_PATH, "codegen", getAppOption("tracker"), "--output=boards.ts", "--check")).toThrow(
    "boards.ts is out of date",
  );
});
