// Reads a query result as funnels.
import { isNumeric } from "./api.js";

const MAX_FUNNEL_COUNT = 50;
const MAX_STEP_COUNT = 32;
const STEP_COLUMN_NAME = /(^|_)(step|stage|level)(_(name|no|number))?$/i;
const SQL_TOKEN = /--.*|\/\*[^]*?\*\/|\be'(?:[^'\\]|\\[^]|'')*'|(?:'[^']*')+|(?:"[^"]*")+|[\p{L}\p{N}_]+|::|\S/giu;

/** @typedef {{title: string, steps: [string, number][]}} Funnel */
/** @typedef {{index: number, stepCount: number, isHistogram: boolean}} LevelColumn */

/** Returns the number of arguments in the parentheses that open at `start`, and the index after them. */
function scanArguments(tokens, start) {
  let [depth, count, end] = [0, 1, start];
  do {
    const token = tokens[end++];
    depth += ["(", "["].includes(token) - [")", "]"].includes(token);
    count += token === "," && depth === 1;
  } while (depth > 0 && end < tokens.length);
  return { count, end };
}

/**
 * Returns the column that holds the value of window_funnel in `sql`, or null. `isHistogram` is false if the
 * query may have accumulated the counts itself.
 * @returns {LevelColumn|null}
 */
export function findLevelColumn(columns, sql) {
  const tokens = (sql.match(SQL_TOKEN) ?? []).filter((token) => !/^(--|\/\*)/.test(token));
  const names = tokens.map((token) => (token[0] === '"' ? token.slice(1, -1).replaceAll('""', '"') : token.toLowerCase()));
  for (const start of [...names.keys()].filter((index) => names[index] === "window_funnel")) {
    const { count, end } = scanArguments(tokens, start + 1);
    const aliasIndex = names[end] === "as" ? end + 1 : end;
    const aliases = new Set(["window_funnel", names[aliasIndex]]);
    let isHistogram = true;
    for (const index of [...names.keys()].filter((index) => index + 1 !== aliasIndex)) {
      if (names[index] === "as" && aliases.has(names[index - 1])) {
        aliases.add(names[index + 1]);
      } else if (names[index] === "as" && aliases.has(names[index + 1])) {
        isHistogram = false;
      } else if (names[index] === "over") {
        const window = names.slice(index + 1, scanArguments(tokens, index + 1).end);
        isHistogram &&= window.length > 1 && !(window.includes("order") && window.some((name) => aliases.has(name)));
      }
    }
    const index = columns.findIndex((column) => isNumeric(column) && aliases.has(column.name));
    if (index >= 0) {
      return { index, stepCount: count - 2, isHistogram };
    }
  }
  return null;
}

/** Returns the index of the column that names the steps, or -1 if each numeric column is a step. */
function findStepColumn({ columns, rows }, levelColumn) {
  const index = levelColumn?.index ?? columns.findIndex((column) => STEP_COLUMN_NAME.test(column.name));
  const numericCount = columns.filter(isNumeric).length;
  if (index >= 0 || (rows.length === 1 && numericCount > 1)) {
    return index;
  }
  if (columns.length > 2) {
    throw new RangeError("A funnel of more than two columns needs one that is named step.");
  }
  return isNumeric(columns.at(-1)) ? 0 : columns.length - 1;
}

function hasNumberedSteps({ columns, rows }, stepIndex) {
  return stepIndex >= 0 && isNumeric(columns[stepIndex]) && rows.every((row) => /^\d+$/.test(row[stepIndex]) && row[stepIndex] <= MAX_STEP_COUNT);
}

/** Returns whether the counts can be read as those of the last step reached. */
export function canAccumulate(result, levelColumn) {
  return hasNumberedSteps(result, findStepColumn(result, levelColumn));
}

function parseCount(text) {
  if (text === null || !Number.isFinite(Number(text)) || Number(text) < 0) {
    throw new RangeError(`A funnel needs counts of 0 or more, not ${text ?? "NULL"}.`);
  }
  return Number(text);
}

