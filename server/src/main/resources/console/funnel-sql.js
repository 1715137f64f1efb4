// Generates the builder's statements. Each is one SELECT on one relation, whose columns are checked against the schema.
import { describeField, findColumn, HOURS_BY_RANGE, isMap, isText, isTimestamp, listColumns, needsValue } from "./funnel-definition.js";
import { formatLiteral, quoteIdentifier, quoteString } from "./sql-text.js";

const MAX_SUGGESTION_COUNT = 100;
const SUGGESTION_SAMPLE_ROWS = 200_000;

function requireColumn(relation, name, label) {
  const column = findColumn(relation, name);
  if (!column) {
    throw new RangeError(name ? `${label}: ${relation.name} has no column "${name}" that you may read.` : `${label}: choose a column.`);
  }
  return column;
}

function formatField(relation, field, label) {
  const column = requireColumn(relation, field.column, label);
  if (isMap(column) && !field.key) {
    throw new RangeError(`${label}: enter a key of the map ${column.name}.`);
  }
  return quoteIdentifier(column.name) + (isMap(column) ? `[${quoteString(field.key)}]` : "");
}

function formatCondition(relation, condition, label) {
  const { operator, value } = condition;
  const field = formatField(relation, condition, label);
  const column = findColumn(relation, condition.column);
  const textField = isText(column) ? field : `CAST(${field} AS VARCHAR)`;
  if (needsValue(operator) && value === "") {
    throw new RangeError(`${label}: enter a value for ${describeField(condition)}.`);
  }
  switch (operator) {
    case "is":
      return `${field} = ${formatLiteral(value, column)}`;
    case "is not":
      return `(${field} <> ${formatLiteral(value, column)} OR ${field} IS NULL)`;
    case "is one of":
      return `${field} IN (${value.split(",").map((item) => formatLiteral(item.trim(), column)).join(", ")})`;
    case "contains":
      return `strpos(${textField}, ${quoteString(value)}) > 0`;
    case "starts with":
      return `starts_with(${textField}, ${quoteString(value)})`;
    case ">":
    case ">=":
    case "<":
    case "<=":
      return `${field} ${operator} ${formatLiteral(value, column)}`;
    case "is set":
      return `${field} IS NOT NULL`;
    case "is not set":
      return `${field} IS NULL`;
    default:
      throw new RangeError(`${label}: unknown operator "${operator}".`);
  }
}

/** Returns the start and the exclusive end in epoch milliseconds, or an empty array for all time. */
function resolveRange({ range, start, end }, nowMillis) {
  if (range !== "Custom") {
    return range === "All time" ? [] : [nowMillis - HOURS_BY_RANGE[range] * 3_600_000, nowMillis];
  }
  const bounds = [start, end].map((text) => Date.parse(`${text}Z`));
  if (!(bounds[0] < bounds[1])) {
    throw new RangeError(`Time range: the start "${start}" must be a time before the end "${end}".`);
  }
  return bounds;
}

/** Returns the range as text and as predicates on the time column. */
function compileRange(relation, definition, nowMillis) {
  const column = requireColumn(relation, definition.timeColumn, "Time column");
  if (!isTimestamp(column)) {
    throw new RangeError(`Time column: ${column.name} has the type ${column.type}, not TIMESTAMP.`);
  }
  const bounds = resolveRange(definition, nowMillis).map((millis) => new Date(millis).toISOString().replace("T", " ").slice(0, -5));
  const offset = /TZ|WITH TIME ZONE/.test(column.type) ? "+00" : "";
  return {
    description: bounds.length > 0 ? `${bounds.join(" to ")} UTC` : "All time",
    predicates: bounds.map((bound, index) => `${quoteIdentifier(column.name)} ${index === 0 ? ">=" : "<"} ${quoteString(bound + offset)}`),
  };
}

/** Returns true if no row can satisfy two steps, because each pair requires different text in one field. */
function areStepsDisjoint(relation, steps) {
  const equalities = steps.map((step) => step.filter(({ column, operator }) => operator === "is" && isText(findColumn(relation, column))));
  const isContradiction = (left, right) => formatField(relation, left, "Step") === formatField(relation, right, "Step") && left.value !== right.value;
  return equalities.every((step, index) =>
    equalities.slice(0, index).every((earlierStep) => step.some((left) => earlierStep.some((right) => isContradiction(left, right)))),
  );
}

/**
 * Returns the SQL fragments that all statements of one run share, or throws a RangeError that names the invalid input.
 * @param {import("./schema.js").Relation} relation @param {import("./funnel-definition.js").Definition} definition
 */
export function compileFunnel(relation, definition, nowMillis) {
  const { steps, filters, breakdown, windowSize, windowUnit } = definition;
  if (!/^[1-9]\d{0,4}$/.test(windowSize)) {
    throw new RangeError(`Conversion window: expected an integer from 1 to 99999, not "${windowSize}".`);
  }
  return {
    relation,
    definition: structuredClone(definition),
    table: relation.sql_name,
    user: formatField(relation, { column: definition.userColumn }, "User column"),
    range: compileRange(relation, definition, nowMillis),
    time: quoteIdentifier(definition.timeColumn),
    window: `INTERVAL ${quoteString(`${windowSize} ${windowUnit}`)}`,
    steps: steps.map((step, index) => step.map((condition) => formatCondition(relation, condition, `Step ${index + 1}`)).join(" AND ")),
    filters: filters.map((condition) => formatCondition(relation, condition, "Filters")),
    breakdown: breakdown.column ? formatField(relation, breakdown, "Breakdown") : null,
    // With disjoint steps, the faster default mode gives the same result.
    modes: areStepsDisjoint(relation, steps) ? [] : ["'strict_once'"],
  };
}

