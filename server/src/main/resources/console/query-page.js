import { callApi, runQuery } from "./api.js";
import { createChart } from "./charts.js";
import { formatCsv } from "./csv.js";
import { createElement, createNote, createTable, getElement, showError } from "./elements.js";

const MAX_FETCHED_ROWS = 100_000;
const MAX_TABLE_ROWS = 1_000;
const MAX_CHART_ROWS = 5_000;

const editor = getElement("sql");
/** @type {import("./api.js").Result|null} */
let result = null;
let view = "table";
let runningRequestId = null;

function createResultView(width, height) {
  if (result.columns.length === 0) {
    return [createNote(result.command)];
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
  if (result) {
    const container = getElement("result");
    container.replaceChildren(...createResultView(container.offsetWidth - 16, container.offsetHeight - 4));
  }
}

function summarizeResult({ rows, truncated, elapsed_ms: elapsedMillis }) {
  const count = rows.length.toLocaleString("en");
  return truncated
    ? `More than ${count} rows. To export them all, use loglake sql --format csv.`
    : `${count} ${rows.length === 1 ? "row" : "rows"} in ${elapsedMillis.toLocaleString("en")} ms`;
}

function setRunningRequest(requestId) {
  runningRequestId = requestId;
  getElement("run").disabled = requestId !== null;
  getElement("cancel").hidden = requestId === null;
}

  }
  setRunningRequest(crypto.getRandomValues(new Uint32Array(4)).join("-"));
  result = null;
  showError("query-error", null);
  getElement("result").replaceChildren();
  getElement("summary").textContent = "Running…";
  try {
    result = await runQuery(sql, { max_rows: MAX_FETCHED_ROWS, request_id: runningRequestId });
    getElement("summary").textContent = summarizeResult(result);
    if (result.command !== "SELECT") {
      await loadSchema();
    }
  } catch (error) {
    getElement("summary").textContent = "";
    showError("query-error", error);
    if (error.position) {
      const index = offset + [...sql].slice(0, error.position - 1).join("").length;
      editor.focus();
      editor.setSelectionRange(index, index);
    }
  } finally {
    setRunningRequest(null);
    renderResult();
  }
}

function exportCsv() {
  const url = URL.createObjectURL(new Blob([formatCsv(result)], { type: "text/csv" }));
  createElement("a", { href: url, download: "result.csv" }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

function createTableEntry({ name, columns }, index) {
  const previewTable = () => {
    view = "table";
    executeEditorText();
  };
  return createElement(
    "details",
    { open: index === 0 },
    createElement("summary", {}, name),
    ...columns.map((column) =>
      createElement("div", { className: "column" }, column.name, createElement("span", { className: "muted", title: column.type }, column.type)),
    ),
    createElement("button", { type: "button", onclick: previewTable }, "Preview rows"),
  );
}

/** Fills the table list. Throws if the credentials are wrong. */
export async function loadSchema() {
  const { tables } = await callApi("v1/tables");
  getElement("schema").replaceChildren(...(tables.length > 0 ? tables.map(createTableEntry) : [createNote("No tables yet. Run CREATE TABLE.")]));
}

getElement("run").onclick = executeEditorText;
getElement("cancel").onclick = () => callApi("v1/cancel", { request_id: runningRequestId }).catch((error) => showError("query-error", error));
getElement("export").onclick = exportCsv;
getElement("views").onclick = (event) => {
  view = event.target.dataset.view ?? view;
  renderResult();
};
editor.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    executeEditorText();
  }
};
new ResizeObserver(() => view !== "table" && renderResult()).observe(getElement("result"));
renderResult();
