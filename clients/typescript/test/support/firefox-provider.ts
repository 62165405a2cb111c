/** Lets Vitest run test files inside the Firefox that `launchWithPuppeteer` starts. */

import { defineBrowserProvider } from "@vitest/browser";
import type { Browser } from "puppeteer-core";

import { launchWithPuppeteer } from "./processes.js";

export const firefoxProvider = defineBrowserProvider({
  name: "puppeteer",
  providerFactory() {
    let browser: Browser | undefined;
    return {
      name: "puppeteer",
      supportsParallelism: false,
      getCommandsContext: () => ({}),
      async openPage(_sessionId, url) {
        // Fake timers wait for a real one between their callbacks, which would take 4 ms each.
        browser ??= await launchWithPuppeteer("firefox", { "dom.min_timeout_value": 0 });
        await (await browser.newPage()).goto(url, { timeout: 0 });
      },
      close: () => browser?.close(),
    };
  },
});
