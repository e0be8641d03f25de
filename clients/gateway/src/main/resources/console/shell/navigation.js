import { createElement, createLink } from "../ui/dom.js";
import { createBrand } from "./brand.js";
import { PAGES } from "./pages.js";

/** The links to the pages. Each returns to its page with the last filters, at the current height. */
export class Navigation {
  element = createElement("nav");
  /** @type {Map<string, TextValues>} */
  #parametersByPage = new Map();
  #operations;

  /** @param {PageContext["operations"]} operations */
  constructor(operations) {
    this.#operations = operations;
  }

  listPages() {
    return PAGES.filter(({ isAvailable }) => isAvailable?.(this.#operations) ?? true);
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
        link.ariaCurrent = name === currentName ? "page" : null;
        const startsSection = section && section !== pages[index - 1]?.section;
        return startsSection ? [createElement("h2", {}, section), link] : [link];
      }),
    );
  }
}
