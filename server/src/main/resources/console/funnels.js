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

/** Returns the index of the alias of `names.slice(start, end)`, after any cast, coalesce or max, or -1. */
function findAliasIndex(names, start, end) {
  if (names[start - 1] === ".") {
    return findAliasIndex(names, start - 2, end);
  }
  if (names[end] === "::" || names[end] === "filter") {
    return findAliasIndex(names, start, scanArguments(names, end + 1).end);
  }
  if (names[start - 1] === "(" && ["cast", "coalesce", "max"].includes(names[start - 2])) {
    return findAliasIndex(names, start - 2, scanArguments(names, start - 1).end);
  }
  if (names[end] === "as") {
    return end + 1;
  }
  return /^(?!(asc|desc|end)$)[\p{L}_]/u.test(names[end]) && [",", "from"].includes(names[end + 1]) ? end : -1;
}

/** Returns whether the token at `index` pairs each level with all lower ones, as `f.level >= s.level` does. */
function isRangeJoin(names, index, aliases) {
  if (names[index] === "generate_series") {
    return names.slice(index, scanArguments(names, index + 1).end).some((name) => aliases.has(name));
  }
  const pattern = names.slice(index, index + 10).map((name) => (aliases.has(name) ? "LEVEL" : name));
  return /^LEVEL( , 0 \))? ([<>]( =)?|between \S+ and)( \S+ \.)? LEVEL/.test(pattern.join(" "));
}

/** Returns the index of the column that the chart draws, or undefined. */
function findCountIndex(columns, stepIndex) {
  const numericIndexes = [...columns.keys()].filter((index) => isNumeric(columns[index]));
  return numericIndexes.find((index) => index > stepIndex) ?? numericIndexes.findLast((index) => index < stepIndex);
}

/** Returns whether the name at `index` ends a select item that it does not start. */
function isItemAlias(names, index) {
  return [",", "from"].includes(names[index + 1]) && !/^(select|distinct|by|[([,.*/+<=>|-])$/.test(names[index - 1]);
}

/** Returns whether only calls of the aggregate count define `columnName`, so that no window function does. */
function isPlainCount(tokens, names, columnName) {
  const calls = [...names.keys()]
    .filter((index) => names[index] === "count" && names[index + 1] === "(")
    .map((start) => [start, scanArguments(names, start + 1).end])
    .map(([start, end]) => [start, names[end] === "filter" ? scanArguments(names, end + 1).end : end]);
  const aliasIndexes = calls.filter(([, end]) => names[end] !== "over").map(([start, end]) => findAliasIndex(names, start, end));
  const isInColumnList = (index) => {
    const list = tokens.slice(names.lastIndexOf("(", index) + 1, names.indexOf(")", index));
    return list.length > 2 && list.every((name, position) => (position % 2 ? name === "," : !/^(\d+$|')/.test(name)));
  };
  const isAlias = (index) => isInColumnList(index) || isItemAlias(names, index);
  return (
    (columnName !== "count" || aliasIndexes.length === calls.length) &&
    aliasIndexes.some((index) => (names[index] ?? "count") === columnName) &&
    names.every((name, index) => name !== columnName || !isAlias(index) || aliasIndexes.includes(index))
  );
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
    const aliases = new Set(["window_funnel"]);
    const aliasIndexes = new Set([findAliasIndex(names, start, end)]);
    // The loop also visits the indexes that it adds.
    for (const aliasIndex of aliasIndexes) {
      const alias = names[aliasIndex] ?? "window_funnel";
      aliases.add(alias);
      for (const index of [...names.keys()].filter((index) => names[index] === alias && names[index + 1] !== "(")) {
        aliasIndexes.add(findAliasIndex(names, index, index + 1));
      }
    }
    const levelIndex = columns.findIndex((column) => isNumeric(column) && aliases.has(column.name));
    const drawsPlainCount = isPlainCount(tokens, names, columns[findCountIndex(columns, levelIndex)]?.name);
    let isHistogram = true;
    for (const index of names.keys()) {
      const isRedefinition = aliases.has(names[index]) && !aliasIndexes.has(index) && (names[index - 1] === "as" || isItemAlias(names, index));
      if (isRedefinition || isRangeJoin(names, index, aliases)) {
        isHistogram = false;
      } else if (names[index] === "over" && !drawsPlainCount) {
        const window = names.slice(index + 1, scanArguments(tokens, index + 1).end);
        isHistogram &&= window.length > 1 && !(window.includes("order") && window.some((name) => aliases.has(name)));
      }
    }
    if (levelIndex >= 0) {
      return { index: levelIndex, stepCount: count - 2, isHistogram };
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
    return [`${isHistogram ? "Reached step" : "Step"} ${index + 1}`, isHistogram ? reachedCounts.reduce((sum, count) => sum + count, 0) : (reachedCounts[0] ?? 0)];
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
  const countIndex = findCountIndex(columns, stepIndex);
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
    // Counts that rise with the level cannot be those of who reached a step.
    const isRising = counts.some(([, count], index) => counts[index - 1]?.[0] > 0 && count > counts[index - 1][1]);
    return {
      title: [columns[countIndex].name, ...titleIndexes.map((index) => `${columns[index].name} = ${group[0][index] ?? "NULL"}`)].join(", "),
      steps:
        isNumbered && (isHistogram || (levelColumn && !isRising))
          ? createLevelSteps(counts, stepCount, isHistogram)
          : group.map((row, rowIndex) => [labelIndexes.map((index) => row[index] ?? "NULL").join(" "), counts[rowIndex][1]]),
    };
  });
}
