import { createButton, createElement, joinText } from "../ui/dom.js";
import { createAlert, createNotice, createPlaceholder } from "../ui/widgets.js";

/** Refreshing takes at most this share of the time, however large the page is. */
const MAX_REFRESH_SHARE = 0.1;
/** Offers expire and loans mature without a new block. */
const MAX_AGE_MS = 30_000;
/** A page whose refresh takes or waits longer than this says that it may be out of date. */
const MAX_SILENT_DELAY_MS = 10_000;
/** Doubles with each failed load, up to `MAX_AGE_MS`. */
const MIN_RETRY_DELAY_MS = 1_000;
const FOCUSABLE_SELECTOR = "a, button";

/**
 * Shows a page, and keeps it current. Once the user has sorted, selected or typed in it, it offers a
 * refresh instead of discarding that.
 */
export class PageView {
  main = createElement("main");
  notice = createElement("div", { class: "page-notice" });
  /** That of the load in progress. */
  #controller = new AbortController();
  #shownController = new AbortController();
  /** @type {(signal: AbortSignal) => Promise<Node[]>} */
  #renderPage = async () => [];
  /** @type {string | undefined} */
  #knownHeight;
  /** @type {string | undefined} */
  #renderedHeight;
  #isRefreshable = false;
  #isModified = false;
  #noticeText = "";
  /** @type {number | undefined} Set once the page has content. */
  #renderedMs;
  #nextRefreshMs = 0;
  #hasFailed = false;
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  /** @type {number | undefined} Set while a load is in progress. */
  #loadStartMs;

  constructor() {
    for (const type of ["focusin", "click"]) {
      this.main.addEventListener(type, ({ target }) => {
        this.#isModified ||=
          target instanceof Element &&
          target.matches("input, select, th button, .more, .selection button");
      });
    }
  }

  /** @param {(signal: AbortSignal) => Promise<Node[]>} renderPage @param {boolean} isRefreshable */
  showPage(renderPage, isRefreshable) {
    this.#renderPage = renderPage;
    this.#isRefreshable = isRefreshable;
    this.#isModified = false;
    this.#showNotice("");
    this.main.replaceChildren(createPlaceholder("Loading…"));
    this.#renderedMs = undefined;
    this.#retryDelayMs = MIN_RETRY_DELAY_MS;
    this.#shownController.abort();
    this.#loadContent();
  }

  /** @param {string | undefined} height @param {string | undefined} outage */
  updateState(height, outage) {
    this.#knownHeight = outage ? undefined : height;
    if (outage) {
      this.#nextRefreshMs = 0;
      this.#showNotice(`${outage} Ledger data is unavailable or out of date.`);
      return;
    }
    // A page that polls removes its own alert.
    this.#hasFailed &&= this.#hasAlert();
    const isStale = this.#isStale();
    if (isStale && (this.#hasUserState() || this.#isRefreshDelayed())) {
      this.#showNotice(
        "This page may be out of date. ",
        createButton("Refresh", () => this.showPage(this.#renderPage, this.#isRefreshable)),
      );
    } else {
      this.#showNotice("");
    }
    const isDue = this.#loadStartMs === undefined && Date.now() >= this.#nextRefreshMs;
    if (isStale && isDue && !this.#hasUserState() && !document.hidden) {
      this.#loadContent();
    }
  }

  #isStale() {
    if (this.#renderedMs === undefined) {
      return false;
    }
    const isOld =
      this.#knownHeight !== this.#renderedHeight || Date.now() - this.#renderedMs > MAX_AGE_MS;
    return (this.#isRefreshable && isOld) || this.#hasFailed;
  }

  #isRefreshDelayed() {
    const nowMs = Date.now();
    const intervalMs = this.#nextRefreshMs - (this.#renderedMs ?? nowMs);
    return Math.max(intervalMs, nowMs - (this.#loadStartMs ?? nowMs)) > MAX_SILENT_DELAY_MS;
  }

  #hasAlert() {
    return this.main.querySelector(".alert") !== null;
  }

  #hasUserState() {
    const selection = getSelection();
    return (
      this.#isModified || (selection?.type === "Range" && this.main.contains(selection.anchorNode))
    );
  }

  async #loadContent() {
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const [startMs, height] = [Date.now(), this.#knownHeight];
    this.#loadStartMs = startMs;
    const content = await this.#renderPage(signal).catch((error) => [createAlert(error)]);
    if (signal.aborted) {
      return;
    }
    this.#loadStartMs = undefined;
    // A replacement would lose a click or an export that is in progress.
    const isBusy = this.main.querySelector(":active, button:disabled") !== null;
    if (this.#renderedMs === undefined || !(isBusy || this.#hasUserState())) {
      [this.#renderedMs, this.#renderedHeight] = [startMs, height];
      // The shown content keeps its signal, for further pages and for polling.
      [this.#controller, this.#shownController] = [this.#shownController, this.#controller];
      this.#replaceContent(content);
      this.#hasFailed = this.#hasAlert();
    }
    this.#controller.abort();
    if (this.#hasFailed) {
      this.#nextRefreshMs = Date.now() + this.#retryDelayMs;
      this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_AGE_MS);
    } else if (height === undefined) {
      // The time was spent waiting for a peer, and not on its work.
      this.#nextRefreshMs = 0;
    } else {
      this.#nextRefreshMs = startMs + (Date.now() - startMs) / MAX_REFRESH_SHARE;
    }
  }

  /**
   * Also replaces content that looks the same: its listeners hold rows, cursors and form values that
   * can differ. Such content keeps its scroll positions and its focus.
   * @param {Node[]} content
   */
  #replaceContent(content) {
    const { main } = this;
    const hasSameText = main.textContent === joinText(content);
    const scrollOffsets = [...main.querySelectorAll(".scroll")].map((area) => area.scrollLeft);
    const focusIndex = [...main.querySelectorAll(FOCUSABLE_SELECTOR)].findIndex((control) =>
      control.matches(":focus"),
    );
    main.replaceChildren(...content);
    if (hasSameText) {
      for (const [index, area] of main.querySelectorAll(".scroll").entries()) {
        area.scrollLeft = scrollOffsets[index] ?? 0;
      }
      const control = main.querySelectorAll(FOCUSABLE_SELECTOR)[focusIndex];
      /** @type {HTMLElement | undefined} */ (control)?.focus({ preventScroll: true });
    }
    document.title = `${main.querySelector("h1")?.textContent ?? "Error"} · Wuhollow Ledger`;
  }

  /** @param {string} text @param {Content} [action] */
  #showNotice(text, action) {
    if (text !== this.#noticeText) {
      this.#noticeText = text;
      this.notice.replaceChildren(text && createNotice(text, action));
    }
  }
}
