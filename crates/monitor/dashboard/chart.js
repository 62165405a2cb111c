// A line chart of the cluster's recent history. The legend shows the values under the pointer, or the newest ones.

import { createElement, createSvgElement } from "./dom.js";
import { formatTime } from "./format.js";

const HEIGHT = 150;
const MARGIN = { top: 8, right: 4, bottom: 20, left: 58 };
const DURATION_MIN_MS = 60_000;

/** Returns the lowest multiple of a round step that is at least `value`, and whose half is also round. */
function findAxisMaximum(value, unitBase) {
  const unit = unitBase ** Math.floor(Math.log(value) / Math.log(unitBase));
  const magnitude = unit * 10 ** Math.floor(Math.log10(value / unit));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= value * 0.999);
}

/** Splits points into runs without absent values. */
function splitRuns(points) {
  const runs = [[]];
  for (const point of points) {
    if (point) runs.at(-1).push(point);
    else runs.push([]);
  }
  return runs.filter((run) => run.length > 0);
}

export class Chart {
  #definition;
  #history = [];
  #pointerX = null;
  #legend = createElement("p", { class: "legend" });
  #plot;

  /** `definition` is `{title, series: [{name, getValue}], format, axisMinimum, unitBase}`. */
  constructor(definition) {
    this.#definition = { axisMinimum: 10, unitBase: 1000, ...definition };
    this.#plot = createSvgElement("svg", { height: HEIGHT, role: "img", "aria-label": definition.title });
    const title = createElement("h2", {}, definition.title);
    this.element = createElement("section", { class: "panel chart" }, title, this.#plot, this.#legend);
    const setPointer = (x) => {
      this.#pointerX = x;
      this.#drawChart();
    };
    this.#plot.addEventListener("pointermove", (event) => setPointer(event.offsetX));
    this.#plot.addEventListener("pointerleave", () => setPointer(null));
    new ResizeObserver(() => this.#drawChart()).observe(this.#plot);
  }

  setHistory(history) {
    this.#history = history;
    this.#drawChart();
  }

  #createScales() {
    const { series, axisMinimum, unitBase } = this.#definition;
    const values = series.flatMap(({ getValue }) => this.#history.map((figures) => getValue(figures) ?? 0));
    const maximum = findAxisMaximum(Math.max(axisMinimum, ...values), unitBase);
    const end = this.#history.at(-1).unix_time_ms;
    const start = Math.min(this.#history[0].unix_time_ms, end - DURATION_MIN_MS);
    const width = this.#plot.clientWidth - MARGIN.left - MARGIN.right;
    return {
      maximum,
      start,
      end,
      getX: (time) => MARGIN.left + (width * (time - start)) / (end - start),
      getY: (value) => MARGIN.top + (HEIGHT - MARGIN.top - MARGIN.bottom) * (1 - value / maximum),
    };
  }

  #createAxes({ maximum, start, end, getX, getY }) {
    const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
    const gridLines = [0, maximum / 2, maximum].flatMap((value) => [
      createSvgElement("path", { class: "grid", d: `M${getX(start)},${getY(value)}H${getX(end)}` }),
      createLabel(MARGIN.left - 8, getY(value) + 4, "end", this.#definition.format(value)),
    ]);
    const times = { start, middle: (start + end) / 2, end };
    const labels = Object.entries(times).map(([anchor, time]) =>
      createLabel(getX(time), HEIGHT - 3, anchor, formatTime(time)),
    );
    return [...gridLines, ...labels];
  }

  #createSeries({ getX, getY }, { getValue }, index) {
    const points = this.#history.map((figures) =>
      getValue(figures) == null ? null : [getX(figures.unix_time_ms), getY(getValue(figures))],
    );
    const paths = splitRuns(points).flatMap((run) => {
      // The zero-length segment makes a single point visible.
      const line = `M${run.join("L")}h0`;
      const area = `${line}V${getY(0)}H${run[0][0]}Z`;
      return [
        createSvgElement("path", { class: "area", d: area }),
        createSvgElement("path", { class: "line", d: line }),
      ];
    });
    return createSvgElement("g", { class: `series-${index}` }, paths);
  }

  #drawChart() {
    if (this.#history.length === 0) return;
    const { series, format } = this.#definition;
    const scales = this.#createScales();
    const lines = series.map((definition, index) => this.#createSeries(scales, definition, index));
    const isAtPointer = (figures) => this.#pointerX !== null && scales.getX(figures.unix_time_ms) >= this.#pointerX;
    const pointed = this.#history.find(isAtPointer);
    const createEntry = ({ name, getValue }, index) => {
      const value = createElement("b", {}, format(getValue(pointed ?? this.#history.at(-1))));
      return createElement("span", { class: `series-${index}` }, name, value);
    };
    this.#plot.replaceChildren(...this.#createAxes(scales), ...lines);
    this.#legend.replaceChildren(...series.map(createEntry));
    if (pointed) {
      const cursor = `M${scales.getX(pointed.unix_time_ms)},${MARGIN.top}V${scales.getY(0)}`;
      this.#plot.append(createSvgElement("path", { class: "cursor", d: cursor }));
      this.#legend.append(createElement("time", {}, formatTime(pointed.unix_time_ms)));
    }
  }
}
