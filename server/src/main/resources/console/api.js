// Calls to the HTTP API. The password is exchanged for a session token and is never stored.

/** @typedef {{name: string, type: string}} Column */
/** @typedef {{level_column: number, step_count: number, count_columns: number[], group_columns: number[]}} FunnelLayout */
/** @typedef {{columns: Column[], rows: (string|null)[][], command: string, truncated: boolean, elapsed_ms: number, funnel?: FunnelLayout, write_token?: string}} Result */

const CANCEL_RETRY_MILLIS = 250;
const SESSION_STORAGE_KEY = "loglake-session";

/** What to do about an error that has no hint of its own, by SQLSTATE. */
const DEFAULT_HINTS = {
  "0A000": "Rewrite the statement; docs/reference/sql.md lists the supported SQL.",
  22012: "Divide by nullif(divisor, 0) to get NULL instead.",
  "22P02": "Use try_cast(value AS type) to get NULL for such values.",
  "28P01": "Check the user name and password. If the password was changed or the session has expired, reload the page and sign in again.",
  42501: "Ask an administrator to grant the privilege or to run the statement.",
  42601: "Check the text at the cursor.",
  42703: "The table list shows the columns. Text values need single quotes.",
  42803: "Add the column to GROUP BY, or use it in an aggregate function.",
  42883: "Check the name and cast the arguments; docs/reference/functions.md lists the functions.",
  "42P01": "The table list shows the tables and views that you can read.",
  53000: "The cluster is busy. Run the statement again in a few seconds.",
  53200: "Read a shorter time range, or group by fewer distinct values.",
  58030: "Check the status page for nodes that are down, then run the statement again.",
};

/** The errors that a resent copy of a write can receive, or that leave its outcome open. So does a missing answer. */
const UNKNOWN_OUTCOME_STATES = new Set([undefined, "28000", "28P01", "53000", "57P01", "58030"]);
const UNKNOWN_OUTCOME_HINT =
  "The statement may have taken effect. Before you repeat it, check that the status page no longer lists it, and query what it would have changed.";

let authorization = "";
const runningRequestIds = new Set();

/** Stores a session token for all tabs. Throws if the credentials are wrong. */
export async function createSession(user, password) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  const { token } = await callApi("v1/session", {}, { headers: { Authorization: `Basic ${credentials}` } });
  localStorage.setItem(SESSION_STORAGE_KEY, JSON.stringify({ user, token }));
}

/** Authorizes this tab's requests with the stored token. Returns its user name, or null if none is stored. */
export function openSession() {
  const session = JSON.parse(localStorage.getItem(SESSION_STORAGE_KEY));
  authorization = session ? `Session ${session.token}` : "";
  return session?.user ?? null;
}

export function deleteStoredSession() {
  localStorage.removeItem(SESSION_STORAGE_KEY);
}

/** Cancels the running statements, which the server would finish without a client, and removes the token from this tab's memory. */
export function closeSession() {
  for (const requestId of runningRequestIds) {
    callApi("v1/cancel", { request_id: requestId }, { keepalive: true });
  }
  runningRequestIds.clear();
  authorization = "";
}

function throwConnectionError(cause) {
  const hint = "Check the network and that the node is running, or open the console of another query node.";
  throw Object.assign(new Error(`No answer from the query node at ${location.host}.`, { cause }), { hint });
}

/** Sends a GET, or a POST of `body`. A failure throws an Error with the server's fields. */
export async function callApi(path, body, fetchOptions = {}) {
  const response = await fetch(path, {
    ...fetchOptions,
    method: body ? "POST" : "GET",
    headers: { Authorization: authorization, "Content-Type": "application/json", "X-Requested-With": "console", ...fetchOptions.headers },
    body: JSON.stringify(body),
  }).catch(throwConnectionError);
  const content = await response.json().catch(throwConnectionError);
  if (!response.ok) {
    if (!content?.error?.sqlstate) {
      throwConnectionError(new Error(`HTTP status ${response.status}`));
    }
    throw Object.assign(new Error(), content.error, { hint: content.error.hint ?? DEFAULT_HINTS[content.error.sqlstate] });
  }
  return content;
}

export function createRequestId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * Values arrive as text, because a JavaScript number cannot hold every BIGINT.
 * @returns {Promise<Result>}
 */
export function runQuery(sql, options = {}, fetchOptions = {}) {
  const request = { sql, text_values: true, request_id: createRequestId(), ...options };
  runningRequestIds.add(request.request_id);
  return callApi("v1/query", request, fetchOptions)
    .catch((error) => {
      // The server would finish a query whose result nobody can receive. The caller reports `error` either way.
      if (!error.sqlstate && !request.write_token) {
        callApi("v1/cancel", { request_id: request.request_id }).catch(() => {});
      }
      throw error;
    })
    .finally(() => runningRequestIds.delete(request.request_id));
}

/**
 * Runs a write with the token that `runQuery` returned for it under `at_most_once`. A browser resends a request whose
 * connection closes, and the server recognizes the copy by the token.
 * @returns {Promise<Result>}
 */
export function runWrite(sql, requestId, writeToken) {
  return runQuery(sql, { request_id: requestId, write_token: writeToken }).catch((error) => {
    throw UNKNOWN_OUTCOME_STATES.has(error.sqlstate) ? Object.assign(error, { hint: UNKNOWN_OUTCOME_HINT }) : error;
  });
}

/** Repeats until the server knows `requestId`, because a cancellation can overtake its statement. */
export async function cancelRequest(requestId) {
  while (runningRequestIds.has(requestId) && !(await callApi("v1/cancel", { request_id: requestId })).canceled) {
    await new Promise((resolve) => setTimeout(resolve, CANCEL_RETRY_MILLIS));
  }
}

/** @param {Column} column */
export function isNumeric(column) {
  return /^(INTEGER|BIGINT|DOUBLE PRECISION|NUMERIC|DECIMAL\(.*\))$/.test(column.type);
}
