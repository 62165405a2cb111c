export const GATEWAY_URL = process.env.NEXT_PUBLIC_LIVEJOIN_URL ?? "http://127.0.0.1:7400";
