// The editor's text, kept for each browser tab, and the recent statements, kept in the browser. Both belong to one user.
import { createElement, createNote, getElement } from "./elements.js";

const MAX_STATEMENT_COUNT = 50;
const MAX_STATEMENT_LENGTH = 20_000;
const MAX_DRAFT_LENGTH = 1 << 20;
/** Text that may hold a password is never stored. */
const USER_STATEMENT = /\b(create|alter)\s+(user|role)\b|\bpassword\s*(e?'|\$)/i;

const STORAGE_KEY_PREFIX = "loglake/";

const editor = getElement("sql");
let storageKey = "";

function listStatements() {
  return JSON.parse(localStorage.getItem(storageKey) ?? "[]");
}

function saveDraft() {
  if (storageKey && editor.value.length <= MAX_DRAFT_LENGTH && !USER_STATEMENT.test(editor.value)) {
    sessionStorage.setItem(storageKey, editor.value);
  }
}

/** Appends `sql` to the editor's text and selects it, so that Run executes only that. */
export function appendStatement(sql) {
  const prefix = editor.value.trim() ? `${editor.value.trimEnd()}\n\n` : "";
  editor.value = prefix + sql;
  editor.focus();
  editor.setSelectionRange(prefix.length, editor.value.length);
  editor.scrollTop = editor.scrollHeight;
  editor.dispatchEvent(new Event("input"));
}

function renderHistory() {
  const buttons = listStatements().map((sql) => createElement("button", { type: "button", title: sql, onclick: () => appendStatement(sql) }, sql));
  getElement("history").replaceChildren(...(buttons.length > 0 ? buttons : [createNote("Statements that you run appear here.")]));
}

/** Restores the editor's text and the history of `user`. */
export function openHistory(user) {
  storageKey = STORAGE_KEY_PREFIX + user;
  editor.value = sessionStorage.getItem(storageKey) ?? "";
  renderHistory();
}

export function recordStatement(sql) {
  if (sql && sql.length <= MAX_STATEMENT_LENGTH && !USER_STATEMENT.test(sql)) {
    localStorage.setItem(storageKey, JSON.stringify([...new Set([sql, ...listStatements()])].slice(0, MAX_STATEMENT_COUNT)));
    renderHistory();
  }
}

/** Removes the history from the page, but not from the browser's storage. */
export function closeHistory() {
  storageKey = "";
  getElement("history").replaceChildren();
}

/** Deletes the history of every user, since one whose session expired has not signed out. */
export function deleteHistory() {
  Object.keys(localStorage)
    .filter((key) => key.startsWith(STORAGE_KEY_PREFIX))
    .forEach((key) => localStorage.removeItem(key));
  // A tab whose session expired has a draft but no user.
  sessionStorage.clear();
}

editor.oninput = saveDraft;
