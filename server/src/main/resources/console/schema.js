// The tables and views that the signed-in user may read.
import { callApi } from "./api.js";
import { getElement, showError } from "./elements.js";

/** @typedef {import("./api.js").Column} Column */
/** @typedef {{name: string, sql_name: string, can_select_all: boolean, columns: Column[], isView?: boolean, time_column?: Column, bucket_by?: string, partition_by?: string[]}} Relation */

/** @type {Relation[]|null} */
let relations = null;
let requestCount = 0;
let appliedRequestNumber = 0;
const listeners = [];

export function listRelations() {
  return relations ?? [];
}

export function findRelation(name) {
  return listRelations().find((relation) => relation.name === name);
}

/** Calls `listener` with the relations after each change. */
export function addSchemaListener(listener) {
  listeners.push(listener);
}

export async function loadSchema() {
  const requestNumber = ++requestCount;
  const { tables, views } = await callApi("v1/tables");
  if (requestNumber <= appliedRequestNumber) {
    return;
  }
  appliedRequestNumber = requestNumber;
  const loadedRelations = [...tables, ...views.map((definition) => ({ ...definition, isView: true }))];
  if (JSON.stringify(loadedRelations) !== JSON.stringify(relations)) {
    relations = loadedRelations;
    listeners.forEach((listener) => listener(relations));
  }
}

/** Shows the effect of other clients' DDL and grants. */
export async function refreshSchema() {
  if (!getElement("navigation").hidden) {
    await loadSchema().then(() => showError("schema-error", null), (error) => showError("schema-error", error));
  }
}

/** Also discards the responses in transit. */
export function clearSchema() {
  relations = null;
  appliedRequestNumber = requestCount;
}
