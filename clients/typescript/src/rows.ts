/**
 * Applies deltas to immutable rows.
 *
 * A delta costs one copy of the array of row references, plus work for the rows that it names. Rows whose values do not
 * change keep their identity, also across a reset. A delta that contradicts the rows throws.
 */

import type { Column, ResultDelta, RowOperations } from "./protocol.js";
import type { Json, UntypedRow } from "./types.js";

/** Up to this many keys are found with `indexOf`, which is much faster per row than a lookup in a `Set`. */
const LINEAR_SEARCH_KEY_COUNT_MAX = 8;

export interface RowSet {
  readonly columns: readonly Column[];
  readonly keys: readonly string[];
  readonly rows: readonly UntypedRow[];
}

/** A row with its index in the new result. */
interface Placement {
  index: number;
  key: string;
  row: UntypedRow;
}

/** Returns the whole result that `delta` holds. Rows that equal those of `previous` are reused. */
export function replaceRows(previous: RowSet | undefined, delta: ResultDelta): RowSet {
  const next = applyDelta({ columns: delta.columns ?? previous?.columns ?? [], keys: [], rows: [] }, delta);
  if (!previous || JSON.stringify(previous.columns) !== JSON.stringify(next.columns)) return next;
  const previousRows = new Map(previous.keys.map((key, index) => [key, previous.rows[index]]));
  // A changed query or claim changes every key, so a row with a new key is matched by its values.
  const nextKeys = new Set(next.keys);
  const removedIndexes = groupIndexesByValue(previous.rows, (index) => !nextKeys.has(previous.keys[index] as string));
  const rows = next.rows.map((row, index) => {
    const previousRow =
      previousRows.get(next.keys[index] as string) ?? previous.rows[removedIndexes.get(formatRow(row))?.pop() ?? -1];
    return previousRow ? updateRow(previousRow, Object.entries(row)) : row;
  });
  return { ...next, rows };
}

/** Returns equal text exactly for equal values. `JSON.stringify` alone prints -0 as 0, and refuses the `bigint` of an edit. */
export function formatRow(row: unknown): string {
  return JSON.stringify(row, (_, value: unknown) =>
    typeof value === "bigint" || Object.is(value, -0) ? { [typeof value]: String(value) } : value,
  );
}

/** Returns the indexes of `rows` for which `isIncluded` holds, by `formatRow`. Each group is in reverse order. */
export function groupIndexesByValue(
  rows: readonly unknown[],
  isIncluded: (index: number) => boolean,
): Map<string, number[]> {
  const groups = new Map<string, number[]>();
  for (const index of [...rows.keys()].filter(isIncluded).reverse()) {
    const json = formatRow(rows[index]);
    const group = groups.get(json) ?? [];
    group.push(index);
    groups.set(json, group);
  }
  return groups;
}

/** Returns `previous` itself if `delta` changes nothing. */
export function applyDelta(previous: RowSet, delta: ResultDelta): RowSet {
  const { inserts, updates, deletes, moves } = delta.operations ?? resolveKeys(previous, delta);
  let updatedRows: UntypedRow[] | undefined;
  for (const { oldIndex, columns } of updates) {
    const row = getElement(previous.rows, oldIndex);
    const values = columns.map(([index, value]) => [getElement(previous.columns, index).name, value] as const);
    const updatedRow = updateRow(row, values);
    if (updatedRow !== row) (updatedRows ??= previous.rows.slice())[oldIndex] = updatedRow;
  }
  const current = updatedRows ? { ...previous, rows: updatedRows } : previous;
  if (inserts.length + deletes.length + moves.length === 0) return current;

  const placements = moves.map(({ oldIndex, newIndex }) => ({
    index: newIndex,
    key: getElement(current.keys, oldIndex),
    row: getElement(current.rows, oldIndex),
  }));
  const createRow = buildRowFactory(previous.columns);
  for (const { newIndex, key, values } of inserts) placements.push({ index: newIndex, key, row: createRow(values) });
  return rearrangeRows(current, [...deletes, ...moves.map(({ oldIndex }) => oldIndex)], placements);
}

