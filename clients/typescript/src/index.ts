export { LiveClient, type ClientOptions, type FetchOptions } from "./client.js";
export type { WebSocketConstructor } from "./connection.js";
export { LiveError } from "./error.js";
export type { MutateOptions } from "./mutations.js";
export type { PreloadedResult } from "./preloaded-result.js";
export type { EditQuery, RowEditor } from "./row-editor.js";
export type { TokenSource } from "./tokens.js";
export type * from "./types.js";
