import { cancelRequest, createRequestId, runQuery, runWrite } from "./api.js";
import { createChart } from "./charts.js";
import { downloadCsv, MAX_EXPORTED_ROWS } from "./csv.js";
import { createElement, createNote, createTable, getElement, showError } from "./elements.js";
import { recordStatement } from "./history.js";
import { addSchemaListener, loadSchema, refreshSchema } from "./schema.js";
import { quoteIdentifier } from "./sql-text.js";

const MAX_TABLE_ROWS = 1_000;
const MAX_CHART_ROWS = 5_000;
/** The default double-click interval of common desktops. */
const DOUBLE_PRESS_MILLIS = 500;

const editor = getElement("sql");
/** @type {import("./api.js").Result & {sql: string, notices: string[]}|null} */
let result = null;
let view = "table";
/** @type {{id: string, sql: string, isWrite: boolean, isCanceled: boolean}|null} `isWrite` holds once a write was sent. */
let runningRequest = null;
/** @type {string|null} The editor's text when the last statement started, or null if that was a write or not from the editor. */
let executedText = null;
/** @type {{sql: string, runCount: number}|null} The last statement if it was a write, and its consecutive commits. */
let lastWrite = null;
/** The event time of the last press of Run or Ctrl+Enter. */
let lastPressMillis = -Infinity;

/** @param {string} text */
function showNotice(text) {
  getElement("notice").hidden = !text;
  getElement("notice").textContent = text;
}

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
  getElement("result-statement").textContent = result?.sql ?? "";
  if (result) {
    const container = getElement("result");
    container.replaceChildren(...createResultView(container.offsetWidth - 16, container.offsetHeight - 4));
  }
}

function summarizeResult({ columns, rows, truncated, elapsed_ms: elapsedMillis }) {
  if (columns.length === 0) {
    const repetition = lastWrite?.runCount > 1 ? ` (run ${lastWrite.runCount} of this statement)` : "";
    return `Committed in ${elapsedMillis.toLocaleString("en")} ms${repetition}`;
  }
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
  lastWrite = null;
  updateOutdatedMark();
  getElement("schema").replaceChildren();
  showNotice("");
  setRunningRequest(null);
  clearResult();
}

function cancelRunningRequest() {
  const request = runningRequest;
  if (request !== null) {
    request.isCanceled = true;
    cancelRequest(request.id).catch((error) => request === runningRequest && showError("query-error", error));
  }
}

/** @param {Event} event */
function executeEditorText(event) {
  // A selection is invisible while the editor has no focus.
  const selection = document.activeElement === editor ? editor.value.slice(editor.selectionStart, editor.selectionEnd) : "";
  const sql = selection || editor.value;
  const isDoublePress = event.timeStamp - lastPressMillis < DOUBLE_PRESS_MILLIS;
  lastPressMillis = event.timeStamp;
  if (isDoublePress && lastWrite?.sql === sql) {
    return;
  }
  executeStatement(sql, editor.value);
  recordStatement(sql.trim());
}

/** Runs a query in one request. A write takes a second one, which is not sent after a cancellation. */
async function sendStatement(request) {
  const response = await runQuery(request.sql, { max_rows: MAX_EXPORTED_ROWS, request_id: request.id, at_most_once: true });
  if (!response.write_token) {
    return response;
  }
  if (request.isCanceled || request !== runningRequest) {
    throw Object.assign(new Error("The statement was canceled before it ran"), { sqlstate: "57014" });
  }
  request.isWrite = true;
  executedText = null;
  updateOutdatedMark();
  return runWrite(request.sql, request.id, response.write_token);
}

/** Runs a statement and updates the table list. A failure of the update is only a notice. */
async function fetchResult(request) {
  const response = { notices: [], sql: request.sql, ...(await sendStatement(request)) };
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
    editor.setSelectionRange(index, index);
    // The editor scrolls to its cursor when it gains the focus.
    editor.blur();
    editor.focus();
  }
}

/** Cancels and replaces the running statement, unless that is a write or `sql` itself. */
async function executeStatement(sql, editorText = null) {
  if (runningRequest?.isWrite) {
    if (runningRequest.sql !== sql) {
      showNotice(`Not run, because a write was still running: ${sql}`);
    }
    return;
  }
  executedText = editorText;
  updateOutdatedMark();
  if (runningRequest?.sql === sql) {
    return;
  }
  showNotice(runningRequest ? `Canceled without a change: ${runningRequest.sql}` : "");
  cancelRunningRequest();
  const request = { id: createRequestId(), sql, isWrite: false, isCanceled: false };
  setRunningRequest(request);
  clearResult();
  getElement("summary").textContent = "Running…";
  const [outcome] = await Promise.allSettled([fetchResult(request)]);
  if (request !== runningRequest) {
    return;
  }
  setRunningRequest(null);
  if (request.isWrite) {
    const earlierRunCount = lastWrite?.sql === sql ? lastWrite.runCount : 0;
    lastWrite = { sql, runCount: earlierRunCount + (outcome.status === "fulfilled" ? 1 : 0) };
  } else {
    lastWrite = null;
    refreshSchema();
  }
  if (outcome.status === "rejected") {
    showStatementError(sql, outcome.reason);
    return;
  }
  result = outcome.value;
  getElement("summary").textContent = summarizeResult(result);
  renderResult();
}

function createTableEntry({ name, sql_name: sqlName, can_select_all: canSelectAll, columns, isView }, isOpen) {
  const previewTable = () => {
    view = "table";
    const selectList = canSelectAll ? "*" : columns.map((column) => quoteIdentifier(column.name)).join(", ");
    executeStatement(`SELECT ${selectList} FROM ${sqlName} LIMIT 100`);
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
// Leaving the page would hide the outcome of a running write.
addEventListener("beforeunload", (event) => runningRequest?.isWrite && event.preventDefault());
// The editor keeps its focus, and with it the selection.
getElement("run").onmousedown = (event) => event.preventDefault();
getElement("run").onclick = (event) => {
  const isRepeatedClick = event.detail > 1;
  if (!isRepeatedClick) {
    executeEditorText(event);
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
    if (!event.repeat) {
      executeEditorText(event);
    }
  }
};
new ResizeObserver(() => view !== "table" && renderResult()).observe(getElement("result"));
renderResult();