/** Returns the operations of a JSON delta, which names rows by their keys. */
function resolveKeys(previous: RowSet, delta: ResultDelta): RowOperations {
  const inserts = new Map(Object.entries(delta.insert ?? {}));
  const updates = Object.entries(delta.update ?? {});
  const targets = new Map(Object.entries(delta.index ?? {}));
  const moves = [...targets].filter(([key]) => !inserts.has(key));
  const deletedKeys = delta.delete ?? [];
  const findIndex = buildIndexFinder(previous.keys, [...[...updates, ...moves].map(([key]) => key), ...deletedKeys]);
  const findColumn = (name: string) => previous.columns.findIndex((column) => column.name === name);
  let appendIndex = previous.keys.length - deletedKeys.length - moves.length;
  return {
    inserts: [...inserts].map(([key, values]) => ({ newIndex: targets.get(key) ?? appendIndex++, key, values })),
    updates: updates.map(([key, values]) => ({
      oldIndex: findIndex(key),
      columns: Object.entries(values).map(([name, value]) => [findColumn(name), value]),
    })),
    deletes: deletedKeys.map(findIndex),
    moves: moves.map(([key, newIndex]) => ({ oldIndex: findIndex(key), newIndex })),
  };
}

function getElement<Element>(elements: readonly Element[], index: number): Element {
  const element = elements[index];
  if (element === undefined) throw new Error(`index ${index} is outside a list of ${elements.length} rows or columns`);
  return element;
}

export function buildRowFactory(columns: readonly Column[]): (values: readonly Json[]) => UntypedRow {
  // Copies of one template share their shape, and even a column named `__proto__` is an own property.
  const template: UntypedRow = Object.fromEntries(columns.map(({ name }) => [name, null]));
  return (values) => {
    const row = { ...template };
    columns.forEach(({ name }, index) => (row[name] = values[index] as Json));
    return row;
  };
}

function updateRow(row: UntypedRow, values: readonly (readonly [string, Json])[]): UntypedRow {
  const changes = values.filter(([name, value]) => !areValuesEqual(row[name], value));
  return changes.length === 0 ? row : { ...row, ...Object.fromEntries(changes) };
}

function areValuesEqual(left: Json | undefined, right: Json): boolean {
  return Object.is(left, right) || (typeof left === "object" && formatRow(left) === formatRow(right));
}

/** Returns a function that gives the index in `keys` of any of `searchedKeys`. */
function buildIndexFinder(keys: readonly string[], searchedKeys: readonly string[]): (key: string) => number {
  const indexes = new Map(searchedKeys.map((key) => [key, -1]));
  if (indexes.size <= LINEAR_SEARCH_KEY_COUNT_MAX) {
    for (const key of indexes.keys()) indexes.set(key, keys.indexOf(key));
  } else {
    keys.forEach((key, index) => indexes.has(key) && indexes.set(key, index));
  }
  return (key) => {
    const index = indexes.get(key) ?? -1;
    if (index < 0) throw new Error(`the result has no row with key "${key}"`);
    return index;
  };
}

/** Removes the rows at `removedIndexes` and inserts `placements`, in one pass. */
function rearrangeRows(previous: RowSet, removedIndexes: number[], placements: Placement[]): RowSet {
  // Both lists are consumed from their ends.
  removedIndexes.sort((left, right) => right - left);
  removedIndexes.reduce((endIndex, index) => {
    if (index >= endIndex) throw new Error(`removed index ${index} is repeated or outside the result`);
    return index;
  }, previous.keys.length);
  placements.sort((left, right) => right.index - left.index);
  const rowCount = previous.keys.length - removedIndexes.length + placements.length;
  const [keys, rows] = [new Array<string>(rowCount), new Array<UntypedRow>(rowCount)];
  let [placement, removedIndex, sourceIndex] = [placements.pop(), removedIndexes.pop() ?? -1, 0];
  for (let index = 0; index < rowCount; index++) {
    if (placement?.index === index) {
      keys[index] = placement.key;
      rows[index] = placement.row;
      placement = placements.pop();
      continue;
    }
    for (; sourceIndex === removedIndex; sourceIndex++) removedIndex = removedIndexes.pop() ?? -1;
    keys[index] = previous.keys[sourceIndex] as string;
    rows[index] = previous.rows[sourceIndex++] as UntypedRow;
  }
  if (placement) throw new Error(`index ${placement.index} is repeated or outside a result of ${rowCount} rows`);
  return { columns: previous.columns, keys, rows };
}
