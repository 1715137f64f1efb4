// Reads a query result as funnels. The planner or the user gives each column its role; names and SQL text are never interpreted.
import { isNumeric } from "./api.js";

const MAX_FUNNEL_COUNT = 50;
const MAX_STEP_COUNT = 32;

/** @typedef {"ignored"|"level"|"step"|"count"|"group"} Role */
/** @typedef {{title: string, steps: [string, number][]}} Funnel */

/** @param {import("./api.js").Result} result @returns {Role[]} */
export function getPlannerRoles({ columns, funnel }) {
  const roles = columns.map(() => "ignored");
  if (funnel) {
    funnel.group_columns.forEach((index) => (roles[index] = "group"));
    roles[funnel.level_column] = "level";
    roles[funnel.count_columns[0]] = "count";
  }
  return roles;
}

function parseCount(text) {
  if (text === null || !Number.isFinite(Number(text)) || Number(text) < 0) {
    throw new RangeError(`A funnel needs counts of 0 or more, not ${text ?? "NULL"}.`);
  }
  return Number(text);
}

/** NULL, which marks a total of ROLLUP, reaches no step. */
function parseLevel(text) {
  const level = Number(text ?? 0);
  if (!Number.isInteger(level) || level < 0 || level > MAX_STEP_COUNT) {
    throw new RangeError(`A level is a whole number from 0 to ${MAX_STEP_COUNT}, not ${text}.`);
  }
  return level;
}

/** Returns steps 1 to `stepCount`, also those without a row. Level k has reached every step up to k. */
function accumulateLevels(rows, levelIndex, countIndex, stepCount) {
  return Array.from({ length: stepCount }, (_, index) => [
    `Reached step ${index + 1}`,
    rows.filter((row) => parseLevel(row[levelIndex]) > index).reduce((sum, row) => sum + parseCount(row[countIndex]), 0),
  ]);
}

function groupRows(rows, indexes) {
  return [...Map.groupBy(rows, (row) => JSON.stringify(indexes.map((index) => row[index]))).values()];
}

/**
 * Returns one funnel per group and count. Without a level or a step, the count columns are the steps.
 * @param {import("./api.js").Result} result @param {Role[]} roles @returns {Funnel[]}
 */
export function extractFunnels({ columns, rows, funnel }, roles) {
  const [levelIndexes, stepIndexes, countIndexes, groupIndexes] = ["level", "step", "count", "group"].map((role) =>
    [...roles.keys()].filter((index) => roles[index] === role),
  );
  const rowKeyIndexes = [...levelIndexes, ...stepIndexes];
  if (rows.length === 0) {
    throw new RangeError("The result has no rows.");
  }
  if (countIndexes.length < (rowKeyIndexes.length > 0 ? 1 : 2) || (levelIndexes.length > 0 && rowKeyIndexes.length > 1)) {
    throw new RangeError(
      "Choose what the columns hold: one level and a count of those who stopped there; a step and a count of those who reached it; or a count for each step.",
    );
  }
  const [levelIndex] = levelIndexes;
  const numberIndex = stepIndexes.find((index) => isNumeric(columns[index]));
  // NULL, which marks a total of ROLLUP, is no step.
  const drawnRows = rows.filter((row) => stepIndexes.every((index) => row[index] !== null));
  const funnels = groupRows(drawnRows, groupIndexes).flatMap((group) => {
    if (numberIndex !== undefined) {
      group.sort((left, right) => left[numberIndex] - right[numberIndex]);
    }
    const titleParts = groupIndexes.map((index) => `${columns[index].name} = ${group[0][index] ?? "NULL"}`);
    const createFunnels = (createSteps) =>
      countIndexes.map((index) => ({ title: [columns[index].name, ...titleParts].join(", "), steps: createSteps(index) }));
    const stepRows = group.filter((row) => levelIndex === undefined || parseLevel(row[levelIndex]) > 0);
    if (groupRows(stepRows, rowKeyIndexes).length < stepRows.length) {
      throw new RangeError("A funnel needs one row per step and group. Select every group column and mark it, or add a GROUP BY.");
    }
    if (levelIndex !== undefined) {
      const stepCount = funnel?.level_column === levelIndex ? funnel.step_count : Math.max(1, ...rows.map((row) => parseLevel(row[levelIndex])));
      return group.every((row) => row[levelIndex] === null) ? [] : createFunnels((index) => accumulateLevels(group, levelIndex, index, stepCount));
    }
    return stepIndexes.length > 0
      ? createFunnels((index) => group.map((row) => [stepIndexes.map((stepIndex) => row[stepIndex]).join(" "), parseCount(row[index])]))
      : [{ title: titleParts.join(", "), steps: countIndexes.map((index) => [columns[index].name, parseCount(group[0][index])]) }];
  });
  if (funnels.length === 0 || funnels.length > MAX_FUNNEL_COUNT || funnels.some(({ steps }) => steps.length > MAX_STEP_COUNT + 1)) {
    throw new RangeError(`A chart shows 1 to ${MAX_FUNNEL_COUNT} funnels of at most ${MAX_STEP_COUNT} steps.`);
  }
  return funnels;
}
