import { SignJWT } from "jose";

/** Replace this with the user of your session. The example has one user, and no sign-in. */
export function getUserId(): string {
  return "example-user";
}

export function signLiveToken(): Promise<string> {
  const secret = process.env.LIVEJOIN_JWT_SECRET;
  if (!secret) throw new Error("LIVEJOIN_JWT_SECRET is not set");
  const token = new SignJWT({ sub: getUserId() }).setProtectedHeader({ alg: "HS256" });
  return token.setIssuedAt().setExpirationTime("10m").sign(new TextEncoder().encode(secret));
}
