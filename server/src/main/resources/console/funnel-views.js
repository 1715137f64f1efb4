// The builder's results as elements: the steps of a funnel and a user's timeline.
import { createElement, createNote } from "./elements.js";
import { describeStep, listColumns } from "./funnel-definition.js";

const DURATION_UNITS = [["d", 86_400], ["h", 3_600], ["min", 60], ["s", 1]];

function formatShare(count, total) {
  return `${(total === 0 ? 0 : (100 * count) / total).toFixed(1)}%`;
}

/** Returns the two largest units, such as "2 min 5 s". */
function formatDuration(seconds) {
  if (seconds < 60) {
    return `${Number(seconds.toPrecision(3))} s`;
  }
  const [[majorName, majorSize], [minorName, minorSize]] = DURATION_UNITS.filter(([, size]) => size <= seconds);
  const minorCount = Math.floor((seconds % majorSize) / minorSize);
  return `${Math.floor(seconds / majorSize)} ${majorName}${minorCount > 0 ? ` ${minorCount} ${minorName}` : ""}`;
}

function createSpan(className, ...children) {
  return createElement("span", { className }, ...children);
}

/** Returns a summary and a button for each step, which calls `selectLevel` with the step's number. */
export function createStepList(steps, counts, selectLevel) {
  const buttons = counts.map((count, index) => {
    const bar = createSpan("");
    bar.style.width = formatShare(count, counts[0]);
    const outcome = `${(count - (counts[index + 1] ?? 0)).toLocaleString("en")} ${index === counts.length - 1 ? "converted" : "dropped out after this step"}`;
    return createElement(
      "button",
      { type: "button", className: "funnel-step", onclick: () => selectLevel(index + 1) },
      createSpan(
        "",
        createElement("strong", { className: "step-name" }, `${index + 1}. ${describeStep(steps[index])}`),
        createElement("strong", {}, createSpan("count", count.toLocaleString("en")), ` · ${formatShare(count, counts[0])}`),
      ),
      createSpan("track", bar),
      createSpan(
        "muted",
        index > 0 ? createSpan("", `${formatShare(count, counts[index - 1])} of step ${index}`, createSpan("duration")) : "",
        createSpan("dropouts", outcome),
      ),
    );
  });
  const summary = createNote(`${formatShare(counts.at(-1), counts[0])} converted`);
  summary.append(createSpan("duration"));
  return createElement("div", { className: "step-list series-0" }, summary, ...buttons);
}

/** Adds a row of `formatDurationsSql` to an element of `createStepList`. */
export function showDurations(stepList, row) {
  stepList.querySelectorAll(".duration").forEach((element, index) => {
    element.textContent = row[index] === null ? "" : `, in a median of ${formatDuration(Number(row[index]))}`;
  });
}

/** Returns an expandable entry for each row of `formatTimelineSql`. Its summary has the columns that the steps test. */
export function createTimeline({ relation, definition }, rows) {
  const names = listColumns(relation).map((column) => column.name);
  const summaryIndexes = [...new Set(definition.steps.flat().map((condition) => names.indexOf(condition.column)))];
  const entries = rows.map((row) => {
    const summary = createElement(
      "summary",
      {},
      createElement("time", {}, row[names.indexOf(definition.timeColumn)]),
      createSpan("event-name", summaryIndexes.flatMap((index) => row[index] ?? []).join(" · ")),
      ...row.slice(names.length).flatMap((match, index) => (match?.startsWith("t") ? createElement("mark", {}, `Step ${index + 1}`) : [])),
    );
    const values = createElement("dl", {});
    const createValue = (name, index) => (row[index] === null ? [] : [createElement("dt", { className: "muted" }, name), createElement("dd", {}, row[index])]);
    return createElement("details", { ontoggle: () => values.replaceChildren(...names.flatMap(createValue)) }, summary, values);
  });
  return createElement("div", { className: "timeline" }, ...entries);
}
