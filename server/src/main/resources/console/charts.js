// SVG charts of a result. The first column is the x axis; numeric columns are the values.
import { isNumeric } from "./api.js";
import { createElement, createNote } from "./elements.js";
import { canAccumulate, extractFunnels, findLevelColumn } from "./funnels.js";

const MAX_SERIES_COUNT = 8;
const MAX_BAR_COUNT = 200;
const FUNNEL_TITLE_HEIGHT = 28;
const FUNNEL_OPTION_HEIGHT = 28;
/** A line breaks where x advances by more than this many times its smallest increment. Months differ in length. */
const GAP_FACTOR = 1.5;
const MARGIN = { top: 36, right: 32, bottom: 28, left: 60 };
const CHARACTER_WIDTH = 7.5;
const tickFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });

/** @typedef {{name: string, points: Map<string, number>}} Series */

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function shortenText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
}

/**
 * Returns one series per numeric column, or per value of the second column of (x, text, number).
 * Throws if two rows have the same x value in one series.
 * @returns {Series[]}
 */
function extractSeries({ columns, rows }) {
  const isPivot = columns.length === 3 && !isNumeric(columns[1]);
  const seriesByName = new Map();
  const valueIndexes = [...columns.keys()].filter((index) => index > 0 && isNumeric(columns[index]));
  for (const row of rows) {
    for (const index of valueIndexes.filter((index) => row[index] !== null && Number.isFinite(Number(row[index])))) {
      const key = isPivot ? row[1] : index;
      if (!seriesByName.has(key)) {
        seriesByName.set(key, { name: isPivot ? (key ?? "NULL") : columns[index].name, points: new Map() });
      }
      const { points } = seriesByName.get(key);
      if (points.has(row[0] ?? "NULL")) {
        throw new RangeError(`A chart needs one row per value of ${columns[0].name}. Add a GROUP BY.`);
      }
      points.set(row[0] ?? "NULL", Number(row[index]));
    }
  }
  if (seriesByName.size === 0 || seriesByName.size > MAX_SERIES_COUNT) {
    throw new RangeError(`A chart needs a label column, then 1 to ${MAX_SERIES_COUNT} numeric series.`);
  }
  return [...seriesByName.values()];
}

/** Draws the value axis and the legend, and returns the function from a value to its y coordinate. */
function drawFrame(chart, allSeries, width, height) {
  const values = allSeries.flatMap((series) => [...series.points.values()]);
  const [minimum, maximum] = [Math.min(0, ...values), Math.max(0, ...values)];
  const roughStep = (maximum - minimum || 1) / 5;
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(roughStep))).find((size) => size >= roughStep);
  const firstTick = Math.floor(minimum / step);
  const lastTick = Math.max(firstTick + 1, Math.ceil(maximum / step));
  const getY = (value) => MARGIN.top + ((height - MARGIN.top - MARGIN.bottom) * (lastTick - value / step)) / (lastTick - firstTick);
  for (let tick = firstTick; tick <= lastTick; tick++) {
    const y = getY(tick * step);
    chart.append(
      createShape("line", { class: "grid", x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, tickFormat.format(tick * step)),
    );
  }
  let x = MARGIN.left;
  allSeries.forEach((series, index) => {
    const name = shortenText(series.name, 20);
    chart.append(
      createShape("rect", { class: `mark series-${index}`, x, y: 6, width: 10, height: 10, rx: 2 }),
      createShape("text", { x: x + 15, y: 15 }, name),
    );
    x += 32 + name.length * CHARACTER_WIDTH;
  });
  return getY;
}

/** Draws as many labels of the x axis as fit without overlap. */
function drawLabels(chart, labels, getX, width, height, maxLength = 19) {
  let usedWidth = 0;
  for (const label of labels) {
    const text = shortenText(label, maxLength);
    const halfWidth = (text.length * CHARACTER_WIDTH) / 2;
    if (getX(label) - halfWidth >= usedWidth && getX(label) + halfWidth <= width) {
      chart.append(createShape("text", { x: getX(label), y: height - 8, "text-anchor": "middle" }, text));
      usedWidth = getX(label) + halfWidth + (maxLength < 19 ? 0 : 16);
    }
  }
}

function createTooltip(series, label) {
  return createShape("title", {}, `${label}\n${series.name}: ${series.points.get(label).toLocaleString("en")}`);
}

function isTemporal(column) {
  return /^(TIMESTAMP|DATE)/.test(column.type);
}

function getLabels({ rows }) {
  return [...new Set(rows.map((row) => row[0] ?? "NULL"))];
}

function drawLineChart(chart, result, width, height) {
  const allSeries = extractSeries(result);
  const parseLabel = isNumeric(result.columns[0])
    ? Number
    : (label) => (isTemporal(result.columns[0]) ? Date.parse(`${label.replace(" ", "T")}Z`) : NaN);
  const labels = getLabels(result);
  const isContinuous = labels.every((label) => Number.isFinite(parseLabel(label)));
  const positions = new Map(labels.map((label, index) => [label, isContinuous ? parseLabel(label) : index]));
  labels.sort((left, right) => positions.get(left) - positions.get(right));
  const [first, last] = [positions.get(labels[0]), positions.get(labels.at(-1))];
  const getX = (label) =>
    MARGIN.left + 16 + (width - MARGIN.left - MARGIN.right - 64) * (last === first ? 0.5 : (positions.get(label) - first) / (last - first));
  const getY = drawFrame(chart, allSeries, width, height);
  drawLabels(chart, labels, getX, width, height);
  const increments = labels.map((label, index) => (index === 0 ? Infinity : positions.get(label) - positions.get(labels[index - 1])));
  const maxIncrement = GAP_FACTOR * Math.min(...increments);
  allSeries.forEach((series, seriesIndex) => {
    const segments = [];
    for (const [index, label] of [...labels.entries()].filter(([, label]) => series.points.has(label))) {
      if (!series.points.has(labels[index - 1]) || increments[index] > maxIncrement) {
        segments.push([]);
      }
      segments.at(-1).push({ label, cx: getX(label), cy: getY(series.points.get(label)) });
    }
    const shapes = segments.flatMap((points) => [
      createShape("polyline", { points: points.map(({ cx, cy }) => `${cx},${cy}`).join(" ") }),
      ...points.map(({ label, cx, cy }) =>
        createShape("circle", { class: "mark", r: labels.length > 100 && points.length > 1 ? 1 : 3, cx, cy }, createTooltip(series, label)),
      ),
    ]);
    chart.append(createShape("g", { class: `series-${seriesIndex}` }, ...shapes));
  });
}

