import { isNumeric } from "./api.js";
import { createElement } from "./elements.js";

export const MAX_EXPORTED_ROWS = 100_000;

/** Quotes text. A spreadsheet runs a cell that starts like a formula, so such text gets an apostrophe. */
function quoteText(text) {
  const inertText = /^([\t\r\n]|\s*[=+\-@＝＋－＠])/.test(text) ? `'${text}` : text;
  return `"${inertText.replaceAll('"', '""')}"`;
}

/**
 * Returns RFC 4180 text. NULL is an empty field; the byte order mark makes spreadsheets read UTF-8.
 * Readers skip blank lines, so a row of one NULL is quoted. In a text column that would be empty text, so such a
 * result gains the column `row_number`.
 * @param {import("./api.js").Result} result
 */
function formatCsv({ columns, rows }) {
  if (columns.length === 1 && columns[0].type === "VARCHAR" && rows.some(([value]) => value === null)) {
    const name = columns[0].name === "row_number" ? "row_index" : "row_number";
    return formatCsv({ columns: [...columns, { name, type: "BIGINT" }], rows: rows.map((row, index) => [...row, String(index + 1)]) });
  }
  const isNumber = columns.map(isNumeric);
  const formatField = (value, index) => (value === null ? "" : isNumber[index] ? value : quoteText(value));
  const lines = [columns.map((column) => quoteText(column.name)), ...rows.map((row) => row.map(formatField))];
  return `\uFEFF${lines.map((fields) => `${fields.join(",") || '""'}\r\n`).join("")}`;
}

export function downloadCsv(result, fileName) {
  const url = URL.createObjectURL(new Blob([formatCsv(result)], { type: "text/csv" }));
  createElement("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}
