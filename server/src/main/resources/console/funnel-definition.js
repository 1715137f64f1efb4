// The builder's definition of a funnel, and its encoding in a link. A definition holds names and values, never SQL.

/** @typedef {{column: string, key: string}} Field A column, or the entry `key` of a MAP column. */
/** @typedef {Field & {operator: string, value: string}} Condition */
/**
 * @typedef {{table: string, userColumn: string, timeColumn: string, range: string, start: string, end: string, windowSize: string,
 *   windowUnit: string, steps: Condition[][], filters: Condition[], breakdown: Field}} Definition
 */
/** @typedef {{level?: number, group?: string|null, user?: string}} Selection The open user list and timeline. A null group is SQL NULL. */

export const MIN_STEP_COUNT = 2;
export const MAX_STEP_COUNT = 32;
export const MAX_CONDITION_COUNT = 16;
export const OPERATORS = ["is", "is not", "is one of", "contains", "starts with", ">", ">=", "<", "<=", "is set", "is not set"];
export const WINDOW_UNITS = ["seconds", "minutes", "hours", "days"];
export const HOURS_BY_RANGE = { "Last hour": 1, "Last 24 hours": 24, "Last 7 days": 168, "Last 30 days": 720, "Last 90 days": 2160 };
export const RANGES = [...Object.keys(HOURS_BY_RANGE), "All time", "Custom"];

export const isMap = (column) => column.type.startsWith("MAP");
export const isText = (column) => column.type === "VARCHAR" || isMap(column);
export const isTimestamp = (column) => column.type.startsWith("TIMESTAMP");
export const needsValue = (operator) => !["is set", "is not set"].includes(operator);

/** Returns the columns of `relation`, with its time column even if that is hidden. */
export function listColumns({ columns, time_column: timeColumn }) {
  return !timeColumn || columns.some((column) => column.name === timeColumn.name) ? columns : [...columns, timeColumn];
}

export function findColumn(relation, name) {
  return listColumns(relation).find((column) => column.name === name);
}

/** @returns {Condition} */
export function createCondition(column = "") {
  return { column, key: "", operator: "is", value: "" };
}

/** Returns the initial definition. The user column stays empty if `relation` declares no bucket key. */
export function createDefinition(relation) {
  const eventColumn = relation.partition_by?.[0] ?? relation.columns.find((column) => isText(column) && column.name !== relation.bucket_by)?.name;
  return {
    table: relation.name,
    userColumn: findColumn(relation, relation.bucket_by)?.name ?? "",
    timeColumn: (relation.time_column ?? relation.columns.find(isTimestamp))?.name ?? "",
    range: "Last 7 days",
    start: "",
    end: "",
    windowSize: "30",
    windowUnit: "minutes",
    steps: [[createCondition(eventColumn)], [createCondition(eventColumn)]],
    filters: [],
    breakdown: { column: "", key: "" },
  };
}

export function describeField({ column, key }) {
  return key ? `${column}[${key}]` : column;
}

export function describeStep(conditions) {
  return conditions.map(({ operator, value, ...field }) => `${describeField(field)} ${operator}${needsValue(operator) ? ` ${value}` : ""}`).join(" and ");
}

const isString = (value) => typeof value === "string";
const isField = (field) => isString(field?.column) && isString(field.key);
const isCondition = (condition) => isField(condition) && OPERATORS.includes(condition.operator) && isString(condition.value);
const isListOf = (list, isValid, minLength, maxLength) => Array.isArray(list) && list.length >= minLength && list.length <= maxLength && list.every(isValid);

const LINK_VALIDATORS = {
  table: isString,
  userColumn: isString,
  timeColumn: isString,
  range: (range) => RANGES.includes(range),
  start: isString,
  end: isString,
  windowSize: isString,
  windowUnit: (unit) => WINDOW_UNITS.includes(unit),
  steps: (steps) => isListOf(steps, (step) => isListOf(step, isCondition, 1, MAX_CONDITION_COUNT), MIN_STEP_COUNT, MAX_STEP_COUNT),
  filters: (filters) => isListOf(filters, isCondition, 0, MAX_CONDITION_COUNT),
  breakdown: isField,
  level: (level, { steps }) => level === undefined || (Number.isInteger(level) && level >= 1 && level <= steps.length),
  group: (group) => isString(group ?? ""),
  user: (user) => user === undefined || isString(user),
};

/** Returns base64url, which chat and mail programs neither cut nor rewrite. */
export function encodeLink(definition, selection) {
  const bytes = new TextEncoder().encode(JSON.stringify({ ...definition, ...selection }));
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join("")).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** Throws unless every field has its expected type. @returns {{definition: Definition, selection: Selection}} */
export function decodeLink(text) {
  let content;
  try {
    const bytes = Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (character) => character.charCodeAt(0));
    content = { ...JSON.parse(new TextDecoder().decode(bytes)) };
  } catch (cause) {
    throw new RangeError("The link is not valid: it cannot be decoded. Check that it was copied whole.", { cause });
  }
  const invalidName =
    Object.keys(content).find((name) => !Object.hasOwn(LINK_VALIDATORS, name)) ??
    Object.keys(LINK_VALIDATORS).find((name) => !LINK_VALIDATORS[name](content[name], content));
  if (invalidName !== undefined) {
    throw new RangeError(`The link is not valid: the field "${invalidName}" is unknown, missing or malformed.`);
  }
  const { level, group, user, ...definition } = content;
  return { definition, selection: { level, group, user } };
}
