/** @typedef {Record<string, string>} TicketValues */

/**
 * The rows that a clerk has typed and that are not on the ledger yet. They outlast the tab and the
 * browser. Each has its own entry, so that two tabs do not overwrite each other's rows.
 */
export class TicketDrafts {
  #prefix;

  /** @param {Schemas["Session"]} session */
  constructor({ genesis_hash, organization, identity }) {
    this.#prefix = `wuhollow-tickets/${genesis_hash}/${organization}/${identity}/`;
  }

  /** IDs sort in the order of their creation. */
  static createId() {
    return `row/${Date.now()}/${crypto.randomUUID()}`;
  }

  listRows() {
    return Object.keys(localStorage)
      .filter((name) => name.startsWith(`${this.#prefix}row/`))
      .sort()
      .map((name) => name.slice(this.#prefix.length))
      .map((id) => ({ id, values: this.#loadValues(id) ?? {} }));
  }

  /** @param {string} id @param {TicketValues} values */
  saveRow(id, values) {
    localStorage.setItem(this.#prefix + id, JSON.stringify(values));
  }

  /** @param {string} id */
  deleteRow(id) {
    localStorage.removeItem(this.#prefix + id);
  }

  loadLastIssued() {
    return this.#loadValues("last-issued");
  }

  /** @param {TicketValues} values */
  saveLastIssued(values) {
    this.saveRow("last-issued", values);
  }

  /** @param {string} id @returns {TicketValues | undefined} */
  #loadValues(id) {
    return JSON.parse(localStorage.getItem(this.#prefix + id) ?? "null") ?? undefined;
  }
}
