import { callApi, runQuery } from "./api.js";
import { createElement, createNote, createTable, getElement, showError } from "./elements.js";

const RUNNING_QUERIES_SQL = `SELECT pid, node_id, user_name, elapsed_ms, rows_scanned, sql_text, query_id FROM system.recent_queries
const CACHE_HITS_SQL = "SELECT sum(cache_hits)::float8 / nullif(sum(cache_hits + cache_misses), 0) FROM system.recent_queries";
const CANCEL_SQL = "SELECT pg_cancel_backend(pid) FROM system.recent_queries WHERE query_id = $1 AND state = 'running'";
const UNKNOWN = "–";

function formatCount(count) {
  return count === null ? UNKNOWN : count.toLocaleString("en");
}

function formatPercent(fraction) {
  return fraction === null ? UNKNOWN : `${(100 * fraction).toFixed(1)}%`;
}

function formatAge(millis) {
  if (millis === null) {
    return UNKNOWN;
  }
  if (millis === 0) {
    return "up to date";
  }
  return millis < 120_000 ? `≤ ${millis / 1000} s` : `≤ ${(millis / 60_000).toLocaleString("en")} min`;
}

/** Combines one field of all tables; the result is null if any value is. */
function combineField(tables, field, combine) {
  return tables.some((table) => table[field] === null) ? null : tables.reduce((total, table) => combine(total, table[field]), 0);
}

function createTile(title, value, caption) {
  return createElement(
    "div",
    { className: "card" },
    title,
    createElement("strong", {}, value),
    createElement("span", { className: "muted" }, caption),
  );
}

/** `fields` holds [header, isNumber, getText] for each column. */
function renderList(id, items, fields, emptyText) {
  const columns = fields.map(([name, isNumber]) => ({ name, type: isNumber ? "NUMERIC" : "VARCHAR" }));
  const rows = items.map((item) => fields.map(([, , getText]) => getText(item)));
  getElement(id).replaceChildren(rows.length > 0 ? createTable(columns, rows) : createNote(emptyText));
}

function cancelQuery(queryId) {
  runQuery(CANCEL_SQL, { parameters: [queryId] }).then(refreshStatus, (error) => showError("status-error", error));
}

/** A user may cancel exactly the queries whose text is visible to that user. */
function createQueryTable({ columns, rows }) {
  const table = createTable(columns, rows);
  table.tHead.rows[0].prepend(createElement("th", {}));
  for (const [index, row] of rows.entries()) {
    const [sqlText, queryId] = row.slice(-2);
    const button = createElement("button", { disabled: sqlText === null, onclick: () => cancelQuery(queryId) }, "Cancel");
    table.tBodies[0].rows[index].prepend(createElement("td", {}, button));
  }
  return table;
}

function renderStatus({ tables, nodes }, queries, { rows: [[cacheHitRatio]] }) {
  const add = (left, right) => left + right;
  getElement("tiles").replaceChildren(
    createTile("Freshness", formatAge(combineField(tables, "freshness_ms", Math.max)), "age of the oldest waiting record"),
    createTile("Lag", formatCount(combineField(tables, "lag_records", add)), "records not yet saved"),
    createTile("Files", formatCount(combineField(tables, "file_count", add)), "live in all tables"),
    createTile("Cache hits", formatPercent(cacheHitRatio), "of recent queries"),
    createTile("Running queries", formatCount(queries.rows.length), "on all nodes"),
    createTile("Nodes", `${nodes.filter((node) => node.state !== "down").length} of ${nodes.length}`, "are up"),
  );
  const tableFields = [
    ["Table", false, (table) => table.name],
    ["Rows", true, (table) => formatCount(table.row_count)],
    ["Files", true, (table) => formatCount(table.file_count)],
    ["Freshness", true, (table) => formatAge(table.freshness_ms)],
    ["Lag", true, (table) => formatCount(table.lag_records)],
    ["Partition skew", true, (table) => (table.partition_skew === null ? UNKNOWN : `${table.partition_skew.toFixed(2)}× mean`)],
    ["Hottest bucket", true, (table) => formatPercent(table.hottest_bucket_share)],
    ["Ingest", false, (table) => table.problem ?? "ok"],
  ];
  renderList("status-tables", tables, tableFields, "No tables yet.");
  const nodeFields = ["id", "roles", "state", "zone", "address", "cores"].map((field) => [
    field === "id" ? "Node" : field[0].toUpperCase() + field.slice(1),
    field === "cores",
    (node) => String(node[field]),
  ]);
  renderList("status-nodes", nodes, nodeFields, "No nodes.");
  getElement("status-queries").replaceChildren(queries.rows.length > 0 ? createTable(queries.columns, queries.rows) : createNote("None."));
}

export async function refreshStatus() {
  try {
    renderStatus(...(await Promise.all([callApi("v1/status"), runQuery(RUNNING_QUERIES_SQL), runQuery(CACHE_HITS_SQL)])));
    showError("status-error", null);
  } catch (error) {
    showError("status-error", error);
  }
}
