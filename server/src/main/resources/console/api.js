// Calls to the HTTP API. The credentials live in this page's memory only.

/** @typedef {{name: string, type: string}} Column */
/** @typedef {{columns: Column[], rows: (string|null)[][], command: string, truncated: boolean, elapsed_ms: number}} Result */

let authorization = "";
const runningRequestIds = new Set();

/** @param {string} user @param {string} password */
export function setCredentials(user, password) {
  authorization = `Basic ${btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)))}`;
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

/**
 * Values arrive as text, because a JavaScript number cannot hold every BIGINT.
 * @returns {Promise<Result>}
 */
export function runQuery(sql, options = {}) {
  return callApi("v1/query", { sql, text_values: true, ...options });
}

/** @param {Column} column */
export function isNumeric(column) {
  return /^(INTEGER|BIGINT|DOUBLE PRECISION|NUMERIC|DECIMAL\(.*\))$/.test(column.type);
}
