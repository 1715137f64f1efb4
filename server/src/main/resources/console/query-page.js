import { cancelRequest, createRequestId, runQuery } from "./api.js";
import { createChart } from "./charts.js";
import { downloadCsv, MAX_EXPORTED_ROWS } from "./csv.js";
import { createElement, createNote, createTable, getElement, showError } from "./elements.js";
import { recordStatement } from "./history.js";
import { addSchemaListener, loadSchema } from "./schema.js";
import { quoteIdentifier } from "./sql-text.js";

const MAX_TABLE_ROWS = 1_000;
const MAX_CHART_ROWS = 5_000;
const MIN_CHART_WIDTH = 520;

const editor = getElement("sql");
/** @type {import("./api.js").Result & {sql: string, notices: string[]}|null} */
let result = null;
let view = "table";
/** @type {{id: string, sql: string}|null} */
let runningRequest = null;
/** @type {string|null} The editor's text when the last statement started, or null if that was not from the editor. */
let executedText = null;

function updateOutdatedMark() {
  getElement("outdated").hidden = executedText === null || executedText.trim() === editor.value.trim();
}

function createResultView(width, height) {
  if (result.columns.length === 0) {
    return [result.command, ...result.notices].map((text) => createNote(text));
  }
  if (view === "table") {
    const note = `Showing the first ${MAX_TABLE_ROWS.toLocaleString("en")} rows.`;
    return [createTable(result.columns, result.rows.slice(0, MAX_TABLE_ROWS)), result.rows.length > MAX_TABLE_ROWS ? createNote(note) : ""];
  }
  return result.rows.length > MAX_CHART_ROWS
    ? [createNote(`A chart shows at most ${MAX_CHART_ROWS.toLocaleString("en")} rows.`)]
    : [createChart(view, result, width, height)];
}

function renderResult() {
  for (const button of getElement("views").children) {
    button.ariaPressed = button.dataset.view === view;
  }
  // A truncated export would pass for the whole result.
  getElement("export").disabled = !result || result.columns.length === 0 || result.truncated;
  getElement("result-statement").textContent = result?.columns.length > 0 ? result.sql : "";
  if (result) {
    const container = getElement("result");
    container.replaceChildren(...createResultView(Math.max(MIN_CHART_WIDTH, container.offsetWidth - 16), container.offsetHeight - 4));
  }
}

function summarizeResult({ rows, truncated, elapsed_ms: elapsedMillis }) {
  const count = rows.length.toLocaleString("en");
  return truncated
    ? `More than ${count} rows. To export them all, use loglake sql --format csv.`
    : `${count} ${rows.length === 1 ? "row" : "rows"} in ${elapsedMillis.toLocaleString("en")} ms`;
}

function setRunningRequest(request) {
  runningRequest = request;
  getElement("run").disabled = request !== null;
  getElement("cancel").hidden = request === null;
}

function clearResult() {
  result = null;
  showError("query-error", null);
  getElement("result").replaceChildren();
  getElement("summary").textContent = "";
  renderResult();
}

/** Removes everything that the user has typed or read. */
export function clearQueryPage() {
  editor.value = "";
  executedText = null;
  updateOutdatedMark();
  getElement("schema").replaceChildren();
  setRunningRequest(null);
  clearResult();
}

function cancelRunningRequest() {
  const request = runningRequest;
  if (request !== null) {
    cancelRequest(request.id).catch((error) => request === runningRequest && showError("query-error", error));
  }
}

function executeEditorText() {
  // A selection is invisible while the editor has no focus.
  const selection = document.activeElement === editor ? editor.value.slice(editor.selectionStart, editor.selectionEnd) : "";
  const sql = selection || editor.value;
  executeStatement(sql, editor.value);
  recordStatement(sql.trim());
}

/** Runs a statement and updates the table list. A failure of the update is only a notice. */
async function fetchResult({ id, sql }) {
  const response = { notices: [], sql, ...(await runQuery(sql, { max_rows: MAX_EXPORTED_ROWS, request_id: id })) };
  if (response.columns.length === 0) {
    await loadSchema().catch((error) =>
      response.notices.push(
        error.sqlstate === "28P01"
          ? "Your credentials have changed. Sign out, then sign in again."
          : `The table list was not updated: ${error.message}`,
      ),
    );
  }
  return response;
}

function showStatementError(sql, error) {
  getElement("summary").textContent = "";
  showError("query-error", error);
  // Moving the cursor would discard a selection, and the next run would execute the whole text.
  if (error.position && sql === editor.value) {
    const index = [...sql].slice(0, error.position - 1).join("").length;
    editor.focus();
    editor.setSelectionRange(index, index);
  }
}

/** Cancels and replaces the running statement, unless that is `sql` itself. */
async function executeStatement(sql, editorText = null) {
  executedText = editorText;
  updateOutdatedMark();
  if (runningRequest?.sql === sql) {
    return;
  }
  cancelRunningRequest();
  const request = { id: createRequestId(), sql };
  setRunningRequest(request);
  clearResult();
  getElement("summary").textContent = "Running…";
  const [outcome] = await Promise.allSettled([fetchResult(request)]);
  if (request !== runningRequest) {
    return;
  }
  setRunningRequest(null);
  if (outcome.status === "rejected") {
    showStatementError(sql, outcome.reason);
    return;
  }
  result = outcome.value;
  getElement("summary").textContent = summarizeResult(result);
  renderResult();
}

function createTableEntry({ name, columns, isView }, isOpen) {
  const previewTable = () => {
    view = "table";
    executeStatement(`SELECT * FROM ${quoteIdentifier(name)} LIMIT 100`);
  };
  return createElement(
    "details",
    { open: isOpen },
    createElement("summary", {}, name, isView ? createElement("span", { className: "muted" }, " view") : ""),
    ...columns.map((column) =>
      createElement("div", { className: "column" }, column.name, createElement("span", { className: "muted", title: column.type }, column.type)),
    ),
    createElement("button", { type: "button", onclick: previewTable }, "Preview rows"),
  );
}

/** Fills the table list. The entries that were expanded stay expanded. */
function renderTableList(relations) {
  const isInitial = !getElement("schema").querySelector("details");
  const openNames = [...getElement("schema").querySelectorAll("[open] summary")].map((summary) => summary.firstChild.textContent);
  const entries = relations.map((relation, index) => createTableEntry(relation, isInitial ? index === 0 : openNames.includes(relation.name)));
  const emptyNote = createNote("No table is visible to you. An administrator can run CREATE TABLE or GRANT SELECT.");
  getElement("schema").replaceChildren(...(entries.length > 0 ? entries : [emptyNote]));
}

addSchemaListener(renderTableList);
// The editor keeps its focus, and with it the selection.
getElement("run").onmousedown = (event) => event.preventDefault();
getElement("run").onclick = (event) => {
  const isRepeatedClick = event.detail > 1;
  if (!isRepeatedClick) {
    executeEditorText();
  }
};
getElement("cancel").onclick = cancelRunningRequest;
getElement("export").onclick = () => downloadCsv(result, "result.csv");
getElement("views").onclick = (event) => {
  view = event.target.dataset.view ?? view;
  renderResult();
};
editor.addEventListener("input", updateOutdatedMark);
editor.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    executeEditorText();
  }
};
new ResizeObserver(() => view !== "table" && renderResult()).observe(getElement("result"));
renderResult();
