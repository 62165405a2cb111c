/** Decodes the binary messages of the compact protocol, which `docs/reference/compact-protocol.md` defines. */

import { decompress } from "fzstd";

import { parseJson } from "./json.js";
import type { Column, ResultDelta, ResultsMessage, RowOperations, ServerMessage } from "./protocol.js";
import type { Json, ResetReason } from "./types.js";

const MESSAGE_FLAGS = { update: 1, hasMembers: 2 };
const HEADER_FLAGS = { resumed: 1, difference: 2, hasDescription: 4 };
const HEADER_FLAG_RANGE = 8;
const RESET_REASONS: ResetReason[] = ["rewind", "frontier_violation", "expired", "query_changed", "unknown_history"];

const OPERATION_KINDS = { insert: 0, update: 1, delete: 2, move: 3, text: 4, compressedText: 5 };
const OPERATION_KIND_RANGE = 8;
const VALUE_KINDS = { integer: 0, string: 1, json: 2, reference: 3 };
const VALUE_KIND_RANGE = 4;

const KEY_BYTES = 12;
const HANDLE_BYTES = 16;
const CHECKSUM_BYTES = 8;
const BASE64URL_DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

let textDecoder: InstanceType<typeof TextDecoder> | undefined;

/** Decodes the messages of one connection, in order. */
export class CompactDecoder {
  readonly #descriptions: { columns: Column[] }[] = [];

  /** @throws Error if `bytes` is not a whole message. */
  decodeMessage(bytes: Uint8Array): ServerMessage {
    if (bytes.length === 0) return { type: "heartbeat" };
    const reader = new ByteReader(bytes);
    const flags = reader.readNumber();
    if (flags > MESSAGE_FLAGS.update + MESSAGE_FLAGS.hasMembers) throwMalformed(`the unknown flags ${flags}`);
    const version = [reader.readNumber(), reader.readNumber()] as const;
    const members = flags & MESSAGE_FLAGS.hasMembers ? decodeJson(reader.readBytes(reader.readNumber())) : {};
    const results: ResultDelta[] = [];
    while (reader.hasBytes()) results.push(this.#readResult(reader));
    const type: ResultsMessage["type"] = flags & MESSAGE_FLAGS.update ? "update" : "subscribed";
    return { ...(members as object), type, version, results };
  }

  #readResult(reader: ByteReader): ResultDelta {
    const id = reader.readNumber();
    const tag = reader.readNumber();
    const delta = tag % 2 === 0 ? { id, checksum: reader.readBytes(CHECKSUM_BYTES) } : this.#readLongHeader(reader, id);
    delta.operations = readOperations(new ByteReader(reader.readBytes(Math.floor(tag / 2))));
    return delta;
  }

  #readLongHeader(reader: ByteReader, id: number): ResultDelta {
    const delta: ResultDelta = { id, handle: encodeBase64Url(reader.readBytes(HANDLE_BYTES)) };
    const flags = reader.readNumber();
    const resetNumber = Math.floor(flags / HEADER_FLAG_RANGE);
    if (resetNumber > 0) delta.reset = RESET_REASONS[resetNumber - 1] ?? throwMalformed(`the reset ${resetNumber}`);
    delta.resumed = Boolean(flags & HEADER_FLAGS.resumed);
    delta.difference = Boolean(flags & HEADER_FLAGS.difference);
    if (flags & HEADER_FLAGS.hasDescription) {
      const index = reader.readNumber();
      const json = reader.readBytes(reader.readNumber());
      if (json.length > 0) this.#descriptions.push(decodeJson(json) as { columns: Column[] });
      delta.columns = (this.#descriptions[index] ?? throwMalformed(`the unknown description ${index}`)).columns;
    }
    return delta;
  }
}

/** Returns the handle after `delta`. A short header replaces only the last 8 of its 16 bytes. */
export function updateHandle(previous: string | undefined, { handle, checksum }: ResultDelta): string | undefined {
  if (previous === undefined || !checksum) return handle ?? previous;
  // The first 8 digits are 6 whole bytes, and the next 3 digits hold the other 2 bytes that remain.
  const readDigit = (index: number) => BASE64URL_DIGITS.indexOf(previous.charAt(index));
  const bits = (readDigit(8) << 10) | (readDigit(9) << 4) | (readDigit(10) >> 2);
  return previous.slice(0, 8) + encodeBase64Url(Uint8Array.of(bits >> 8, bits, ...checksum));
}

