// SVG charts of a result. The first column is the x axis or the step; numeric columns are the values.
import { isNumeric } from "./api.js";
import { createNote } from "./elements.js";

const MAX_SERIES_COUNT = 8;
const MAX_BAR_COUNT = 200;
const MAX_FUNNEL_STEP_COUNT = 33;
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
  allSeries.forEach((series, index) => {
    const ownLabels = labels.filter((label) => series.points.has(label));
    const points = ownLabels.map((label) => ({ cx: getX(label), cy: getY(series.points.get(label)) }));
    chart.append(
      createShape(
        "g",
        { class: `series-${index}` },
        createShape("polyline", { points: points.map(({ cx, cy }) => `${cx},${cy}`).join(" ") }),
        ...points.map((point, pointIndex) =>
          createShape("circle", { class: "mark", r: points.length > 100 ? 1 : 3, ...point }, createTooltip(series, ownLabels[pointIndex])),
        ),
      ),
    );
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

/** Returns [label, count] pairs. Integer labels are levels of window_funnel: level k has reached every step up to k. */
function extractFunnelSteps(result) {
  const counts = [...extractSeries(result)[0].points];
  if (counts.length > MAX_FUNNEL_STEP_COUNT || counts.some(([, count]) => count < 0)) {
    throw new RangeError(`A funnel needs at most ${MAX_FUNNEL_STEP_COUNT} steps with counts of 0 or more.`);
  }
  if (!isNumeric(result.columns[0]) || !counts.every(([label]) => /^\d+$/.test(label) && Number(label) < MAX_FUNNEL_STEP_COUNT)) {
    return counts;
  }
  return Array.from({ length: Math.max(1, ...counts.map(([level]) => Number(level))) }, (_, index) => [
    `Reached step ${index + 1}`,
    counts.filter(([level]) => Number(level) > index).reduce((sum, [, count]) => sum + count, 0),
  ]);
}

function drawFunnelChart(chart, result, width, height) {
  const steps = extractFunnelSteps(result);
  const rowHeight = Math.max(44, Math.min(76, height / steps.length));
  const trackWidth = Math.max(100, width - 400);
  const maximum = Math.max(...steps.map(([, count]) => count)) || 1;
  chart.setAttribute("height", rowHeight * steps.length);
  steps.forEach(([label, count], index) => {
    const middle = rowHeight * (index + 0.5);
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

/**
 * Returns the chart, or a note that says why the result does not fit it.
 * @param {"line"|"bar"|"funnel"} kind @param {import("./api.js").Result} result
 */
export function createChart(kind, result, width, height) {
  const chart = createShape("svg", { class: "chart", role: "img", "aria-label": `${kind} chart`, width, height });
  try {
    ({ line: drawLineChart, bar: drawBarChart, funnel: drawFunnelChart })[kind](chart, result, width, height);
    return chart;
  } catch (error) {
    if (error instanceof RangeError) {
      return createNote(error.message);
    }
    throw error;
  }
}
