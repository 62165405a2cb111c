/** Entries leave a gateway's history after this time, so their resume would only be a reset. */
const AGE_MAX_MS = 300_000;

interface Entry<Value> {
  readonly value: Value;
  readonly rowCount: number;
  readonly expiresAt: number;
}

/** Recently ended subscriptions. The oldest ones are evicted once all have more than `rowCountMax` rows. */
export class ResultCache<Value> {
  /** The oldest first. */
  readonly #entries = new Map<string, Entry<Value>>();
  readonly #rowCountMax: number;
  #rowCount = 0;

  constructor(rowCountMax: number) {
    this.#rowCountMax = rowCountMax;
  }

  getValue(key: string): Value | undefined {
    const entry = this.#entries.get(key);
    return entry && Date.now() < entry.expiresAt ? entry.value : undefined;
  }

  takeValue(key: string): Value | undefined {
    const value = this.getValue(key);
    this.#rowCount -= this.#entries.get(key)?.rowCount ?? 0;
    this.#entries.delete(key);
    return value;
  }

  /** `key` must be absent. The entry itself counts as one more row, so that empty results are bounded too. */
  addValue(key: string, value: Value, rowCount: number): void {
    if (rowCount >= this.#rowCountMax) return;
    this.#entries.set(key, { value, rowCount: rowCount + 1, expiresAt: Date.now() + AGE_MAX_MS });
    this.#rowCount += rowCount + 1;
    for (const oldKey of this.#entries.keys()) {
      if (this.#rowCount <= this.#rowCountMax && this.getValue(oldKey)) break;
      this.takeValue(oldKey);
    }
  }

  deleteValues(): void {
    this.#entries.clear();
    this.#rowCount = 0;
  }
}
