/** Lets the rows of a list keep their keys and objects when a subscription with a higher limit replaces theirs. */

import type { KeyedRows } from "./row-editor.js";
import { formatRow, groupIndexesByValue } from "./rows.js";

/** By a key of the new subscription: the key to show, and the object to show for as long as the row is `sourceRow`. */
export type InheritedRows<Row> = ReadonlyMap<string, { key: string; row: Row; sourceRow: Row }>;

/** Pairs the rows that have equal values, in their order. */
export function matchRows<Row>(shown: KeyedRows<Row>, next: KeyedRows<Row>): InheritedRows<Row> {
  const indexGroups = groupIndexesByValue(shown.rows, () => true);
  return new Map(
    next.rows.flatMap((sourceRow, nextIndex) => {
      const index = indexGroups.get(formatRow(sourceRow))?.pop();
      if (index === undefined) return [];
      const inheritedRow = { key: shown.keys[index] as string, row: shown.rows[index] as Row, sourceRow };
      return [[next.keys[nextIndex] as string, inheritedRow] as const];
    }),
  );
}

export function applyInheritedRows<Row>({ keys, rows }: KeyedRows<Row>, inherited: InheritedRows<Row>): KeyedRows<Row> {
  const inheritedKeys = new Set(Array.from(inherited.values(), ({ key }) => key));
  const getUnusedKey = (key: string): string => (inheritedKeys.has(key) ? getUnusedKey(`${key}+`) : key);
  return {
    keys: keys.map((key) => inherited.get(key)?.key ?? getUnusedKey(key)),
    rows: rows.map((row, index) => {
      const inheritedRow = inherited.get(keys[index] as string);
      return inheritedRow?.sourceRow === row ? inheritedRow.row : row;
    }),
  };
}
