// Formats figures. An absent value is shown as a dash.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const roundedFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const timeFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const UPTIME_UNITS = Object.entries({ d: 86_400, h: 3600, min: 60 });

const allowAbsent = (format) => (value) => (value == null ? "–" : format(value));

export const formatCount = allowAbsent((count) => {
  if (count >= 100_000) return compactFormat.format(count);
  return count < 10 ? String(Math.round(count * 10) / 10) : integerFormat.format(count);
});

export const formatDuration = allowAbsent((milliseconds) =>
  milliseconds < 1000 ? `${formatCount(milliseconds)} ms` : `${formatCount(milliseconds / 1000)} s`,
);

export const formatUptime = allowAbsent((milliseconds) => {
  const seconds = Math.floor(milliseconds / 1000);
  const [unit, unitSeconds] = UPTIME_UNITS.find(([, unitSeconds]) => seconds >= 2 * unitSeconds) ?? ["s", 1];
  return `${Math.floor(seconds / unitSeconds)} ${unit}`;
});

export const formatBytes = allowAbsent((bytes) => {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), BYTE_UNITS.length - 1);
  return `${roundedFormat.format(bytes / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
});

export const formatCores = allowAbsent((cores) => cores.toFixed(2));
export const formatVersion = allowAbsent(([timeline, position]) => `[${timeline}, ${position}]`);
export const formatTime = (unixTimeMs) => timeFormat.format(unixTimeMs);
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
