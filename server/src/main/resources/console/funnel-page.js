// The funnel builder: runs the form's definition, and keeps the last run in the URL fragment.
import { runQuery } from "./api.js";
import { downloadCsv, MAX_EXPORTED_ROWS } from "./csv.js";
import { createButton, createElement, createNote, getElement, showError } from "./elements.js";
import { decodeLink, describeField, encodeLink } from "./funnel-definition.js";
import { clearForm, getDefinition, renderForm, setDefinition } from "./funnel-form.js";
import { compileFunnel, formatBreakdownSql, formatConversionSql, formatDurationsSql, formatTimelineSql, formatUsersSql } from "./funnel-sql.js";
import { createStepList, createTimeline, showDurations } from "./funnel-views.js";
import { QueryPanel } from "./query-panel.js";
import { addSchemaListener, findRelation, loadSchema } from "./schema.js";

const MAX_GROUP_COUNT = 12;
const SERIES_COLOR_COUNT = 8;
const MAX_LISTED_USERS = 200;
const MAX_TIMELINE_EVENTS = 2_000;
const LINK_PREFIX = "#funnel?";

const panels = ["conversion", "breakdown", "users", "timeline"].map((name) => new QueryPanel(`funnel-${name}`));
const [conversionPanel, breakdownPanel, usersPanel, timelinePanel] = panels;
/** The result of `compileFunnel` for the displayed run, or null. Later edits of the form do not change it. */
let funnel = null;
/** @type {import("./funnel-definition.js").Selection} */
let selection = {};
let runNumber = 0;

function updateOutdatedMark() {
  getElement("funnel-outdated").hidden = funnel === null || JSON.stringify(funnel.definition) === JSON.stringify(getDefinition());
}

function updateLink() {
  const link = getElement("funnel-link");
  link.href = LINK_PREFIX + encodeLink(funnel.definition, selection);
  getElement("funnel-url").value = location.origin + location.pathname + link.hash;
  getElement("funnel-copy").textContent = "Copy link";
  if (location.hash.startsWith("#funnel")) {
    history.replaceState(null, "", link.hash);
  }
}

function describeValue(value) {
  return value === null ? "(not set)" : value || "(empty)";
}

function loadConversion() {
  const { definition, range } = funnel;
  return conversionPanel.loadContent(`Conversion of ${definition.userColumn} within ${definition.windowSize} ${definition.windowUnit}`, async (body, runStatement) => {
    body.append(createNote(range.description));
    const counts = (await runStatement(formatConversionSql(funnel))).rows[0].map(Number);
    if (counts[0] === 0) {
      body.append(createNote("No user reached step 1. Check its values and the filters, or choose a longer time range."));
      return;
    }
    const stepList = createStepList(definition.steps, counts, (level) => selectUsers({ level }));
    body.append(stepList);
    showDurations(stepList, (await runStatement(formatDurationsSql(funnel))).rows[0]);
  });
}

function loadBreakdown() {
  const { breakdown, steps } = funnel.definition;
  return breakdownPanel.loadContent(`By ${describeField(breakdown)}`, async (body, runStatement) => {
    const { rows } = await runStatement(formatBreakdownSql(funnel, MAX_GROUP_COUNT + 1));
    const limitNote = rows.length > MAX_GROUP_COUNT ? ` Showing the ${MAX_GROUP_COUNT} values with the most users.` : "";
    body.append(createNote(`Each funnel uses only the events with its value, so a user can be in several.${limitNote}`));
    const stepListsByGroup = new Map();
    for (const [index, row] of rows.slice(0, MAX_GROUP_COUNT).entries()) {
      const group = row.at(-1);
      const stepList = createStepList(steps, row.slice(0, -1).map(Number), (level) => selectUsers({ level, group }));
      stepList.classList.replace("series-0", `series-${(index + 1) % SERIES_COLOR_COUNT}`);
      stepListsByGroup.set(group, stepList);
      body.append(createElement("h3", { className: group ? "" : "null" }, describeValue(group)), stepList);
    }
    if (rows.length > 0) {
      const durations = await runStatement(formatDurationsSql(funnel, [...stepListsByGroup.keys()]));
      durations.rows.forEach((row) => showDurations(stepListsByGroup.get(row.at(-1)), row));
    }
  });
}

function loadUsers({ isExport = false } = {}) {
  const { level, group } = selection;
  const outcome = level === funnel.steps.length ? "Converted" : `Dropped out after step ${level}`;
  const title = group === undefined || funnel.breakdown === null ? outcome : `${outcome}, ${describeField(funnel.definition.breakdown)}: ${describeValue(group)}`;
  return usersPanel.loadContent(title, async (body, runStatement) => {
    const result = await runStatement(formatUsersSql(funnel, selection, (isExport ? MAX_EXPORTED_ROWS : MAX_LISTED_USERS) + 1));
    const buttons = result.rows.slice(0, MAX_LISTED_USERS).map(([user]) => createButton(describeValue(user), () => selectTimeline(user)));
    const limitNote = result.rows.length > MAX_LISTED_USERS ? `Showing the first ${MAX_LISTED_USERS}. ` : "";
    body.append(
      createNote(buttons.length > 0 ? `${limitNote}Select a value of ${funnel.definition.userColumn} for its timeline.` : "No users."),
      createElement("div", { className: "user-list" }, ...buttons),
      createButton("Export CSV", () => loadUsers({ isExport: true }), { id: "export-users", disabled: buttons.length === 0 }),
    );
    if (result.rows.length > MAX_EXPORTED_ROWS) {
      throw new RangeError(`More than ${MAX_EXPORTED_ROWS.toLocaleString("en")} users. Run the SQL without its LIMIT with loglake sql --format csv.`);
    }
    if (isExport) {
      downloadCsv(result, "users.csv");
    }
  });
}

