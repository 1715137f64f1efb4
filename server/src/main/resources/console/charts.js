// SVG charts of a result. The first column is the x axis; numeric columns are the values.
import { isNumeric } from "./api.js";
import { createElement, createNote } from "./elements.js";
import { extractFunnels, getPlannerRoles } from "./funnels.js";

const MAX_SERIES_COUNT = 8;
const MAX_BAR_COUNT = 200;
const FUNNEL_TITLE_HEIGHT = 28;
const FUNNEL_OPTION_HEIGHT = 40;
const FUNNEL_ROLE_LABELS = { ignored: "Not drawn", level: "Level (accumulate)", step: "Step (as it is)", count: "Count", group: "Group" };
/** A line breaks where x advances by more than this many times its smallest increment. Months differ in length. */
const GAP_FACTOR = 1.5;
const MARGIN = { right: 32, bottom: 28, left: 60 };
const LEGEND_ROW_HEIGHT = 18;
const MIN_PLOT_HEIGHT = 160;
const LABEL_GAP = 12;
const MAX_LABEL_WIDTH = 180;
const MIN_LABEL_WIDTH = 48;
/** Below this width, a funnel's texts are above and below its bars instead of beside them. */
const MIN_WIDE_FUNNEL_WIDTH = 560;
const textMeasurer = document.createElement("canvas").getContext("2d");
const tickFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });

/** @typedef {{name: string, points: Map<string, number>, texts: Map<string, string>}} Series */

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

/** Returns the width in pixels of `text` in the font of `.chart text`, or of `.chart text.value`. */
function measureText(text, isValue = false) {
  textMeasurer.font = `${isValue ? "600 13px" : "12px"} ${getComputedStyle(document.body).fontFamily}`;
  return textMeasurer.measureText(text).width;
}

/** Replaces the middle of `text` by an ellipsis until it fits. Similar names usually differ at one end. */
function shortenText(text, maxWidth, isValue = false) {
  const characters = [...text];
  let shortText = text;
  let keptCount = characters.length;
  for (let width = measureText(text, isValue); width > maxWidth && keptCount > 0; width = measureText(shortText, isValue)) {
    keptCount = Math.max(0, Math.min(keptCount - 1, Math.floor((keptCount * maxWidth) / width)));
    const suffixCount = Math.floor(keptCount / 3);
    shortText = [...characters.slice(0, keptCount - suffixCount), "…", ...characters.slice(characters.length - suffixCount)].join("");
  }
  return shortText;
}

/**
 * Returns one series per numeric column, or per value of the second column of (x, text, number).
 * Throws if two rows have the same x value in one series.
 * @returns {Series[]}
 */
function extractSeries({ columns, rows }) {
  if (rows.length === 0) {
    throw new RangeError("The result has no rows.");
  }
  const isPivot = columns.length === 3 && !isNumeric(columns[1]);
  const seriesByName = new Map();
  const valueIndexes = [...columns.keys()].filter((index) => index > 0 && isNumeric(columns[index]));
  for (const row of rows) {
    for (const index of valueIndexes.filter((index) => row[index] !== null && Number.isFinite(Number(row[index])))) {
      const key = isPivot ? row[1] : index;
      if (!seriesByName.has(key)) {
        seriesByName.set(key, { name: isPivot ? (key ?? "NULL") : columns[index].name, points: new Map(), texts: new Map() });
      }
      const { points, texts } = seriesByName.get(key);
      if (points.has(row[0] ?? "NULL")) {
        throw new RangeError(`A chart needs one row per value of ${columns[0].name}. Add a GROUP BY.`);
      }
      points.set(row[0] ?? "NULL", Number(row[index]));
      texts.set(row[0] ?? "NULL", row[index]);
    }
  }
  if (seriesByName.size === 0 && valueIndexes.length > 0) {
    throw new RangeError(`There is no finite value in ${valueIndexes.map((index) => columns[index].name).join(" or ")}.`);
  }
  if (seriesByName.size === 0 || seriesByName.size > MAX_SERIES_COUNT) {
    throw new RangeError(`A chart needs a label column, then 1 to ${MAX_SERIES_COUNT} numeric series.`);
  }
  return [...seriesByName.values()];
}

