import { signLiveToken } from "../../../lib/session";

export async function GET(): Promise<Response> {
  return new Response(await signLiveToken(), { headers: { "cache-control": "no-store" } });
}