function loadTimeline() {
  return timelinePanel.loadContent(`Timeline of ${funnel.definition.userColumn} ${describeValue(selection.user)}`, async (body, runStatement) => {
    const { rows } = await runStatement(formatTimelineSql(funnel, selection.user, MAX_TIMELINE_EVENTS + 1));
    const note =
      rows.length > MAX_TIMELINE_EVENTS
        ? `Showing the first ${MAX_TIMELINE_EVENTS.toLocaleString("en")} events. For later ones, choose a time range that starts later.`
        : `${rows.length.toLocaleString("en")} ${rows.length === 1 ? "event" : "events"} in the time range.`;
    body.append(createNote(note), createTimeline(funnel, rows.slice(0, MAX_TIMELINE_EVENTS)));
  });
}

/** Scrolls to `element` now, and again when `loading` has given it its final height. */
async function scrollToElement(element, loading) {
  element.scrollIntoView({ block: "nearest" });
  await loading;
  element.scrollIntoView({ block: "nearest" });
}

function selectUsers(newSelection) {
  selection = newSelection;
  updateLink();
  timelinePanel.clearContent();
  scrollToElement(usersPanel.element, loadUsers());
}

function selectTimeline(user) {
  selection.user = user;
  updateLink();
  scrollToElement(timelinePanel.element, loadTimeline());
}

function clearResults() {
  runNumber++;
  funnel = null;
  selection = {};
  panels.forEach((panel) => panel.clearContent());
  showError("funnel-error", null);
  getElement("funnel-link").href = "#funnel";
  getElement("funnel-url").value = "";
  getElement("timeline-user").value = "";
  getElement("funnel-actions").hidden = true;
  getElement("funnel-help").hidden = true;
  updateOutdatedMark();
}

function showHelp(text) {
  Object.assign(getElement("funnel-help"), { hidden: false, textContent: text });
}

function showRunError(error) {
  clearResults();
  showError("funnel-error", error);
  getElement("funnel-error").scrollIntoView({ block: "nearest" });
}

/** Compiles `definition` with the current schema and the server's clock. */
async function prepareFunnel(definition) {
  const [{ rows }] = await Promise.all([runQuery("SELECT extract(epoch FROM now())"), loadSchema()]);
  const relation = findRelation(definition.table);
  if (!relation) {
    throw new RangeError(`The table "${definition.table}" does not exist, or you may not read it. An administrator can run GRANT SELECT.`);
  }
  return compileFunnel(relation, definition, Math.ceil(Number(rows[0][0])) * 1000);
}

async function runFunnel(initialSelection) {
  clearResults();
  showHelp("Running…");
  const ownRunNumber = runNumber;
  const [outcome] = await Promise.allSettled([prepareFunnel(structuredClone(getDefinition()))]);
  if (ownRunNumber !== runNumber) {
    return;
  }
  if (outcome.status === "rejected") {
    showRunError(outcome.reason);
    return;
  }
  funnel = outcome.value;
  selection = initialSelection;
  updateLink();
  updateOutdatedMark();
  getElement("funnel-help").hidden = true;
  getElement("funnel-actions").hidden = false;
  getElement("timeline-user").placeholder = funnel.definition.userColumn;
  loadConversion();
  if (funnel.breakdown !== null) {
    loadBreakdown();
  }
  if (selection.level !== undefined) {
    loadUsers();
  }
  if (selection.user !== undefined) {
    loadTimeline();
  }
  getElement("funnel-output").scrollIntoView();
}

/** Runs the funnel of the URL fragment, unless it is already displayed. */
export function showFunnelPage() {
  renderForm();
  if (location.hash.startsWith(LINK_PREFIX) && location.hash !== getElement("funnel-link").hash) {
    try {
      const link = decodeLink(location.hash.slice(LINK_PREFIX.length));
      setDefinition(link.definition);
      runFunnel(link.selection);
    } catch (error) {
      showRunError(error);
    }
  }
}

/** Removes everything that the user has typed or read. */
export function clearFunnelPage() {
  clearResults();
  clearForm();
  showHelp("Choose the steps, then press Run.");
}

addSchemaListener(() => !getElement("funnel-page").hidden && renderForm());
getElement("funnel-fields").addEventListener("edit", updateOutdatedMark);
getElement("funnel-output").addEventListener("loadchange", () => {
  getElement("funnel-cancel").hidden = !panels.some((panel) => panel.isLoading());
});
getElement("funnel-cancel").onclick = () => panels.forEach((panel) => panel.cancelLoad());
getElement("funnel-form").onsubmit = (event) => {
  event.preventDefault();
  if (getDefinition() !== null) {
    runFunnel({});
  }
};
getElement("timeline-form").onsubmit = (event) => {
  event.preventDefault();
  selectTimeline(getElement("timeline-user").value);
};
getElement("funnel-copy").onclick = (event) => {
  getElement("funnel-url").select();
  // navigator.clipboard does not exist over plain HTTP.
  if (document.execCommand("copy")) {
    event.target.textContent = "Copied";
  }
};
clearFunnelPage();
