// Sign-in and navigation.
import { closeSession, createSession, deleteStoredSession, openSession } from "./api.js";
import { getElement, showError } from "./elements.js";
import { clearFunnelPage, showFunnelPage } from "./funnel-page.js";
import { closeHistory, deleteHistory, openHistory } from "./history.js";
import { clearQueryPage } from "./query-page.js";
import { clearSchema, loadSchema, refreshSchema } from "./schema.js";
import { clearStatus, refreshStatus } from "./status-page.js";

const STATUS_INTERVAL_MILLIS = 3000;
const PAGES = ["query", "funnel", "status"];

const signOutChannel = new BroadcastChannel("sign-out");

function showPage() {
  const current = PAGES.find((page) => location.hash.split("?")[0] === `#${page}`) ?? "query";
  for (const page of PAGES) {
    getElement(`${page}-page`).hidden = page !== current;
    getElement(`${page}-link`).ariaCurrent = page === current;
  }
  if (current === "status") {
    clearStatus();
    refreshStatus();
  } else if (current === "funnel") {
    showFunnelPage();
  }
}

async function pollStatus() {
  if (!getElement("status-page").hidden && !document.hidden) {
    await refreshStatus();
  }
  setTimeout(pollStatus, STATUS_INTERVAL_MILLIS);
}

/** Opens the console with the stored session, or shows the sign-in page. */
async function openConsole() {
  const user = openSession();
  getElement("sign-in-page").hidden = user !== null;
  if (user === null) {
    return;
  }
  try {
    await loadSchema();
  } catch (error) {
    if (error.sqlstate === "28P01") {
      deleteStoredSession();
    }
    closeConsole();
    getElement("user").value = user;
    showError("sign-in-error", error.sqlstate === "28P01" ? { message: "Your session has ended. Sign in again." } : error);
    return;
  }
  getElement("navigation").hidden = false;
  getElement("current-user").textContent = user;
  window.onhashchange = showPage;
  showPage();
  openHistory(user);
}

async function signIn(event) {
  event.preventDefault();
  try {
    await createSession(getElement("user").value, getElement("password").value);
  } catch (error) {
    showError("sign-in-error", error);
    return;
  }
  getElement("password").value = "";
  showError("sign-in-error", null);
  await openConsole();
}

/** Needs no response from the node. */
function closeConsole() {
  closeSession();
  closeHistory();
  clearSchema();
  clearQueryPage();
  clearFunnelPage();
  clearStatus();
  window.onhashchange = null;
  for (const id of ["navigation", ...PAGES.map((page) => `${page}-page`)]) {
    getElement(id).hidden = true;
  }
  getElement("sign-in-page").hidden = false;
}

function signOutAndDeleteHistory() {
  try {
    deleteStoredSession();
    deleteHistory();
  } finally {
    closeConsole();
    // The fragment can hold the values of a funnel's filters.
    history.replaceState(null, "", location.pathname);
    // Also discards the undo history and the responses in transit.
    location.reload();
  }
}

getElement("sign-in-page").onsubmit = signIn;
getElement("sign-out").onclick = () => {
  signOutChannel.postMessage(null);
  signOutAndDeleteHistory();
};
signOutChannel.onmessage = signOutAndDeleteHistory;
// The browser's back/forward cache would restore a signed-in page.
addEventListener("pagehide", closeConsole);
addEventListener("pageshow", (event) => event.persisted && openConsole());
addEventListener("focus", refreshSchema);
getElement("refresh-schema").onclick = refreshSchema;
openConsole();
pollStatus();
