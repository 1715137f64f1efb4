import { callApi, runQuery } from "./api.js";
import { createElement, createNote, createTable, getElement, showError } from "./elements.js";

const RUNNING_QUERIES_SQL = `SELECT pid, node_id, user_name, elapsed_ms, rows_scanned, sql_text, query_id FROM system.recent_queries
  WHERE state = 'running' AND coalesce(sql_text, '') NOT IN ($1, $2) ORDER BY elapsed_ms DESC LIMIT 1000`;
const CACHE_HITS_SQL = "SELECT sum(cache_hits)::float8 / nullif(sum(cache_hits + cache_misses), 0) FROM system.queries";
const CANCEL_SQL = "SELECT pg_cancel_backend(pid) FROM system.recent_queries WHERE query_id = $1 AND state = 'running'";
const UNKNOWN = "–";
const TIMEOUT_SECONDS = 10;
const TIMEOUT_MESSAGE = `No status within ${TIMEOUT_SECONDS} s: this node does not answer, or the catalog has no majority. Check the catalog nodes, or open the console of another query node.`;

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

/** The nodes that are down are the first rows of the list. */
function highlightDownNodes(downNodes) {
  const rows = getElement("status-nodes").querySelectorAll("tbody tr");
  downNodes.forEach((_, index) => rows[index].classList.add("down"));
  getElement("tiles").lastChild.classList.toggle("down", downNodes.length > 0);
  const message = `Down: ${downNodes.map((node) => node.id).join(", ")}.`;
  const hint = "Read the node's log and start it again. docs/operations/operations.md describes how to replace a node.";
  showError("down-nodes", downNodes.length > 0 ? { message, hint } : null);
}

function renderStatus({ tables, nodes }, queries, { rows: [[cacheHitRatio]] }) {
  const add = (left, right) => left + right;
  const downNodes = nodes.filter((node) => node.state === "down");
  getElement("tiles").replaceChildren(
    createTile("Freshness", formatAge(combineField(tables, "freshness_ms", Math.max)), "age of the oldest waiting record"),
    createTile("Lag", formatCount(combineField(tables, "lag_records", add)), "records not yet saved"),
    createTile("Files", formatCount(combineField(tables, "file_count", add)), "live in all tables"),
    createTile("Cache hits", formatPercent(cacheHitRatio), "of recent queries"),
    createTile("Running queries", formatCount(queries.rows.length), "on all nodes"),
    createTile("Nodes", `${nodes.length - downNodes.length} of ${nodes.length}`, "are up"),
  );
  const tableFields = [
    ["Table", false, (table) => table.name],
    ["Rows", true, (table) => formatCount(table.row_count)],
    ["Rejected", true, (table) => formatCount(table.rejected_records)],
    ["Files", true, (table) => formatCount(table.file_count)],
    ["Freshness", true, (table) => formatAge(table.freshness_ms)],
    ["Lag", true, (table) => formatCount(table.lag_records)],
    ["Partition skew", true, (table) => (table.partition_skew === null ? UNKNOWN : `${table.partition_skew.toFixed(2)}× mean`)],
    ["Hottest bucket", true, (table) => formatPercent(table.hottest_bucket_share)],
    ["Ingest", false, (table) => table.problem ?? "ok"],
  ];
  renderList("status-tables", tables, tableFields, "No tables yet.");
  getElement("status-tables").querySelectorAll("tbody tr").forEach((row, index) => row.classList.toggle("down", Boolean(tables[index].problem)));
  const nodeFields = ["id", "roles", "state", "zone", "address", "cores"].map((field) => [
    field === "id" ? "Node" : field[0].toUpperCase() + field.slice(1),
    field === "cores",
    (node) => String(node[field]),
  ]);
  renderList("status-nodes", [...new Set([...downNodes, ...nodes])], nodeFields, "No nodes.");
  highlightDownNodes(downNodes);
  getElement("status-queries").replaceChildren(queries.rows.length > 0 ? createQueryTable(queries) : createNote("None."));
}

export function clearStatus() {
  for (const id of ["tiles", "status-tables", "status-queries", "status-nodes"]) {
    getElement(id).replaceChildren();
  }
  showError("down-nodes", null);
}

export async function refreshStatus() {
  const fetchOptions = { signal: AbortSignal.timeout(TIMEOUT_SECONDS * 1000) };
  try {
    const responses = await Promise.all([
      callApi("v1/status", undefined, fetchOptions),
      runQuery(RUNNING_QUERIES_SQL, { parameters: [RUNNING_QUERIES_SQL, CACHE_HITS_SQL] }, fetchOptions),
      runQuery(CACHE_HITS_SQL, {}, fetchOptions),
    ]);
    renderStatus(...responses);
    showError("status-error", null);
  } catch (error) {
    // The previous figures would pass for current ones.
    clearStatus();
    showError("status-error", fetchOptions.signal.aborted ? { message: TIMEOUT_MESSAGE } : error);
  }
}
