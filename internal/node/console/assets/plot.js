// A line plot over time. The pointer or the arrow keys select the sample whose values the legend shows.

import { renderCard } from "./components.js";
import { createElement, updateContent } from "./dom.js";

/** @import { Metric, Metrics } from "./activity.js" */
/** @typedef {{timeMicros: number, metrics: Metrics}} Point */

const [HEIGHT, LEFT_MARGIN, RIGHT_MARGIN, TOP, BOTTOM] = [184, 56, 6, 10, 160];
const [MIN_WINDOW_MICROS, MAX_WINDOW_MICROS] = [30e6, 600e6];

/** Returns the least of 1, 2 or 5 times a power of ten that is at least `minimum`. @param {number} minimum */
function selectStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(minimum));
  return power * ([1, 2, 5].find((factor) => factor * power >= minimum) ?? 10);
}

/** @param {number} micros */
const formatClock = (micros) => new Date(micros / 1e3).toISOString().slice(11, 19);

export class Plot {
  /** @type {Point[]} */
  #points = [];
  /** The horizontal offset of the cursor in pixels. @type {number | undefined} */
  #cursor;
  #image = createElement("svg", { class: "plot", height: HEIGHT, tabindex: 0, role: "img" });
  #legend = createElement("div", { class: "legend" });

  /** @param {string} title @param {[label: string, metric: Metric, color: string][]} series @param {(value: number | undefined, isPartial?: boolean) => string} formatValue @param {AbortSignal} signal */
  constructor(title, series, formatValue, signal) {
    this.series = series;
    this.formatValue = formatValue;
    this.element = renderCard(title, this.#image, this.#legend);
    const image = /** @type {SVGElement} */ (this.#image);
    image.setAttribute("aria-label", title);
    image.onpointermove = (event) => this.#moveCursor(event.clientX - image.getBoundingClientRect().left);
    image.onpointerleave = image.onblur = () => this.#moveCursor(undefined);
    image.onkeydown = (event) => {
      const offset = event.key === "ArrowLeft" ? -8 : event.key === "ArrowRight" ? 8 : 0;
      if (offset) this.#moveCursor(Math.max(LEFT_MARGIN, Math.min(image.clientWidth, (this.#cursor ?? image.clientWidth) + offset)));
    };
    addEventListener("resize", () => this.#draw(), { signal });
  }

  /** @param {Point[]} points */
  setPoints(points) {
    this.#points = points;
    this.#draw();
  }

  /** @param {number | undefined} cursor */
  #moveCursor(cursor) {
    this.#cursor = cursor;
    this.#draw();
  }

  #draw() {
    const right = Math.max(this.#image.clientWidth, 200) - RIGHT_MARGIN;
    const end = this.#points.at(-1)?.timeMicros ?? Date.now() * 1e3;
    const points = this.#points.filter((point) => end - point.timeMicros <= MAX_WINDOW_MICROS);
    const duration = Math.max(MIN_WINDOW_MICROS, end - (points[0]?.timeMicros ?? end));
    const values = points.flatMap((point) => this.series.flatMap(([, metric]) => point.metrics[metric] ?? []));
    const maximum = Math.max(4, ...values);
    const step = selectStep(maximum / 4);
    const stepCount = Math.ceil(maximum / step);
    const getX = (/** @type {number} */ time) => right - ((end - time) / duration) * (right - LEFT_MARGIN);
    const getY = (/** @type {number} */ value) => BOTTOM - (value / (step * stepCount)) * (BOTTOM - TOP);

    const shapes = [];
    for (let index = 0; index <= stepCount; index++) {
      const y = getY(index * step);
      shapes.push(createElement("line", { x1: LEFT_MARGIN, x2: right, y1: y, y2: y }));
      if (values.length > 0)
        shapes.push(createElement("text", { x: LEFT_MARGIN - 8, y: y + 4, "text-anchor": "end" }, this.formatValue(index * step)));
    }
    const tickMicros = [5e6, 10e6, 15e6, 30e6, 60e6, 120e6].find((tick) => getX(end) - getX(end - tick) >= 80) ?? 300e6;
    for (let time = end - (end % tickMicros); getX(time) >= LEFT_MARGIN; time -= tickMicros) {
      if (getX(time) < right - 24)
        shapes.push(createElement("text", { x: getX(time), y: HEIGHT - 6, "text-anchor": "middle" }, formatClock(time)));
    }
    for (const [, metric, color] of this.series.toReversed()) {
      let [lines, dots] = ["", ""];
      for (const [index, { timeMicros, metrics }] of points.entries()) {
        const value = metrics[metric];
        if (value === undefined) continue;
        const position = `${getX(timeMicros).toFixed(1)} ${getY(value).toFixed(1)}`;
        if (points[index - 1]?.metrics[metric] !== undefined) lines += `L${position}`;
        else if (points[index + 1]?.metrics[metric] !== undefined) lines += `M${position}`;
        else dots += `M${position}h0`;
      }
      shapes.push(createElement("path", { class: color, d: lines }), createElement("path", { class: `${color} dots`, d: dots }));
    }
    if (values.length === 0)
      shapes.push(createElement("text", { x: (LEFT_MARGIN + right) / 2, y: 72, "text-anchor": "middle" }, "No samples yet"));

    const cursor = this.#cursor;
    const selected = cursor === undefined ? points.at(-1) : (points.findLast((point) => getX(point.timeMicros) <= cursor + 4) ?? points[0]);
    const cursorTime = cursor !== undefined && selected?.timeMicros;
    if (cursorTime)
      shapes.push(createElement("line", { class: "cursor", x1: getX(cursorTime), x2: getX(cursorTime), y1: TOP, y2: BOTTOM }));
    updateContent(this.#image, shapes);
    updateContent(
      this.#legend,
      this.series.map(([label, metric, color]) =>
        createElement(
          "span",
          { class: color },
          label,
          " ",
          createElement("b", {}, this.formatValue(selected?.metrics[metric], selected?.metrics.isPartial)),
        ),
      ),
      !!cursorTime && createElement("time", {}, `${formatClock(cursorTime)} UTC`),
    );
  }
}
