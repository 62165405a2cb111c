/** The rows that a subscription shows: the server's, with the edits of the mutations that those do not include yet. */

import { type RawJson, parseJson } from "./json.js";
import { callListener } from "./listeners.js";
import { KeyedRowEditor, type KeyedRows, type RowEditor } from "./row-editor.js";
import { formatRow } from "./rows.js";
import type { UntypedRow, Version } from "./types.js";

export interface Edit {
  /** Unique in its client. */
  readonly id: string;
  readonly query: string;
  readonly editRows: (editor: RowEditor<UntypedRow>, params: object) => void;
}

/** Returns the edits of `query` whose commits `version` lacks, in order, or `undefined` while that is unknown. `isShown` says that the rows of `version` are shown already. */
export type ListEdits = (query: string, version: Version, isShown?: boolean) => readonly Edit[] | undefined;

export interface ShownRows {
  readonly source: KeyedRows<UntypedRow>;
  /** The version of `source`. */
  readonly version: Version;
  readonly edits: readonly Edit[];
  readonly edited: KeyedRows<UntypedRow>;
}

/**
 * Returns what to show for `source` at `version`. If it is unknown whether that includes some mutation, the edits are applied to
 * the source of `previous` instead, since either guess could show the change twice or not at all.
 */
export function computeShownRows(
  previous: ShownRows | undefined,
  next: Pick<ShownRows, "source" | "version">,
  { query, params }: { query: string; params: RawJson },
  listEdits: ListEdits,
): ShownRows | undefined {
  const nextEdits = listEdits(query, next.version);
  const edits = nextEdits ?? (previous && listEdits(query, previous.version, true));
  if (!edits) return previous;
  const { source, version } = nextEdits ? next : (previous as ShownRows);
  if (previous?.source === source && areArraysEqual(previous.edits, edits)) return { ...previous, version };
  if (edits.length === 0) return { source, version, edits, edited: source };
  let edited = source;
  for (const { id, editRows } of edits) {
    // An edit that throws is reported, and changes nothing.
    const applyEdit = (editor: KeyedRowEditor<UntypedRow>) => {
      editRows(editor, parseJson(params.text) as object);
      edited = editor;
    };
    callListener(applyEdit, new KeyedRowEditor(edited, id));
  }
  return { source, version, edits, edited: reuseEqualRows(previous?.edited ?? source, edited) };
}

/** Keeps the objects and arrays of `previous` that have the same values in `next`. */
function reuseEqualRows(previous: KeyedRows<UntypedRow>, next: KeyedRows<UntypedRow>): KeyedRows<UntypedRow> {
  const previousRows = new Map(previous.keys.map((key, index) => [key, previous.rows[index]]));
  const rows = next.rows.map((row, index) => {
    const previousRow = previousRows.get(next.keys[index] as string);
    return previousRow && previousRow !== row && formatRow(previousRow) === formatRow(row) ? previousRow : row;
  });
  return areArraysEqual(previous.rows, rows) && areArraysEqual(previous.keys, next.keys)
    ? previous
    : { keys: next.keys, rows };
}

function areArraysEqual(left: readonly unknown[], right: readonly unknown[]): boolean {
  return left.length === right.length && left.every((element, index) => element === right[index]);
}