/** Draws the series' names in as many rows as they need, then `note`. Returns the y coordinate below them. */
function drawLegend(chart, allSeries, note, width) {
  const left = 8;
  let [x, y] = [left, LEGEND_ROW_HEIGHT];
  allSeries.forEach((series, index) => {
    const name = shortenText(series.name, width - left - 15);
    const entryWidth = 15 + measureText(name);
    if (x > left && x + entryWidth > width) {
      [x, y] = [left, y + LEGEND_ROW_HEIGHT];
    }
    chart.append(
      createShape("rect", { class: `mark series-${index}`, x, y: y - 12, width: 10, height: 10, rx: 2 }),
      createShape("text", { x: x + 15, y: y - 3 }, name),
    );
    x += entryWidth + 18;
  });
  if (note) {
    y += LEGEND_ROW_HEIGHT;
    chart.append(createShape("text", { class: "omitted", x: left, y: y - 3 }, shortenText(note, width - left)));
  }
  return y + LEGEND_ROW_HEIGHT;
}

/**
 * Draws the legend and the value axis, and makes `chart` higher if they need it.
 * Returns the function from a value to its y coordinate.
 */
function drawFrame(chart, allSeries, width, note = "") {
  const top = drawLegend(chart, allSeries, note, width);
  const plotHeight = Math.max(MIN_PLOT_HEIGHT, chart.height.baseVal.value - top - MARGIN.bottom);
  chart.setAttribute("height", top + plotHeight + MARGIN.bottom);
  const values = allSeries.flatMap((series) => [...series.points.values()]);
  const [minimum, maximum] = [Math.min(0, ...values), Math.max(0, ...values)];
  const roughStep = (maximum - minimum || 1) / 5;
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(roughStep))).find((size) => size >= roughStep);
  const firstTick = Math.floor(minimum / step);
  const lastTick = Math.max(firstTick + 1, Math.ceil(maximum / step));
  const getY = (value) => top + (plotHeight * (lastTick - value / step)) / (lastTick - firstTick);
  for (let tick = firstTick; tick <= lastTick; tick++) {
    const y = getY(tick * step);
    chart.append(
      createShape("line", { class: "grid", x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, tickFormat.format(tick * step)),
    );
  }
  return getY;
}

/** Removes from times the UTC offset that all of them have, and the trailing fields that are zero in all. */
function shortenTimes(labels) {
  const suffixes = [/\+00$/, /(?<= \d\d:\d\d):00$/, / 00:00$/];
  return suffixes.reduce(
    (texts, suffix) => (texts.every((text) => text === "NULL" || suffix.test(text)) ? texts.map((text) => text.replace(suffix, "")) : texts),
    labels,
  );
}

/** Draws as many labels of the x axis as fit without overlap. A time is never cut. */
function drawLabels(chart, xColumn, labels, getX, width, maxLabelWidth = MAX_LABEL_WIDTH) {
  const texts = isTemporal(xColumn) ? shortenTimes(labels) : labels.map((label) => shortenText(label, maxLabelWidth));
  let usedWidth = 0;
  labels.forEach((label, index) => {
    const halfWidth = measureText(texts[index]) / 2;
    const x = Math.min(Math.max(getX(label), halfWidth), width - halfWidth);
    if (x - halfWidth >= usedWidth) {
      chart.append(createShape("text", { x, y: chart.height.baseVal.value - 8, "text-anchor": "middle" }, texts[index]));
      usedWidth = x + halfWidth + LABEL_GAP;
    }
  });
}

function createTooltip(series, label) {
  return createShape("title", {}, `${label}\n${series.name}: ${series.texts.get(label)}`);
}

function isTemporal(column) {
  return /^(TIMESTAMP|DATE)/.test(column.type);
}

/** Returns the x values in the order of their first rows, except that each series keeps its own order. */
function getLabels({ rows }, allSeries) {
  const predecessors = new Map(rows.map((row) => [row[0] ?? "NULL", []]));
  for (const series of allSeries) {
    const ownLabels = [...series.points.keys()];
    ownLabels.slice(1).forEach((label, index) => predecessors.get(label).push(ownLabels[index]));
  }
  const remaining = [...predecessors.keys()];
  const labels = new Set();
  while (remaining.length > 0) {
    const index = remaining.findIndex((label) => predecessors.get(label).every((predecessor) => labels.has(predecessor)));
    labels.add(...remaining.splice(Math.max(0, index), 1));
  }
  return [...labels];
}

