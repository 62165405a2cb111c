/** The claims of a JWT, as far as the client needs them. Only a gateway verifies a token. */

import { parseJson } from "./json.js";

/** They differ between any two tokens of one user. */
const VOLATILE_CLAIM_NAMES = new Set(["exp", "iat", "nbf", "jti"]);
const FNV_OFFSET_BASIS = 0xcbf29ce484222325n;
const FNV_PRIME = 0x100000001b3n;

/** Equal for tokens that select the same rows. */
export type ClaimsHash = string;

/** Returns no claims for a malformed token, which the gateway refuses with the precise cause. */
export function readClaims(token: string): { exp?: number; iat?: number; sub?: unknown } {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const { exp, iat } = JSON.parse(payload) as { exp?: number; iat?: number };
    // `parseJson` keeps every digit of an id, but could turn a fractional time into a string.
    return { ...(parseJson(payload) as object), exp, iat };
  } catch {
    return {};
  }
}

/** A preloaded result carries this hash into a page, where the claims themselves must not appear. */
export function hashClaims(token: string): ClaimsHash {
  const claims = Object.entries(readClaims(token))
    .filter(([name]) => !VOLATILE_CLAIM_NAMES.has(name))
    .sort(([left], [right]) => (left < right ? -1 : 1));
  let hash = FNV_OFFSET_BASIS;
  for (const byte of new TextEncoder().encode(JSON.stringify(claims)))
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * FNV_PRIME);
  return hash.toString(36);
}