function readOperations(reader: ByteReader): RowOperations {
  const operations: RowOperations = { inserts: [], updates: [], deletes: [], moves: [] };
  let values = new ValueReader(reader, new Uint8Array());
  while (reader.hasBytes()) {
    const tag = reader.readNumber();
    const argument = Math.floor(tag / OPERATION_KIND_RANGE);
    switch (tag % OPERATION_KIND_RANGE) {
      case OPERATION_KINDS.insert: {
        const key = encodeBase64Url(reader.readBytes(KEY_BYTES));
        operations.inserts.push({ newIndex: argument, key, values: values.readRow() });
        break;
      }
      case OPERATION_KINDS.update:
        operations.updates.push({ oldIndex: argument, columns: values.readColumns() });
        break;
      case OPERATION_KINDS.delete:
        operations.deletes.push(argument);
        break;
      case OPERATION_KINDS.move:
        operations.moves.push({ oldIndex: argument, newIndex: reader.readNumber() });
        break;
      case OPERATION_KINDS.text:
        values = new ValueReader(reader, reader.readBytes(argument));
        break;
      case OPERATION_KINDS.compressedText:
        values = new ValueReader(reader, decompress(reader.readBytes(argument)));
        break;
      default:
        throwMalformed(`the unknown operation ${tag}`);
    }
  }
  return operations;
}

/** Reads the values of one block. */
class ValueReader {
  readonly #operations: ByteReader;
  readonly #text: ByteReader;
  readonly #strings: string[] = [];

  constructor(operations: ByteReader, text: Uint8Array) {
    this.#operations = operations;
    this.#text = new ByteReader(text);
  }

  readRow(): Json[] {
    const row: Json[] = [];
    for (let count = this.#operations.readNumber(); count > 0; count--) row.push(this.#readValue());
    return row;
  }

  readColumns(): [number, Json][] {
    const columns: [number, Json][] = [];
    for (let tag = 1; tag % 2 === 1;) {
      tag = this.#operations.readNumber();
      columns.push([Math.floor(tag / 2), this.#readValue()]);
    }
    return columns;
  }

  #readValue(): Json {
    const tag = this.#operations.readNumber();
    const argument = Math.floor(tag / VALUE_KIND_RANGE);
    switch (tag % VALUE_KIND_RANGE) {
      case VALUE_KINDS.integer:
        return argument;
      case VALUE_KINDS.string: {
        const string = decodeText(this.#text.readBytes(argument));
        this.#strings.push(string);
        return string;
      }
      case VALUE_KINDS.json:
        return argument === 0 ? null : (decodeJson(this.#text.readBytes(argument)) as Json);
      default:
        return this.#strings[argument] ?? throwMalformed(`the unknown string ${argument}`);
    }
  }
}

class ByteReader {
  readonly #bytes: Uint8Array;
  #offset = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  hasBytes(): boolean {
    return this.#offset < this.#bytes.length;
  }

  /** Reads unsigned LEB128. Bitwise operators would truncate it to 32 bits. */
  readNumber(): number {
    for (let number = 0, factor = 1; factor < 2 ** 64; factor *= 128) {
      const byte = this.#bytes[this.#offset++] ?? throwMalformed("a truncated number");
      number += (byte & 127) * factor;
      if (byte < 128) return number;
    }
    return throwMalformed("a number of more than 64 bits");
  }

  readBytes(length: number): Uint8Array {
    if (length > this.#bytes.length - this.#offset) throwMalformed(`a truncated field of ${length} bytes`);
    return this.#bytes.subarray(this.#offset, (this.#offset += length));
  }
}

function decodeText(bytes: Uint8Array): string {
  // By default, a value would lose its leading U+FEFF.
  return (textDecoder ??= new TextDecoder("utf-8", { ignoreBOM: true })).decode(bytes);
}

function decodeJson(bytes: Uint8Array): unknown {
  return parseJson(decodeText(bytes));
}

function encodeBase64Url(bytes: Uint8Array): string {
  const digits: number[] = [];
  let [bits, bitCount] = [0, 0];
  for (const byte of bytes) {
    bits = (bits << 8) | byte;
    for (bitCount += 8; bitCount >= 6; bitCount -= 6) {
      digits.push(BASE64URL_DIGITS.charCodeAt((bits >> (bitCount - 6)) & 63));
    }
  }
  if (bitCount > 0) digits.push(BASE64URL_DIGITS.charCodeAt((bits << (6 - bitCount)) & 63));
  return String.fromCharCode(...digits);
}

function throwMalformed(cause: string): never {
  throw new Error(`a binary message has ${cause}`);
}
