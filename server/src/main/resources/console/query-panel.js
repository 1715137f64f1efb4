import { cancelRequest, createRequestId, runQuery } from "./api.js";
import { createButton, createElement, createNote, getElement, showError } from "./elements.js";
import { appendStatement } from "./history.js";

function openInEditor(sql) {
  // A hidden editor cannot take the focus.
  addEventListener("hashchange", () => appendStatement(sql), { once: true });
  location.hash = "#query";
}

/** A section of a page that runs statements one after another, and shows their progress, SQL and errors. */
export class QueryPanel {
  /** @type {{requestId: string|null}|null} */
  #currentLoad = null;

  constructor(id) {
    this.element = getElement(id);
  }

  isLoading() {
    return this.#currentLoad !== null;
  }

  #setLoad(load) {
    this.#currentLoad = load;
    this.element.ariaBusy = load !== null;
    this.element.dispatchEvent(new Event("loadchange", { bubbles: true }));
  }

  cancelLoad() {
    const load = this.#currentLoad;
    if (load !== null) {
      cancelRequest(load.requestId).catch((error) => load === this.#currentLoad && showError(`${this.element.id}-error`, error));
    }
  }

  clearContent() {
    this.cancelLoad();
    this.#setLoad(null);
    this.element.replaceChildren();
  }

  /**
   * Replaces the content and cancels the previous load.
   * @param {string} title
   * @param {(body: HTMLElement, runStatement: (sql: string) => Promise<import("./api.js").Result>) => Promise<void>} renderBody
   */
  async loadContent(title, renderBody) {
    this.clearContent();
    const load = { requestId: null };
    const body = createElement("div", {});
    const progress = createNote("Running…");
    const errorMessage = createElement("p", { id: `${this.element.id}-error`, className: "error", role: "alert", hidden: true });
    const statements = createElement("details", { className: "statements" }, createElement("summary", { className: "muted" }, "SQL"));
    const runStatement = async (sql) => {
      statements.append(createElement("pre", {}, sql), createButton("Open in the editor", () => openInEditor(sql), { className: "link" }));
      load.requestId = createRequestId();
      const result = await runQuery(sql, { request_id: load.requestId });
      if (load !== this.#currentLoad) {
        throw new DOMException("A newer load has replaced this one.", "AbortError");
      }
      return result;
    };
    this.element.append(createElement("h2", {}, title), body, progress, errorMessage, statements);
    this.#setLoad(load);
    const [outcome] = await Promise.allSettled([renderBody(body, runStatement)]);
    if (load === this.#currentLoad) {
      progress.remove();
      showError(errorMessage.id, outcome.reason);
      this.#setLoad(null);
    }
  }
}
