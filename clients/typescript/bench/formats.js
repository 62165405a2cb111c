// Compares JSON with the compact protocol in Chromium: the bytes of one subscription, and the time to decode and apply them.
// Usage: node bench/formats.js GATEWAY_URL TOKEN QUERY PARAMS_JSON SECONDS

import { buildSync } from "esbuild";
import { chromium } from "playwright-core";

const [url, token, query, params, seconds] = process.argv.slice(2);
const { outputFiles } = buildSync({
  absWorkingDir: import.meta.dirname,
  entryPoints: ["formats-page.ts"],
  bundle: true,
  globalName: "formats",
  write: false,
});
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH ?? "/usr/bin/chromium" });
try {
  const page = await browser.newPage();
  const options = JSON.stringify({ url, token, query, params, seconds: Number(seconds) });
  console.table(await page.evaluate(`${outputFiles[0]?.text ?? ""}; formats.compareFormats(${options})`));
} finally {
  await browser.close();
}
