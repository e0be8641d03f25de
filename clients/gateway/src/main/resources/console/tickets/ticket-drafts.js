/** @typedef {Record<string, string>} TicketValues */

/** The columns that the scale fills for each truck. The others carry over from the row above. */
export const MEASURED_NAMES = ["gross", "tare", "moisture"];

/** A row without any measurement is only prefilled, and stands for no truck. @param {TicketValues} values */
export function hasMeasurements(values) {
  return MEASURED_NAMES.some((name) => values[name]);
}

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

  /** Keys sort in the order of their creation. */
  createDraft() {
    return new RowDraft(`${this.#prefix}row/${Date.now()}/${crypto.randomUUID()}`);
  }

  /** Deletes the rows without measurements but the newest, since each tab can leave one behind. */
  loadDrafts() {
    const drafts = Object.keys(localStorage)
      .filter((name) => name.startsWith(`${this.#prefix}row/`))
      .sort()
      .map((name) => new RowDraft(name));
    const surplus = drafts.filter((draft) => !hasMeasurements(draft.getEntry())).slice(0, -1);
    for (const draft of surplus) {
      draft.deleteEntry();
    }
    return drafts.filter((draft) => !surplus.includes(draft));
  }

  loadLastIssued() {
    return parseEntry(localStorage.getItem(`${this.#prefix}last-issued`));
  }

  /** @param {TicketValues} values */
  saveLastIssued(values) {
    localStorage.setItem(`${this.#prefix}last-issued`, JSON.stringify(values));
  }
}

/**
 * One tab's view of a stored row. All tabs that have loaded a truck share its entry, since a copy
 * could be changed and issued a second time. They never share a row without measurements, into
 * which each would type another truck.
 */
export class RowDraft {
  #storageKey;
  /** The entry as this tab has last read or written it. @type {string | null} */
  #json = null;
  /** The entry has no measurements, and another tab may go on to use it. */
  #needsOwnKey = false;

  /** @param {string} storageKey */
  constructor(storageKey) {
    this.#storageKey = storageKey;
    this.reloadEntry();
  }

  /**
   * Has the cells, `idempotency_key` from before the row is sent until that key is known not to
   * commit, then the `failure` until the row is edited, and `is_issued` once the ledger is known to have the ticket.
   */
  getEntry() {
    return parseEntry(this.#json);
  }

  isStored() {
    return this.#json !== null;
  }

  /** Returns whether another tab has changed or deleted the entry. */
  hasChanged() {
    const json = localStorage.getItem(this.#storageKey);
    // Another tab deletes an entry without measurements when it moves that to a key of its own.
    const isMoved = json === null && !hasMeasurements(this.getEntry());
    return !this.#needsOwnKey && !isMoved && json !== this.#json;
  }

  reloadEntry() {
    this.#json = localStorage.getItem(this.#storageKey);
    this.#needsOwnKey = this.isStored() && !hasMeasurements(this.getEntry());
  }

  /** @param {TextValues} entry */
  saveEntry(entry) {
    if (this.#needsOwnKey) {
      this.deleteEntry();
      this.#storageKey = this.#storageKey.replace(/[^/]+$/, crypto.randomUUID());
      this.#needsOwnKey = false;
    }
    const json = JSON.stringify(entry);
    localStorage.setItem(this.#storageKey, json);
    this.#json = json;
  }

  deleteEntry() {
    if (!this.#needsOwnKey || localStorage.getItem(this.#storageKey) === this.#json) {
      localStorage.removeItem(this.#storageKey);
    }
  }
}

/** @param {string | null} json @returns {TicketValues} */
function parseEntry(json) {
  return JSON.parse(json ?? "{}");
}
