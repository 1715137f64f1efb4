// The builder's form, which edits one definition in place.
import { runQuery } from "./api.js";
import { createButton, createElement, createNote, getElement } from "./elements.js";
import {
  createCondition, createDefinition, findColumn, isMap, isTimestamp, listColumns, needsValue,
  MAX_CONDITION_COUNT, MAX_STEP_COUNT, MIN_STEP_COUNT, OPERATORS, RANGES, WINDOW_UNITS,
} from "./funnel-definition.js";
import { formatSuggestionsSql } from "./funnel-sql.js";
import { findRelation, listRelations } from "./schema.js";

const container = getElement("funnel-fields");
/** @type {import("./funnel-definition.js").Definition|null} */
let definition = null;
/** @type {Map<string, Promise<import("./api.js").Result>>} */
const suggestionCache = new Map();
let suggestionListCount = 0;

export function getDefinition() {
  return definition;
}

export function setDefinition(newDefinition) {
  definition = newDefinition;
  suggestionCache.clear();
  renderForm();
}

export function clearForm() {
  definition = null;
  suggestionCache.clear();
  container.replaceChildren();
}

function getRelation() {
  return findRelation(definition.table) ?? { name: definition.table, columns: [] };
}

function listColumnNames(predicate = () => true) {
  return listColumns(getRelation()).filter(predicate).map((column) => column.name);
}

function notifyEdit() {
  container.dispatchEvent(new Event("edit"));
}

/** A value that is not among `choices`, such as a dropped column, stays visible as a disabled option. */
function createSelect(target, name, choices, { emptyLabel = "Choose…", afterChange, ...properties } = {}) {
  const options = [...new Set([...choices, target[name]])].map((value) =>
    createElement("option", { value, selected: value === target[name], disabled: !choices.includes(value) }, value || emptyLabel),
  );
  const onchange = (event) => {
    target[name] = event.target.value;
    afterChange?.();
    renderForm();
  };
  return createElement("select", { name, onchange, ...properties }, ...options);
}

function createInput(target, name, properties) {
  const oninput = (event) => {
    target[name] = event.target.value;
    notifyEdit();
  };
  return createElement("input", { name, oninput, autocapitalize: "off", spellcheck: false, ...properties, value: target[name] });
}

function createEditButton(label, description, applyEdit, disabled = false) {
  const onclick = () => {
    applyEdit();
    renderForm();
  };
  return createButton(label, onclick, { className: "link", title: description, ariaLabel: description, disabled });
}

function createLabel(text, ...controls) {
  return createElement("label", {}, createElement("span", { className: "muted" }, text), ...controls);
}

function createFieldControls(field, choices, properties) {
  const column = findColumn(getRelation(), field.column);
  return [
    createSelect(field, "column", choices, { afterChange: () => (field.key = ""), ...properties }),
    column && isMap(column) ? createInput(field, "key", { placeholder: "key", ariaLabel: "Map key" }) : "",
  ];
}

async function loadSuggestions(condition, list) {
  const cacheKey = JSON.stringify([condition.column, condition.key, definition.timeColumn, definition.range, definition.start, definition.end]);
  try {
    if (!suggestionCache.has(cacheKey)) {
      suggestionCache.set(cacheKey, runQuery(formatSuggestionsSql(getRelation(), definition, condition, Date.now())));
    }
    const { rows } = await suggestionCache.get(cacheKey);
    list.replaceChildren(...rows.map(([value]) => createElement("option", { value }, value)));
  } catch {
    // The value can still be typed, and Run reports an invalid field or range.
    suggestionCache.delete(cacheKey);
  }
}

function createConditionRow(conditions, index, minCount) {
  const condition = conditions[index];
  const suggestions = createElement("datalist", { id: `suggestions-${suggestionListCount++}` });
  const valueInput = createInput(condition, "value", {
    className: "value",
    ariaLabel: "Value",
    placeholder: condition.operator === "is one of" ? "a, b, c" : "value",
    hidden: !needsValue(condition.operator),
    onfocus: () => loadSuggestions(condition, suggestions),
  });
  valueInput.setAttribute("list", suggestions.id);
  return createElement(
    "div",
    { className: "condition" },
    ...createFieldControls(condition, listColumnNames(), { ariaLabel: "Column" }),
    createSelect(condition, "operator", OPERATORS, { className: "operator", ariaLabel: "Operator" }),
    valueInput,
    suggestions,
    conditions.length > minCount ? createEditButton("×", "Remove condition", () => conditions.splice(index, 1)) : "",
  );
}

function createConditionGroup(id, title, conditions, minCount, ...buttons) {
  const addButton = createEditButton("+ Condition", "Add condition", () => conditions.push(createCondition()), conditions.length >= MAX_CONDITION_COUNT);
  return createElement(
    "div",
    { id, className: "conditions", role: "group", ariaLabel: title },
    createElement("div", { className: "heading" }, createElement("h2", {}, title), addButton, ...buttons),
    ...conditions.map((_, index) => createConditionRow(conditions, index, minCount)),
  );
}

function createStepGroup(step, index, steps) {
  return createConditionGroup(
    `step-${index + 1}`,
    `Step ${index + 1}`,
    step,
    1,
    createEditButton("↑", "Move step up", () => steps.splice(index - 1, 2, step, steps[index - 1]), index === 0),
    createEditButton("×", "Remove step", () => steps.splice(index, 1), steps.length <= MIN_STEP_COUNT),
  );
}

function createFields() {
  const { steps, filters, breakdown } = definition;
  const createGrid = (...labels) => createElement("div", { className: "field-grid" }, ...labels);
  const createBound = (text, name) => (definition.range === "Custom" ? createLabel(text, createInput(definition, name, { type: "datetime-local" })) : "");
  const resetDefinition = () => setDefinition(createDefinition(getRelation()));
  return [
    createGrid(
      createLabel("Table", createSelect(definition, "table", listRelations().map((relation) => relation.name), { afterChange: resetDefinition })),
      createLabel("User column", createSelect(definition, "userColumn", listColumnNames((column) => !isMap(column)))),
      createLabel("Time column", createSelect(definition, "timeColumn", listColumnNames(isTimestamp))),
      createLabel("Time range", createSelect(definition, "range", RANGES)),
      createBound("From (UTC)", "start"),
      createBound("Before (UTC)", "end"),
    ),
    ...steps.map(createStepGroup),
    createEditButton("+ Step", "Add step", () => steps.push([createCondition(steps.at(-1)[0].column)]), steps.length >= MAX_STEP_COUNT),
    createConditionGroup("filters", "Filters on all steps", filters, 0),
    createGrid(
      createLabel("Conversion window", createInput(definition, "windowSize", { inputMode: "numeric" })),
      createLabel("Unit", createSelect(definition, "windowUnit", WINDOW_UNITS)),
      createLabel("Breakdown", ...createFieldControls(breakdown, ["", ...listColumnNames()], { id: "breakdown", emptyLabel: "None" })),
    ),
  ];
}

/** Rebuilds the form from the definition and the schema. The control at the focused index keeps the focus. */
export function renderForm() {
  const listControls = () => [...container.querySelectorAll("button, input, select")];
  const focusedIndex = listControls().indexOf(document.activeElement);
  definition ??= listRelations().length > 0 ? createDefinition(listRelations()[0]) : null;
  container.replaceChildren(...(definition ? createFields() : [createNote("No table is visible to you.")]));
  listControls()[focusedIndex]?.focus({ preventScroll: true });
  notifyEdit();
}
