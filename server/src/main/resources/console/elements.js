// DOM construction. Data enters the page only as text nodes, never as markup.
import { isNumeric } from "./api.js";

/** @param {string} id */
export function getElement(id) {
  return document.getElementById(id);
}

/** @param {string} tag @param {object} properties @param {...(Node|string)} children */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createButton(label, onclick, properties = {}) {
  return createElement("button", { type: "button", onclick, ...properties }, label);
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { className: "muted" }, text);
}

/** @param {import("./api.js").Column[]} columns @param {(string|null)[][]} rows */
export function createTable(columns, rows) {
  const classNames = columns.map((column) => (isNumeric(column) ? "number" : ""));
  const headers = columns.map((column, index) => createElement("th", { className: classNames[index] }, column.name));
  const createCell = (value, index) =>
    value === null
      ? createElement("td", { className: `null ${classNames[index]}` }, "NULL")
      : createElement("td", { className: classNames[index], title: value }, value);
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    createElement("tbody", {}, ...rows.map((row) => createElement("tr", {}, ...row.map(createCell)))),
  );
}

/** Shows `error` in the element `id`, or hides the element if `error` is null. */
export function showError(id, error) {
  getElement(id).hidden = !error;
  getElement(id).textContent = error
    ? [error.message + (error.sqlstate ? ` (SQLSTATE ${error.sqlstate})` : ""), error.hint ?? ""].join("\n").trim()
    : "";
}
