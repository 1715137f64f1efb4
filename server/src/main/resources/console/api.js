// Calls to the HTTP API. The credentials live in this page's memory only.

/** @typedef {{name: string, type: string}} Column */
/** @typedef {{columns: Column[], rows: (string|null)[][], command: string, truncated: boolean, elapsed_ms: number}} Result */

const CANCEL_RETRY_MILLIS = 250;

let authorization = "";
const runningRequestIds = new Set();

/** @param {string} user @param {string} password */
export function setCredentials(user, password) {
  authorization = `Basic ${btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)))}`;
}

/** Cancels the running statements, which the server would finish without a client, and forgets the credentials. */
export function closeSession() {
  for (const requestId of runningRequestIds) {
    callApi("v1/cancel", { request_id: requestId }, { keepalive: true });
  }
  runningRequestIds.clear();
  authorization = "";
}

/** Sends a GET, or a POST of `body`. A failure throws an Error with the server's fields. */
export async function callApi(path, body, fetchOptions = {}) {
  const response = await fetch(path, {
    ...fetchOptions,
    method: body ? "POST" : "GET",
    headers: { Authorization: authorization, "Content-Type": "application/json", "X-Requested-With": "console" },
    body: JSON.stringify(body),
  });
  const content = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(), content.error);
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
  return callApi("v1/query", request, fetchOptions).finally(() => runningRequestIds.delete(request.request_id));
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