/** Returns steps 1 to `stepCount`, also those without a row. Level k has reached every step up to k. */
function createLevelSteps(counts, stepCount, isHistogram) {
  return Array.from({ length: stepCount }, (_, index) => {
    const reachedCounts = counts.filter(([level]) => Number(level) > index).map(([, count]) => count);
    return [`Reached step ${index + 1}`, isHistogram ? reachedCounts.reduce((sum, count) => sum + count, 0) : (reachedCounts[0] ?? 0)];
  });
}

/**
 * Returns one funnel per group. The count is the first numeric column after the step; the columns before the
 * count, and later text columns, are the group.
 * @param {LevelColumn|null} levelColumn @param {boolean} isHistogram whether a row counts those whose last step it is
 * @returns {Funnel[]}
 */
export function extractFunnels(result, levelColumn, isHistogram) {
  const { columns, rows } = result;
  const numericIndexes = [...columns.keys()].filter((index) => isNumeric(columns[index]));
  if (rows.length === 0 || columns.length < 2) {
    throw new RangeError("A funnel needs rows with a step and a count.");
  }
  const stepIndex = findStepColumn(result, levelColumn);
  if (stepIndex < 0) {
    return [{ title: "", steps: numericIndexes.map((index) => [columns[index].name, parseCount(rows[0][index])]) }];
  }
  const countIndex = numericIndexes.find((index) => index > stepIndex) ?? numericIndexes.findLast((index) => index < stepIndex);
  if (countIndex === undefined) {
    throw new RangeError("A funnel needs rows with a step and a count.");
  }
  const groupIndexes = [...columns.keys()].filter((index) => index !== stepIndex && (index < countIndex || !isNumeric(columns[index])));
  const isNumbered = hasNumberedSteps(result, stepIndex);
  const sortedRows = isNumbered ? rows.toSorted((left, right) => left[stepIndex] - right[stepIndex]) : rows;
  const getGroupKey = (row) => JSON.stringify(groupIndexes.map((index) => row[index]));
  const isUnique = (getKey) => new Set(rows.map(getKey)).size === rows.length;
  // A column that has one value per step is the step's name.
  const hasStepNames = !levelColumn && isUnique((row) => row[stepIndex]) && isUnique(getGroupKey);
  const [labelIndexes, titleIndexes] = hasStepNames ? [[stepIndex, ...groupIndexes], []] : [[stepIndex], groupIndexes];
  const groups = hasStepNames ? [sortedRows] : [...Map.groupBy(sortedRows, getGroupKey).values()];
  if (groups.length > MAX_FUNNEL_COUNT || groups.some((group) => group.length > MAX_STEP_COUNT + 1)) {
    throw new RangeError(`A chart shows at most ${MAX_FUNNEL_COUNT} funnels of ${MAX_STEP_COUNT} steps.`);
  }
  const stepCount = Math.max(1, levelColumn?.stepCount ?? 0, isNumbered ? sortedRows.at(-1)[stepIndex] : 0);
  return groups.map((group) => {
    if (new Set(group.map((row) => row[stepIndex])).size < group.length) {
      throw new RangeError(`A funnel needs one row per value of ${columns[stepIndex].name}. Add a GROUP BY, and select the group columns first.`);
    }
    const counts = group.map((row) => [row[stepIndex], parseCount(row[countIndex])]);
    return {
      title: [columns[countIndex].name, ...titleIndexes.map((index) => `${columns[index].name} = ${group[0][index] ?? "NULL"}`)].join(", "),
      steps:
        isNumbered && (isHistogram || levelColumn)
          ? createLevelSteps(counts, stepCount, isHistogram)
          : group.map((row, rowIndex) => [labelIndexes.map((index) => row[index] ?? "NULL").join(" "), counts[rowIndex][1]]),
    };
  });
}
