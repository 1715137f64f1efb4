// Sign-in and navigation.
import { closeSession, setCredentials } from "./api.js";
import { getElement, showError } from "./elements.js";
import { closeHistory, deleteHistory, openHistory } from "./history.js";
import { clearQueryPage, loadSchema } from "./query-page.js";
import { clearStatus, refreshStatus } from "./status-page.js";

const STATUS_INTERVAL_MILLIS = 3000;

const signOutChannel = new BroadcastChannel("sign-out");

function showPage() {
  const current = location.hash === "#status" ? "status" : "query";
  for (const page of ["query", "status"]) {
    getElement(`${page}-page`).hidden = page !== current;
    getElement(`${page}-link`).ariaCurrent = page === current;
  }
  if (current === "status") {
    clearStatus();
    refreshStatus();
  }
}

async function pollStatus() {
  if (!getElement("status-page").hidden && !document.hidden) {
    await refreshStatus();
  }
  setTimeout(pollStatus, STATUS_INTERVAL_MILLIS);
}

async function signIn(event) {
  event.preventDefault();
  setCredentials(getElement("user").value, getElement("password").value);
  try {
    await loadSchema();
  } catch (error) {
    showError("sign-in-error", error);
    return;
  }
  getElement("password").value = "";
  getElement("sign-in-page").hidden = true;
  getElement("navigation").hidden = false;
  getElement("current-user").textContent = getElement("user").value;
  window.onhashchange = showPage;
  showPage();
  openHistory(getElement("user").value);
}

/** Needs no response from the node. */
function signOut() {
  closeSession();
  closeHistory();
  clearQueryPage();
  clearStatus();
  window.onhashchange = null;
  for (const id of ["navigation", "query-page", "status-page"]) {
    getElement(id).hidden = true;
  }
  getElement("sign-in-page").hidden = false;
}

function signOutAndDeleteHistory() {
  try {
    deleteHistory();
  } finally {
    signOut();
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
addEventListener("pagehide", signOut);
pollStatus();
