import type { Query, UntypedRow } from "./types.js";

/** Edits the rows of one result. A changed or moved row keeps its key. */
export interface RowEditor<Row> {
  /** The rows after all edits so far. */
  readonly rows: readonly Row[];
  /** Inserts `row` before `index`, or else at the end. */
  insert(row: Row, index?: number): void;
  /** Sets `values` in each row that satisfies `predicate`. */
  update(predicate: (row: Row) => boolean, values: Partial<Row> | ((row: Row) => Partial<Row>)): void;
  delete(predicate: (row: Row) => boolean): void;
  /** The sort is stable. */
  sort(compare: (left: Row, right: Row) => number): void;
}

/**
 * Declares a change of every result of `query`, whatever its parameters. `editRows` runs again on each new result until
 * that includes the commit, so it must have no other effect.
 */
export type EditQuery = <Params extends object, Row = UntypedRow>(
  query: Query<Params, Row>,
  editRows: (editor: RowEditor<Row>, params: Params) => void,
) => void;

export interface KeyedRows<Row> {
  readonly keys: readonly string[];
  readonly rows: readonly Row[];
}

export class KeyedRowEditor<Row> implements RowEditor<Row> {
  keys: string[];
  rows: Row[];
  readonly #keyPrefix: string;
  #insertCount = 0;

  /** The keys of inserted rows start with `keyPrefix`. */
  constructor({ keys, rows }: KeyedRows<Row>, keyPrefix: string) {
    this.keys = [...keys];
    this.rows = [...rows];
    this.#keyPrefix = keyPrefix;
  }

  insert(row: Row, index = this.rows.length): void {
    this.keys.splice(index, 0, `${this.#keyPrefix}:${this.#insertCount++}`);
    this.rows.splice(index, 0, row);
  }

  update(predicate: (row: Row) => boolean, values: Partial<Row> | ((row: Row) => Partial<Row>)): void {
    const updateRow = (row: Row) => ({ ...row, ...(typeof values === "function" ? values(row) : values) });
    this.rows = this.rows.map((row) => (predicate(row) ? updateRow(row) : row));
  }

  delete(predicate: (row: Row) => boolean): void {
    this.#selectRows([...this.rows.keys()].filter((index) => !predicate(this.rows[index] as Row)));
  }

  sort(compare: (left: Row, right: Row) => number): void {
    const { rows } = this;
    this.#selectRows([...rows.keys()].sort((left, right) => compare(rows[left] as Row, rows[right] as Row)));
  }

  #selectRows(indexes: readonly number[]): void {
    const { keys, rows } = this;
    this.keys = indexes.map((index) => keys[index] as string);
    this.rows = indexes.map((index) => rows[index] as Row);
  }
}
