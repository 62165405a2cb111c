/** `code` is one of the protocol's error codes, or `disconnected`, `token_failed`, `protocol_violation` or `closed`. */
export class LiveError extends Error {
  override readonly name = "LiveError";
  readonly code: string;

  constructor(code: string, message: string, options?: { cause: unknown }) {
    super(message, options);
    this.code = code;
  }
}

/** Returns `cause` if it is a `LiveError`, and otherwise wraps it in one. */
export function wrapError(cause: unknown, code: string, description: string): LiveError {
  if (cause instanceof LiveError) return cause;
  return new LiveError(code, `${description}: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
}