function formatFunnelCall(functionName, { window, modes, time, steps }) {
  return `${functionName}(${[[window, ...modes, time].join(", "), ...steps].join(",\n      ")})`;
}

function formatPerUserSubquery(funnel, outputs, groupKeys, predicates = []) {
  return `(
  SELECT ${outputs.join(",\n    ")}
  FROM ${funnel.table}
  WHERE ${[...funnel.range.predicates, `${funnel.user} IS NOT NULL`, ...funnel.filters, ...predicates].join("\n    AND ")}
  GROUP BY ${[...new Set([funnel.user, ...groupKeys])].join(", ")}
) AS per_user`;
}

function formatGroupPredicate({ relation, definition, breakdown }, group) {
  return group === null ? `${breakdown} IS NULL` : `${breakdown} = ${formatLiteral(group, findColumn(relation, definition.breakdown.column))}`;
}

function formatLevel(funnel) {
  return `${formatFunnelCall("window_funnel", funnel)} AS funnel_level`;
}

function formatStepCounts({ steps }) {
  return steps.map((_, index) => `count(*) FILTER (WHERE funnel_level >= ${index + 1}) AS step_${index + 1}`).join(",\n  ");
}

/** One row with the user count of each step. */
export function formatConversionSql(funnel) {
  return `SELECT ${formatStepCounts(funnel)}\nFROM ${formatPerUserSubquery(funnel, [formatLevel(funnel)], [])}`;
}

/** A row for each of the `groupCount` largest groups: the user count of each step, then the group's value. */
export function formatBreakdownSql(funnel, groupCount) {
  return `SELECT ${formatStepCounts(funnel)},
  breakdown
FROM ${formatPerUserSubquery(funnel, [`${funnel.breakdown} AS breakdown`, formatLevel(funnel)], [funnel.breakdown])}
WHERE funnel_level >= 1
GROUP BY breakdown
ORDER BY step_1 DESC, breakdown
LIMIT ${groupCount}`;
}

/**
 * Median seconds: column 0 from the first step to the last, and column `index` from the previous step to the step `index`.
 * With `groups`, there is a row for each, which ends with its value.
 */
export function formatDurationsSql(funnel, groups = null) {
  const formatMedian = (from, to, alias) => `median(extract(epoch FROM step_times[${to}] - step_times[${from}])) AS ${alias}`;
  const medians = funnel.steps
    .map((_, index) => (index === 0 ? formatMedian(1, funnel.steps.length, "seconds_to_convert") : formatMedian(index, index + 1, `seconds_to_step_${index + 1}`)))
    .join(",\n  ");
  const times = `${formatFunnelCall("window_funnel_times", funnel)} AS step_times`;
  if (groups === null) {
    return `SELECT ${medians}\nFROM ${formatPerUserSubquery(funnel, [times], [])}`;
  }
  const predicate = `(${groups.map((group) => formatGroupPredicate(funnel, group)).join(" OR ")})`;
  const subquery = formatPerUserSubquery(funnel, [`${funnel.breakdown} AS breakdown`, times], [funnel.breakdown], [predicate]);
  return `SELECT ${medians},\n  breakdown\nFROM ${subquery}\nGROUP BY breakdown`;
}

/** The users whose last step is `level`, in `group` unless that is undefined. */
export function formatUsersSql(funnel, { level, group }, rowCount) {
  const predicates = group === undefined || funnel.breakdown === null ? [] : [formatGroupPredicate(funnel, group)];
  return `SELECT funnel_user AS ${funnel.user}
FROM ${formatPerUserSubquery(funnel, [`${funnel.user} AS funnel_user`, formatLevel(funnel)], [], predicates)}
WHERE funnel_level = ${Number(level)}
ORDER BY 1
LIMIT ${rowCount}`;
}

/** All events of `user` in the range: the columns of `listColumns`, then whether the event satisfies each step and the filters. */
export function formatTimelineSql(funnel, user, rowCount) {
  const columns = listColumns(funnel.relation).map((column) => quoteIdentifier(column.name));
  const matches = funnel.steps.map((step, index) => `(${[step, ...funnel.filters].join(" AND ")}) AS matches_step_${index + 1}`);
  const userLiteral = formatLiteral(user, findColumn(funnel.relation, funnel.definition.userColumn));
  return `SELECT ${[columns.join(", "), ...matches].join(",\n  ")}
FROM ${funnel.table}
WHERE ${[`${funnel.user} = ${userLiteral}`, ...funnel.range.predicates].join("\n  AND ")}
ORDER BY ${funnel.time}
LIMIT ${rowCount}`;
}

/** Frequent values of `field`. A partition column is not sampled, so that rare event types appear too. */
export function formatSuggestionsSql(relation, definition, field, nowMillis) {
  const expression = formatField(relation, field, "Suggestions");
  const predicates = [...compileRange(relation, definition, nowMillis).predicates, `${expression} IS NOT NULL`];
  const limit = relation.partition_by?.includes(field.column) ? "" : ` LIMIT ${SUGGESTION_SAMPLE_ROWS}`;
  return `SELECT suggestion
FROM (SELECT ${expression} AS suggestion FROM ${relation.sql_name} WHERE ${predicates.join(" AND ")}${limit}) AS candidates
GROUP BY suggestion ORDER BY count(*) DESC, suggestion LIMIT ${MAX_SUGGESTION_COUNT}`;
}