/** Parses a DATE or TIMESTAMP value, which is UTC unless it has an offset. */
function parseTime(text) {
  const [, date, time = "00:00", hours = "+00", minutes = ":00"] = /^(\d{4}-[\d-]+)(?: ([\d:.]+)([+-]\d\d)?(:\d\d)?)?$/.exec(text) ?? [];
  return Date.parse(`${date}T${time}${hours}${minutes}`);
}

function drawLineChart(chart, result, width) {
  const allSeries = extractSeries(result);
  const [xColumn] = result.columns;
  const parseLabel = isNumeric(xColumn) ? Number : parseTime;
  const allLabels = getLabels(result, allSeries);
  const hasPosition = (label) => Number.isFinite(parseLabel(label));
  const isDateText = allLabels.every((label) => label === "NULL" || hasPosition(label));
  const isContinuous = (isNumeric(xColumn) || isTemporal(xColumn) || isDateText) && allLabels.some(hasPosition);
  const labels = isContinuous ? allLabels.filter(hasPosition) : allLabels;
  const note = labels.length < allLabels.length ? `Not drawn: ${xColumn.name} = ${allLabels.filter((label) => !hasPosition(label)).join(", ")}` : "";
  const positions = new Map(labels.map((label, index) => [label, isContinuous ? parseLabel(label) : index]));
  labels.sort((left, right) => positions.get(left) - positions.get(right));
  const [first, last] = [positions.get(labels[0]), positions.get(labels.at(-1))];
  const getX = (label) =>
    MARGIN.left + 16 + (width - MARGIN.left - MARGIN.right - 64) * (last === first ? 0.5 : (positions.get(label) - first) / (last - first));
  const getY = drawFrame(chart, allSeries, width, note);
  drawLabels(chart, xColumn, labels, getX, width);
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

function drawBarChart(chart, result, width) {
  const allSeries = extractSeries(result);
  const labels = getLabels(result, allSeries);
  if (labels.length > MAX_BAR_COUNT) {
    throw new RangeError(`A bar chart shows at most ${MAX_BAR_COUNT} labels. Add a LIMIT.`);
  }
  const groupWidth = (width - MARGIN.left - MARGIN.right) / labels.length;
  const barWidth = Math.min(72, (groupWidth * 0.76) / allSeries.length);
  const getX = (label) => MARGIN.left + groupWidth * (labels.indexOf(label) + 0.5);
  const getY = drawFrame(chart, allSeries, width);
  const fittingWidth = groupWidth - LABEL_GAP - 1;
  drawLabels(chart, result.columns[0], labels, getX, width, fittingWidth >= MIN_LABEL_WIDTH ? fittingWidth : MAX_LABEL_WIDTH);
  allSeries.forEach((series, index) =>
    series.points.forEach((value, label) => {
      const x = getX(label) + barWidth * (index - allSeries.length / 2);
      const bounds = { x, y: getY(Math.max(0, value)), width: barWidth * 0.94, height: Math.abs(getY(value) - getY(0)) };
      chart.append(createShape("rect", { class: `mark bar series-${index}`, rx: 2, ...bounds }, createTooltip(series, label)));
    }),
  );
}

/** Returns the bounds of a step's bar and the attributes of its texts. */
function layOutStep(middle, width, rowHeight, hasConversion) {
  if (width < MIN_WIDE_FUNNEL_WIDTH) {
    return {
      bar: { x: 0, y: middle - 9, width, height: 16 },
      maxLabelWidth: width - 150,
      label: { x: 0, y: middle - 14 },
      count: { x: width, y: middle - 14, "text-anchor": "end" },
      conversion: { x: width, y: middle + 21, "text-anchor": "end" },
    };
  }
  return {
    bar: { x: 150, y: middle - rowHeight * 0.34, width: width - 380, height: rowHeight * 0.68 },
    maxLabelWidth: 134,
    label: { x: 136, y: middle + 4, "text-anchor": "end" },
    count: { x: width - 214, y: middle + (hasConversion ? -3 : 4) },
    conversion: { x: width - 214, y: middle + 14 },
  };
}

/** @param {import("./funnels.js").Funnel} funnel */
function drawFunnel(chart, { title, steps }, top, width, rowHeight) {
  const maximum = Math.max(...steps.map(([, count]) => count)) || 1;
  const left = layOutStep(0, width, rowHeight, false).bar.x;
  chart.append(createShape("text", { class: "funnel-title", x: left, y: top + FUNNEL_TITLE_HEIGHT - 4 }, shortenText(title, width - left)));
  steps.forEach(([label, count], index) => {
    const previousCount = steps[index - 1]?.[1];
    const conversion = previousCount ? `${((100 * count) / previousCount).toFixed(1)}% of the previous step` : "";
    const layout = layOutStep(top + FUNNEL_TITLE_HEIGHT + rowHeight * (index + 0.5), width, rowHeight, conversion !== "");
    chart.append(
      createShape("text", { class: "value", ...layout.label }, shortenText(label, layout.maxLabelWidth, true)),
      createShape("rect", { class: "track", rx: 4, ...layout.bar }),
      createShape("rect", { class: "mark step series-0", rx: 4, ...layout.bar, width: (layout.bar.width * count) / maximum }),
      createShape("text", { class: "value count", ...layout.count }, count.toLocaleString("en")),
      createShape("text", layout.conversion, conversion),
    );
  });
}

function createSvg(kind, width, height) {
  return createShape("svg", { class: "chart", role: "img", "aria-label": `${kind} chart`, width, height });
}

function createFunnelSvg(funnels, width, height) {
  const titlesHeight = FUNNEL_TITLE_HEIGHT * funnels.length;
  const rowCount = funnels.flatMap((funnel) => funnel.steps).length;
  const rowHeight = Math.max(width < MIN_WIDE_FUNNEL_WIDTH ? 60 : 44, Math.min(76, (height - titlesHeight) / rowCount));
  const chart = createSvg("funnel", width, titlesHeight + rowHeight * rowCount);
  let top = 0;
  for (const funnel of funnels) {
    drawFunnel(chart, funnel, top, width, rowHeight);
    top += FUNNEL_TITLE_HEIGHT + rowHeight * funnel.steps.length;
  }
  return chart;
}

/** Returns the element of `createContent`, or a note that says why the result does not fit the chart. */
function createContentOrNote(createContent) {
  try {
    return createContent();
  } catch (error) {
    if (error instanceof RangeError) {
      return createNote(error.message);
    }
    throw error;
  }
}

/** The user's choice of roles is stored in `result`, so that it survives a resize but not another statement. */
function createFunnelChart(result, width, height) {
  const roles = (result.funnelRoles ??= getPlannerRoles(result));
  const createContent = () => createContentOrNote(() => createFunnelSvg(extractFunnels(result, roles), width, height - FUNNEL_OPTION_HEIGHT));
  const container = createElement("div", {}, createContent());
  const selectors = result.columns.map((column, index) => {
    const options = Object.entries(FUNNEL_ROLE_LABELS)
      .filter(([role]) => isNumeric(column) || !["level", "count"].includes(role))
      .map(([role, label]) => createElement("option", { value: role, selected: role === roles[index] }, label));
    const onchange = (event) => {
      roles[index] = event.target.value;
      container.lastChild.replaceWith(createContent());
    };
    return createElement("label", {}, column.name, createElement("select", { onchange }, ...options));
  });
  container.prepend(createElement("div", { id: "funnel-roles", className: "toolbar muted" }, ...selectors));
  return container;
}

/** @param {"line"|"bar"|"funnel"} kind @param {import("./api.js").Result} result */
export function createChart(kind, result, width, height) {
  if (kind === "funnel") {
    return createFunnelChart(result, width, height);
  }
  return createContentOrNote(() => {
    const chart = createSvg(kind, width, height);
    ({ line: drawLineChart, bar: drawBarChart })[kind](chart, result, width);
    return chart;
  });
}
