import { hasReport } from "../lists/lists.js";
import { fetchPendingTotal } from "../pending/pending-page.js";
import { createElement, createLink } from "../ui/dom.js";
import { createBrand } from "./brand.js";
import { PAGES } from "./pages.js";

const COUNT_INTERVAL_MS = 10_000;

/** The links to the pages. Each returns to its page with the last filters, at the current height. */
export class Navigation {
  element = createElement("nav");
  /** @type {Map<string, TextValues>} */
  #parametersByPage = new Map();
  #pendingBadge = createElement("span", { class: "count" });
  #isCounting = false;
  #nextCountMs = 0;
  #operations;

  /** @param {PageContext["operations"]} operations */
  constructor(operations) {
    this.#operations = operations;
  }

  listPages() {
    return PAGES.filter(({ isAvailable }) => isAvailable?.(this.#operations) ?? true);
  }

  /** @param {boolean} isUrgent skips the interval, as after the user's own commit */
  async updatePendingCount(isUrgent) {
    const isDue =
      isUrgent || (!this.#isCounting && !document.hidden && Date.now() >= this.#nextCountMs);
    if (isDue && hasReport(this.#operations, "pending_actions")) {
      this.#isCounting = true;
      this.#pendingBadge.textContent = await fetchPendingTotal(this.#operations).catch(() => "?");
      this.#isCounting = false;
      this.#nextCountMs = Date.now() + COUNT_INTERVAL_MS;
    }
  }

  /** @param {string} currentName @param {TextValues} parameters which the page can change later */
  showLinks(currentName, parameters) {
    this.#parametersByPage.set(currentName, parameters);
    const pages = this.listPages();
    this.element.replaceChildren(
      createBrand(),
      ...pages.flatMap(({ name, label, section }, index) => {
        if (!label) {
          return [];
        }
        const link = createLink(label, name, {
          ...this.#parametersByPage.get(name),
          height: undefined,
          as_of: undefined,
        });
        if (name === "todo") {
          link.append(this.#pendingBadge);
        }
        link.ariaCurrent = name === currentName ? "page" : null;
        const startsSection = section && section !== pages[index - 1]?.section;
        return startsSection ? [createElement("h2", {}, section), link] : [link];
      }),
    );
  }
}
