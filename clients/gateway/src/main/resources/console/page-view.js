import { createButton, createElement } from "./dom.js";
import { createAlert, createNotice } from "./widgets.js";

/** Refreshing takes at most this share of the time, however large the page is. */
const MAX_REFRESH_SHARE = 0.1;
/** Offers expire and loans mature without a new block. */
const MAX_AGE_MS = 30_000;

/**
 * Shows a page, and keeps it current. Once the user has sorted, selected or typed in it, it offers a
 * refresh instead of discarding that.
 */
export class PageView {
  main = createElement("main");
  notice = createElement("div", { class: "page-notice" });
  #controller = new AbortController();
  /** @type {(signal: AbortSignal) => Promise<Node[]>} */
  #renderPage = async () => [];
  /** @type {string | undefined} */
  #knownHeight;
  /** @type {string | undefined} */
  #renderedHeight;
  #isRefreshable = false;
  #isModified = false;
  #noticeText = "";
  #renderedMs = 0;
  #nextRefreshMs = 0;

  constructor() {
    for (const type of ["focusin", "click"]) {
      this.main.addEventListener(type, ({ target }) => {
        this.#isModified ||=
          target instanceof Element && target.matches("input, select, th button, .more");
      });
    }
  }

  /** @param {(signal: AbortSignal) => Promise<Node[]>} renderPage @param {boolean} isRefreshable */
  showPage(renderPage, isRefreshable) {
    this.#renderPage = renderPage;
    this.#isRefreshable = isRefreshable;
    this.#isModified = false;
    this.#showNotice("");
    this.main.replaceChildren(createElement("p", { class: "empty" }, "Loading…"));
    this.#loadContent();
  }

  /** @param {string | undefined} height @param {string | undefined} outage */
  updateState(height, outage) {
    this.#knownHeight = outage ? undefined : height;
    const isStale =
      this.#isRefreshable &&
      (height !== this.#renderedHeight || Date.now() - this.#renderedMs > MAX_AGE_MS);
    if (outage) {
      this.#showNotice(`${outage} Ledger data is unavailable or out of date.`);
    } else if (isStale && this.#isModified) {
      this.#showNotice(
        "This page may be out of date. ",
        createButton("Refresh", () => this.showPage(this.#renderPage, true)),
      );
    } else {
      this.#showNotice("");
      if (isStale && Date.now() >= this.#nextRefreshMs && !document.hidden) {
        this.#loadContent();
      }
    }
  }

  async #loadContent() {
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const [startMs, height] = [Date.now(), this.#knownHeight];
    this.#nextRefreshMs = Infinity;
    const content = await this.#renderPage(signal).catch((error) => [createAlert(error)]);
    if (signal.aborted) {
      return;
    }
    this.#nextRefreshMs = startMs + (Date.now() - startMs) / MAX_REFRESH_SHARE;
    if (height === undefined) {
      // The time was spent waiting for a peer, and not on its work.
      this.#nextRefreshMs = 0;
    }
    if (!this.#isModified) {
      [this.#renderedMs, this.#renderedHeight] = [startMs, height];
      // An unchanged page keeps its scroll positions and its text selection.
      if (
        content.length !== this.main.childNodes.length ||
        content.some((node, index) => !node.isEqualNode(this.main.childNodes.item(index)))
      ) {
        this.main.replaceChildren(...content);
      }
      document.title = `${this.main.querySelector("h1")?.textContent ?? "Error"} · Wuhollow Ledger`;
    }
  }

  /** @param {string} text @param {Content} [action] */
  #showNotice(text, action) {
    if (text !== this.#noticeText) {
      this.#noticeText = text;
      this.notice.replaceChildren(text && createNotice(text, action));
    }
  }
}
