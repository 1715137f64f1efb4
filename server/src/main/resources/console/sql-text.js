// Quoting. Names and values enter generated SQL only through these functions.
import { isNumeric } from "./api.js";

export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

export function quoteString(text) {
  return `'${text.replaceAll("'", "''")}'`;
}

/** Returns `text` as a literal to compare with `column`. Throws if a numeric column gets no number. */
export function formatLiteral(text, column) {
  if (!isNumeric(column) || ["NaN", "Infinity", "-Infinity"].includes(text)) {
    return quoteString(text);
  }
  if (!/^-?(\d+(\.\d*)?|\.\d+)(e[+-]?\d+)?$/i.test(text.trim())) {
    throw new RangeError(`The column ${column.name} needs a number, not "${text}".`);
  }
  return text.trim();
}