function drawBarChart(chart, result, width, height) {
  const allSeries = extractSeries(result);
  const labels = getLabels(result);
  if (labels.length > MAX_BAR_COUNT) {
    throw new RangeError(`A bar chart shows at most ${MAX_BAR_COUNT} labels. Add a LIMIT.`);
  }
  const groupWidth = (width - MARGIN.left - MARGIN.right) / labels.length;
  const barWidth = Math.min(72, (groupWidth * 0.76) / allSeries.length);
  const getX = (label) => MARGIN.left + groupWidth * (labels.indexOf(label) + 0.5);
  const getY = drawFrame(chart, allSeries, width, height);
  const fittingLength = Math.floor(groupWidth / CHARACTER_WIDTH);
  drawLabels(chart, labels, getX, width, height, fittingLength >= 6 && !isTemporal(result.columns[0]) ? fittingLength : 19);
  allSeries.forEach((series, index) =>
    series.points.forEach((value, label) => {
      const x = getX(label) + barWidth * (index - allSeries.length / 2);
      const bounds = { x, y: getY(Math.max(0, value)), width: barWidth * 0.94, height: Math.abs(getY(value) - getY(0)) };
      chart.append(createShape("rect", { class: `mark bar series-${index}`, rx: 2, ...bounds }, createTooltip(series, label)));
    }),
  );
}

/** @param {import("./funnels.js").Funnel} funnel */
function drawFunnel(chart, { title, steps }, top, width, rowHeight) {
  const trackWidth = Math.max(100, width - 400);
  const maximum = Math.max(...steps.map(([, count]) => count)) || 1;
  chart.append(createShape("text", { class: "funnel-title", x: 150, y: top + FUNNEL_TITLE_HEIGHT - 4 }, title));
  steps.forEach(([label, count], index) => {
    const middle = top + FUNNEL_TITLE_HEIGHT + rowHeight * (index + 0.5);
    const bounds = { x: 150, y: middle - rowHeight * 0.34, height: rowHeight * 0.68, rx: 4 };
    const previousCount = steps[index - 1]?.[1];
    const conversion = previousCount ? `${((100 * count) / previousCount).toFixed(1)}% of the previous step` : "";
    chart.append(
      createShape("text", { class: "value", x: 136, y: middle + 4, "text-anchor": "end" }, shortenText(label, 17)),
      createShape("rect", { class: "track", width: trackWidth, ...bounds }),
      createShape("rect", { class: "mark step series-0", width: (trackWidth * count) / maximum, ...bounds }),
      createShape("text", { class: "value count", x: trackWidth + 166, y: middle + (conversion ? -3 : 4) }, count.toLocaleString("en")),
      createShape("text", { x: trackWidth + 166, y: middle + 14 }, conversion),
    );
  });
}

function createSvg(kind, width, height) {
  return createShape("svg", { class: "chart", role: "img", "aria-label": `${kind} chart`, width, height });
}

function createFunnelSvg(funnels, width, height) {
  const titlesHeight = FUNNEL_TITLE_HEIGHT * funnels.length;
  const rowCount = funnels.flatMap((funnel) => funnel.steps).length;
  const rowHeight = Math.max(44, Math.min(76, (height - titlesHeight) / rowCount));
  const chart = createSvg("funnel", width, titlesHeight + rowHeight * rowCount);
  let top = 0;
  for (const funnel of funnels) {
    drawFunnel(chart, funnel, top, width, rowHeight);
    top += FUNNEL_TITLE_HEIGHT + rowHeight * funnel.steps.length;
  }
  return chart;
}

/** Numbered steps have two readings, so a checkbox shows which one is drawn. */
function createFunnelChart(result, width, height) {
  const levelColumn = findLevelColumn(result.columns, result.sql);
  const checkbox = createElement("input", { id: "accumulate", type: "checkbox", checked: levelColumn?.isHistogram ?? false });
  const createContent = () => createFunnelSvg(extractFunnels(result, levelColumn, checkbox.checked), width, height - FUNNEL_OPTION_HEIGHT);
  const container = createElement("div", {}, createContent());
  if (canAccumulate(result, levelColumn)) {
    checkbox.onchange = () => container.lastChild.replaceWith(createContent());
    container.prepend(createElement("label", { className: "muted" }, checkbox, " Accumulate: each row counts those who stopped at its step"));
  }
  return container;
}

/**
 * Returns the chart, or a note that says why the result does not fit it.
 * @param {"line"|"bar"|"funnel"} kind @param {import("./api.js").Result & {sql: string}} result
 */
export function createChart(kind, result, width, height) {
  try {
    if (kind === "funnel") {
      return createFunnelChart(result, width, height);
    }
    const chart = createSvg(kind, width, height);
    ({ line: drawLineChart, bar: drawBarChart })[kind](chart, result, width, height);
    return chart;
  } catch (error) {
    if (error instanceof RangeError) {
      return createNote(error.message);
    }
    throw error;
  }
}
