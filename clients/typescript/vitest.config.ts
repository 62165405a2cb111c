import { fileURLToPath } from "node:url";
import { defineConfig } from "vitest/config";

import { firefoxProvider } from "./test/support/firefox-provider.js";

const resolvePath = (path: string) => fileURLToPath(new URL(path, import.meta.url));

export default defineConfig({
  resolve: { alias: { "livejoin/react": resolvePath("src/react.ts"), livejoin: resolvePath("src/index.ts") } },
  test: {
    // Tests wait for conditions. The timeouts only end a test that would hang, also on a loaded machine.
    testTimeout: 180_000,
    hookTimeout: 180_000,
    expect: { poll: { timeout: 60_000, interval: 20 } },
    browser: { connectTimeout: 180_000 },
    projects: [
      { extends: true, test: { name: "node" } },
      {
        extends: true,
        // Vite reloads the page if it discovers a dependency while the tests run.
        optimizeDeps: { include: ["react", "react/jsx-dev-runtime", "react-dom/client", "react-dom/server"] },
        test: {
          name: "firefox",
          include: ["test/{client,connection,json,limits,mutations,react,rows,staleness}.test.{ts,tsx}"],
          browser: {
            enabled: true,
            headless: true,
            screenshotFailures: false,
            provider: firefoxProvider,
            instances: [{ browser: "firefox" }],
          },
        },
      },
    ],
  },
});
