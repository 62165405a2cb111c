/** JSON whose numbers keep every digit. `JSON.parse` rounds them to doubles, and `JSON.stringify` refuses a `bigint`. */

/** A number with at most 15 digits and a two-digit exponent survives the conversion to a double. */
const LONG_NUMBER = /\d[\d.]{15}|\d[eE][+-]?\d{3}/;
/** An escape sequence, a quote or a number. */
const TOKEN = /\\.|"|-?\d[\d.eE+-]*/g;

/** JSON text that `stringifyJson` copies as it is. */
export class RawJson {
  readonly text: string;

  constructor(text: string) {
    this.text = text;
  }
}

/** As `JSON.parse`, except that a number that a `number` cannot hold becomes a string with its digits. */
export function parseJson(text: string): unknown {
  if (!LONG_NUMBER.test(text)) return JSON.parse(text);
  let isInString = false;
  const quoteInexactNumber = (token: string) => {
    if (token === '"') isInString = !isInString;
    return isInString || !LONG_NUMBER.test(token) || isNumberExact(token) ? token : `"${token}"`;
  };
  return JSON.parse(text.replace(TOKEN, quoteInexactNumber));
}

function isNumberExact(token: string): boolean {
  const value = Number(token);
  const digits = getSignificantDigits(token);
  const isShortestForm = digits === getSignificantDigits(String(value));
  if (!/e/i.test(token)) return isShortestForm && Math.abs(value) <= Number.MAX_SAFE_INTEGER;
  // PostgreSQL prints some doubles with more digits than JavaScript does, such as 1e23 as 9.999999999999999e+22.
  return isShortestForm || (digits.length <= 17 && digits === getSignificantDigits(value.toPrecision(digits.length)));
}

function getSignificantDigits(token: string): string {
  const mantissa = token.replace(/e.*|[-.]/gi, "");
  return /[1-9](.*[1-9])?/.exec(mantissa)?.[0] ?? "";
}

/**
 * As `JSON.stringify`, except that a `bigint` is a JSON number, and that NaN and the infinities are strings.
 *
 * @throws RangeError for an integer beyond ±(2^53 − 1) that is a `number`, since it may have lost digits already.
 */
export function stringifyJson(value: unknown, name = ""): string {
  if (value instanceof RawJson) return value.text;
  if (typeof value === "bigint") return String(value);
  if (typeof value === "number") return stringifyNumber(value, name);
  if (isOmitted(value)) return "null";
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  if ("toJSON" in value && typeof value.toJSON === "function") {
    const converted: unknown = (value as Date).toJSON();
    // Null would switch an optional filter off.
    return converted === null && isInvalidDate(value) ? '"Invalid Date"' : stringifyJson(converted, name);
  }
  if (Array.isArray(value)) return `[${Array.from(value, (element) => stringifyJson(element, name)).join(",")}]`;
  const members = Object.entries(value).filter(([, member]) => !isOmitted(member));
  return `{${members.map(([key, member]) => `${JSON.stringify(key)}:${stringifyJson(member, key)}`).join(",")}}`;
}

function isInvalidDate(value: object): boolean {
  // `instanceof` would miss a date of another frame.
  if (Object.prototype.toString.call(value) === "[object Date]")
    return Number.isNaN(Date.prototype.getTime.call(value));
  // The dates of Day.js, Luxon and Moment convert to a number as a `Date` does.
  return typeof value.valueOf === "function" && Number.isNaN(value.valueOf());
}

function isOmitted(value: unknown): boolean {
  return value === undefined || typeof value === "function" || typeof value === "symbol";
}

function stringifyNumber(value: number, name: string): string {
  // JSON would turn NaN into null, which switches an optional filter off.
  if (!Number.isFinite(value)) return `"${value}"`;
  if (Number.isInteger(value) && !Number.isSafeInteger(value)) {
    throw new RangeError(`parameter "${name}" is ${value}, which is not a safe integer; pass a bigint or a string`);
  }
  return String(value);
}
