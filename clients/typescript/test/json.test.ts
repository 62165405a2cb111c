import { expect, test, vi } from "vitest";

import { parseJson, stringifyJson } from "../src/json.js";
import { FakeSocket, createFakeClient } from "./support/fake-gateway.js";

test.each([
  ["9007199254740991", 9007199254740991],
  ["9007199254740992", "9007199254740992"],
  ["-9007199254740993", "-9007199254740993"],
  ["1.000000000000000001", "1.000000000000000001"],
  ["0.10000000000000001", "0.10000000000000001"],
  ["0.30000000000000004", 0.30000000000000004],
  ["1.500000000000000000", 1.5],
  ["0.000000000000000000", 0],
  ["1e400", "1e400"],
  ["1E-400", "1E-400"],
  // PostgreSQL's output of doubles.
  ["9.999999999999999e+22", 1e23],
  ["1.7976931348623157e+308", Number.MAX_VALUE],
  ["5e-324", Number.MIN_VALUE],
])("the number %s is parsed as %j", (token, expected) => {
  expect(parseJson(`{"values":[${token}]}`)).toEqual({ values: [expected] });
});

test("digits inside strings stay as they are", () => {
  const texts = ['"9007199254740993', "9007199254740993\\", "\u0001 9007199254740993"];
  expect(parseJson(`[${JSON.stringify(texts)},9007199254740993]`)).toEqual([texts, "9007199254740993"]);
});

test("values without a bigint are serialized as by JSON.stringify", () => {
  const value = {
    'a"': [undefined, null, -0, 1e-7, new Date(0)],
    omitted: undefined,
    nested: { text: "\n", is: true },
  };
  expect(stringifyJson(value)).toBe(JSON.stringify(value));
});

test("an invalid date is not sent as null", () => {
  expect(stringifyJson({ since: new Date("yesterday") })).toBe('{"since":"Invalid Date"}');
  // As a date of another realm, it is no instance of this realm's class.
  const foreignDate: unknown = Object.setPrototypeOf(new Date(NaN), { toJSON: () => null });
  expect(stringifyJson(foreignDate)).toBe('"Invalid Date"');
});

test("a subscription sends and receives every digit", async () => {
  vi.useFakeTimers();
  const send = vi.spyOn(FakeSocket.prototype, "send");
  const { recordResults, acceptSocket } = createFakeClient();
  const { results } = recordResults("first", { filter: { id: 9007199254740993n } });
  const socket = await acceptSocket();
  expect(send).toHaveBeenCalledWith(expect.stringContaining('"params":{"filter":{"id":9007199254740993}}'));
  const result = '{"id":1,"columns":[{"name":"value","type":"json"}],"insert":{"k":[{"id" : 9007199254740993}]}}';
  socket.emitEvent("message", { data: `{"type":"subscribed","version":[1,1],"results":[${result}]}` });
  expect(results.at(-1)?.rows).toEqual([{ value: { id: "9007199254740993" } }]);
});

test("a date whose valueOf throws, as that of Temporal does, is sent as its JSON", () => {
  const valueOf = () => {
    throw new TypeError("Do not use valueOf");
  };
  expect(stringifyJson({ since: { toJSON: () => "2024-01-01", valueOf } })).toBe('{"since":"2024-01-01"}');
});

test("an invalid date of a library is not sent as null, and another object's null is", () => {
  const createValue = (primitive: unknown) => ({ toJSON: () => null, valueOf: () => primitive });
  expect(stringifyJson({ since: createValue(NaN) })).toBe('{"since":"Invalid Date"}');
  expect(stringifyJson([createValue(null), { toJSON: () => null }])).toBe("[null,null]");
});
