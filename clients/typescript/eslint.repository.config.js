// Lints the repository's JavaScript outside this package, which has no type checker. Run it from the root.

import eslint from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";

export default defineConfig(
  eslint.configs.recommended,
  { files: ["crates/**"], languageOptions: { globals: globals.browser } },
  { files: ["benchmarks/**"], languageOptions: { globals: globals.node } },
);
