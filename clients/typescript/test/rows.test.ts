import { expect, test } from "vitest";

import type { ResultDelta } from "../src/protocol.js";
import { applyDelta, replaceRows } from "../src/rows.js";

const COLUMNS = [{ name: "value", type: "jsonb" }];
const createRows = () => replaceRows(undefined, { id: 1, columns: COLUMNS, insert: { a: [1], b: [{ x: 2 }] } });

test.each([1, 2, 3, 4])("random deltas give the expected order and keep unchanged rows (seed %i)", (seed) => {
  let state = seed;
  const drawIndex = (count: number) => (state = (state * 48271) % 2147483647) % count;
  let [rowSet, keyCount] = [replaceRows(undefined, { id: 1, columns: COLUMNS }), 0];
  for (let step = 0; step < 500; step++) {
    const delta = { id: 1, insert: {}, update: {}, delete: [], index: {} } as Required<
      Pick<ResultDelta, "id" | "insert" | "update" | "delete" | "index">
    >;
    const actionCount = step % 2 === 0 ? 8 : 80;
    const expected: { key: string; value: unknown }[] = [];
    const placed: typeof expected = [];
    rowSet.keys.forEach((key, index) => {
      const action = drawIndex(actionCount);
      if (action === 1 || action === 2) delta.update[key] = { value: -step };
      const entry = { key, value: key in delta.update ? -step : rowSet.rows[index]?.value };
      if (action === 0) delta.delete.push(key);
      else (action === 2 || action === 3 ? placed : expected).push(entry);
    });
    for (let count = drawIndex(8); count > 0; count--) {
      delta.insert[`k${++keyCount}`] = [keyCount];
      placed.push({ key: `k${keyCount}`, value: keyCount });
    }
    for (const entry of placed) expected.splice(drawIndex(expected.length + 1), 0, entry);
    for (const entry of placed) delta.index[entry.key] = expected.indexOf(entry);

    const next = applyDelta(rowSet, delta);
    expect(next.keys.map((key, index) => ({ key, ...next.rows[index] }))).toEqual(expected);
    const newRows = next.rows.filter((row) => !rowSet.rows.includes(row));
    expect(newRows).toHaveLength(Object.keys(delta.insert).length + Object.keys(delta.update).length);
    rowSet = next;
  }
});

test("an unordered result appends new rows, and leaves the previous snapshot intact", () => {
  const previous = createRows();
  expect(applyDelta(previous, { id: 1, delete: ["a"], insert: { c: [3], d: [4] } }).keys).toEqual(["b", "c", "d"]);
  expect(previous).toEqual(createRows());
});

test("an update that repeats values changes nothing", () => {
  const previous = createRows();
  expect(applyDelta(previous, { id: 1, update: { a: { value: 1 }, b: { value: { x: 2 } } } })).toBe(previous);
});

test("a reset reuses equal rows, unless the columns changed", () => {
  const previous = createRows();
  const insert = { b: [{ x: 2 }], a: [5] };
  const next = replaceRows(previous, { id: 1, columns: COLUMNS, insert });
  expect(next.rows[0]).toBe(previous.rows[1]);
  expect(next.rows[1]).toEqual({ value: 5 });
  expect(replaceRows(previous, { id: 1, columns: [{ name: "other", type: "jsonb" }], insert }).rows[1]).toEqual({
    other: 5,
  });
});

test("a reset that changes all keys reuses each equal row once", () => {
  const previous = createRows();
  const next = replaceRows(previous, { id: 1, columns: COLUMNS, insert: { c: [{ x: 2 }], d: [1], e: [1], f: [5] } });
  expect(next.rows).toEqual([{ value: { x: 2 } }, { value: 1 }, { value: 1 }, { value: 5 }]);
  expect(next.rows.map((row) => previous.rows.indexOf(row))).toEqual([1, 0, -1, -1]);
  expect(next.keys).toEqual(["c", "d", "e", "f"]);
});

test("a column named __proto__ is an ordinary property", () => {
  const { rows } = replaceRows(undefined, {
    id: 1,
    columns: [{ name: "__proto__", type: "jsonb" }],
    insert: { a: [{ x: 1 }] },
  });
  expect(JSON.stringify(rows)).toBe('[{"__proto__":{"x":1}}]');
});

test("a delta that contradicts the rows throws", () => {
  expect(() => applyDelta(createRows(), { id: 1, delete: ["z"] })).toThrow('no row with key "z"');
  expect(() => applyDelta(createRows(), { id: 1, index: { a: 2 } })).toThrow("index 2 is repeated or outside");
});

test("a change of the sign of a nested zero is a change", () => {
  const previous = replaceRows(undefined, {
    id: 1,
    columns: [{ name: "list", type: "float8[]" }],
    insert: { k: [[0]] },
  });
  expect(applyDelta(previous, { id: 1, update: { k: { list: [-0] } } }).rows).toEqual([{ list: [-0] }]);
});
