/**
 * What the user has typed into a form and not submitted. It outlasts Escape, a page change and a
 * reload, in this tab. A form that is prefilled from another record has its own draft.
 */
export class FormDraft {
  #storageKey;

  /** @param {Schemas["Session"]} session @param {string} path @param {unknown} prefill */
  constructor({ genesis_hash, organization, identity }, path, prefill) {
    const form = JSON.stringify([genesis_hash, organization, identity, path, prefill]);
    this.#storageKey = `wuhollow-draft/${form}`;
  }

  /** Returns the text of each field that the user has changed. @returns {Record<string, string>} */
  loadValues() {
    return JSON.parse(sessionStorage.getItem(this.#storageKey) ?? "{}");
  }

  /** @param {Record<string, string>} values */
  saveValues(values) {
    sessionStorage.setItem(this.#storageKey, JSON.stringify(values));
  }

  deleteValues() {
    sessionStorage.removeItem(this.#storageKey);
  }
}
