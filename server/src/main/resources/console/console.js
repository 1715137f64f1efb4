// Sign-in and navigation.
import { setCredentials } from "./api.js";
import { getElement, showError } from "./elements.js";
import { deleteHistory, openHistory } from "./history.js";
import { loadSchema } from "./query-page.js";
import { refreshStatus } from "./status-page.js";

const STATUS_INTERVAL_MILLIS = 3000;

function showPage() {
  const current = location.hash === "#status" ? "status" : "query";
  for (const page of ["query", "status"]) {
    getElement(`${page}-page`).hidden = page !== current;
    getElement(`${page}-link`).ariaCurrent = page === current;
  }
  if (current === "status") {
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
  setTimeout(pollStatus, STATUS_INTERVAL_MILLIS);
  openHistory(getElement("user").value);
}

getElement("sign-in-page").onsubmit = signIn;
getElement("sign-out").onclick = () => {
  try {
    deleteHistory();
  } finally {
    location.reload();
  }
};
