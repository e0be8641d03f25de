import { createElement, createSvgElement } from "./dom.js";
import { formatNumber } from "./format.js";

const WIDTH = 520;
const HEIGHT = 190;
const PLOT = { left: 48, right: WIDTH - 8, top: 10, bottom: HEIGHT - 24 };

/**
 * Draws one value a second, ending now. A null value leaves a gap.
 * @param {{label: string, values: (number | null)[]}[]} series
 */
export function drawChart(series) {
  const maxValue = computeAxisMaximum(
    Math.max(...series.flatMap(({ values }) => values.map(Number))),
  );
  const secondCount = series[0]?.values.length ?? 0;
  const getX = (/** @type {number} */ fraction) => PLOT.left + fraction * (PLOT.right - PLOT.left);
  const getY = (/** @type {number} */ value) =>
    PLOT.bottom - (value / maxValue) * (PLOT.bottom - PLOT.top);
  const valueAxis = [0, maxValue / 2, maxValue].flatMap((value) => [
    createSvgElement("path", { class: "grid", d: `M${PLOT.left},${getY(value)} H${PLOT.right}` }),
    createSvgElement(
      "text",
      { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" },
      formatNumber(value),
    ),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) =>
    createSvgElement(
      "text",
      { x: getX(index / 2), y: HEIGHT - 6, "text-anchor": anchor },
      index === 2 ? "now" : `${secondCount * (1 - index / 2)} s ago`,
    ),
  );
  const lines = series.flatMap(({ values }, seriesIndex) => {
    const points = values.map((value, index) =>
      value === null ? undefined : { cx: getX(index / (secondCount - 1)), cy: getY(value) },
    );
    const segments = points.map(
      (point, index) => point && `${points[index - 1] ? "L" : "M"}${point.cx},${point.cy}`,
    );
    const isolatedPoints = points.filter(
      (point, index) => point && !points[index - 1] && !points[index + 1],
    );
    return [
      createSvgElement("path", { class: `line series-${seriesIndex}`, d: segments.join("") }),
      ...isolatedPoints.map((point) =>
        createSvgElement("circle", {
          ...point,
          class: `dot series-${seriesIndex}`,
          r: seriesIndex ? 2.2 : 3.5,
        }),
      ),
    ];
  });
  const labels = series.map(({ label }) => label);
  return createElement(
    "figure",
    {},
    createSvgElement(
      "svg",
      {
        class: "chart",
        viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
        role: "img",
        "aria-label": labels.join(", "),
      },
      ...valueAxis,
      ...timeAxis,
      ...lines,
    ),
    createElement(
      "figcaption",
      {},
      ...labels.map((label, index) => createElement("span", { class: `series-${index}` }, label)),
    ),
  );
}

/** @param {number} value */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * ([2, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}
