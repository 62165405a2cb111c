import { fileURLToPath } from "node:url";
import { defineConfig } from "vitest/config";

const resolvePath = (path: string) => fileURLToPath(new URL(path, import.meta.url));

export default defineConfig({
  resolve: { alias: { "livejoin/react": resolvePath("src/react.ts"), livejoin: resolvePath("src/index.ts") } },
  // Tests wait for conditions. The timeouts only end a test that would hang, also on a loaded machine.
  test: { testTimeout: 180_000, hookTimeout: 180_000, expect: { poll: { timeout: 60_000, interval: 20 } } },
});
