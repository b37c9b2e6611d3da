// Draws one line chart for each metric of the recent rounds. A name enters the page only as a text node.

import { createElement, getElement } from "./elements.js";

const [WIDTH, HEIGHT, MARGIN] = [300, 80, 5];

let drawnSeries = "";

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function formatValue(value) {
  return String(Number(value.toPrecision(5)));
}

// `rounds` are newest first, and each series' points are oldest first.
function listSeries(source, rounds) {
  const pointsByName = new Map();
  for (const { round, metrics } of rounds.toReversed()) {
    for (const [name, value] of Object.entries(metrics ?? {})) {
      pointsByName.set(name, [...(pointsByName.get(name) ?? []), { round, value: Number(value) }]);
    }
  }
  return [...pointsByName].map(([name, points]) => ({ name, source, points }));
}

// Points are evenly spaced, because a recovery can leave any gap in the round numbers.
function createChart({ name, source, points }) {
  const values = points.map((point) => point.value);
  const [minimum, maximum, last] = [Math.min(...values), Math.max(...values), points.at(-1)];
  const scale = (offset, range, length) => MARGIN + (range > 0 ? offset / range : 0.5) * (length - 2 * MARGIN);
  const positions = values.map((value, index) => [
    scale(index, values.length - 1, WIDTH),
    scale(maximum - value, maximum - minimum, HEIGHT),
  ]);
  const markers = positions.map(([cx, cy], index) => {
    const title = createSvgElement("title", {}, `round ${points[index].round}: ${formatValue(values[index])}`);
    return createSvgElement("circle", { cx, cy, r: 3 }, title);
  });
  const line = createSvgElement("polyline", { points: positions.join(" ") });
  const attributes = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${name} by round` };
  const summary = `${formatValue(last.value)} in round ${last.round} (${source})`;
  const bounds = `lowest ${formatValue(minimum)}, highest ${formatValue(maximum)}`;
  const range = `from ${formatValue(values[0])} in round ${points[0].round}; ${bounds}`;
  return createElement(
    "figure",
    {},
    createElement("figcaption", {}, createElement("bdi", { className: "badge" }, name), ` ${summary}`),
    createSvgElement("svg", attributes, line, ...markers),
    createElement("div", { className: "note" }, range),
  );
}

export function drawMetricCharts(rounds, evaluations) {
  const series = [...listSeries("mean of the sites", rounds), ...listSeries("evaluation", evaluations)];
  const text = JSON.stringify(series);
  if (text === drawnSeries) return;
  drawnSeries = text;
  getElement("metrics").hidden = series.length === 0;
  getElement("metric-charts").replaceChildren(...series.map(createChart));
}
