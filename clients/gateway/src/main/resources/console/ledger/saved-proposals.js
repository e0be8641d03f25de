import { findOwnCustomer } from "../session.js";

/** @typedef {{fileName: string, proposal: Schemas["Proposal"]}} SavedProposal */

/**
 * The proposals that this browser profile has opened, with all their approvals. They are in the cache
 * storage, because one proposal can exceed the quota of local storage, which submissions need.
 */
export class SavedProposals {
  #cacheName;

  /** @param {Schemas["Session"]} session */
  constructor(session) {
    // A customer must neither read nor discard the proposals on which its member's staff work.
    const scope = [session.genesis_hash, session.organization, findOwnCustomer(session) ?? []];
    this.#cacheName = `wuhollow-proposals/${scope.flat().join("/")}`;
  }

  /** @returns {Promise<SavedProposal[]>} */
  async listAll() {
    const responses = await (await caches.open(this.#cacheName)).matchAll();
    return Promise.all(responses.map((response) => response.json()));
  }

  /** Returns the saved approvals that `proposal` lacks. @param {Schemas["Proposal"]} proposal */
  async listMissingApprovals({ proposal_hash, signed }) {
    const response = await (await caches.open(this.#cacheName)).match(proposal_hash);
    /** @type {Schemas["Proposal"] | undefined} */
    const saved = (await response?.json())?.proposal;
    return saved?.approvals.filter((_, index) => !signed.includes(saved.signed[index] ?? "")) ?? [];
  }

  /** @param {SavedProposal} entry */
  async saveProposal(entry) {
    const cache = await caches.open(this.#cacheName);
    await cache.put(entry.proposal.proposal_hash, Response.json(entry));
  }

  /** @param {Schemas["Proposal"]} proposal */
  async deleteProposal({ proposal_hash }) {
    await (await caches.open(this.#cacheName)).delete(proposal_hash);
  }
}
