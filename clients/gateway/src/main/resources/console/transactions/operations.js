import { GRAIN_PATH } from "../api.js";
import { isGrainPath } from "../review/grain-values.js";
import { findOwnCustomer } from "../session.js";
import { createButton } from "../ui/dom.js";
import { TransactionForm } from "./form.js";

/** The transactions of the OpenAPI document, as forms. */
export class Operations {
  #allowedFunctions;

  /**
   * @param {OpenApiDocument} openApi
   * @param {Schemas["Session"]} session
   * @param {string[] | undefined} allowedFunctions from `fetchAllowedFunctions`
   * @param {import("./submissions.js").Submissions} submissions
   * @param {{handleFormOpen: () => void, handleCommit: (...description: Content[]) => void}} listener
   */
  constructor(openApi, session, allowedFunctions, submissions, { handleFormOpen, handleCommit }) {
    this.#allowedFunctions = allowedFunctions;
    this.openApi = openApi;
    this.session = session;
    this.submissions = submissions;
    this.handleFormOpen = handleFormOpen;
    this.handleCommit = handleCommit;
  }

  /**
   * Only hides what the contract would reject.
   * @param {string | undefined} role
   */
  hasRole(role) {
    const { roles, identity, read_only } = this.session;
    if (findOwnCustomer(this.session)) {
      // Such an identity has no role of its member, and needs none for its customer's records.
      return !read_only && role === "owner";
    }
    if (read_only || role === undefined) {
      return !read_only;
    }
    if (role === "owner") {
      return identity === "admin" || roles.includes("trader");
    }
    return role === "admin" ? identity === "admin" : roles.includes(role);
  }

  /** @param {string} path @param {OpenApiOperation} operation */
  mayCall(path, operation) {
    const [, , , contract, , name] = path.split("/");
    if (this.#allowedFunctions?.includes(`${contract}.${name}`) === false) {
      return false;
    }
    // A function of grain without a role is open to both parties of a record, of which one is its owner.
    const isOpenToOwner = !operation["x-role"] && isGrainPath(path);
    return this.hasRole(operation["x-role"]) || (isOpenToOwner && this.hasRole("owner"));
  }

  /**
   * Returns whether the user can act for `member`'s `customer`, or without one for `member` itself.
   * @param {string} member @param {string} [customer]
   */
  actsFor(member, customer) {
    const ownCustomer = findOwnCustomer(this.session);
    return member === this.session.organization && (!ownCustomer || ownCustomer === customer);
  }

  /** The upgrade that activates secrets activates these too. */
  hasAtomicTransactions() {
    return this.hasSecrets();
  }

  /** Until an upgrade is activated, every amount is public. */
  hasSecrets() {
    return this.listFields("deposit_cash").amount?.["x-secret"] ?? false;
  }

  /** @param {string} name of a grain function */
  listFields(name) {
    return (
      this.findOperation(name)?.requestBody.content["application/json"].schema.properties ?? {}
    );
  }

  listAllowed() {
    return Object.entries(this.openApi.paths).flatMap(([path, { post }]) =>
      post && /^\/v1\/contracts\/[^/]+\/transactions\//.test(path) && this.mayCall(path, post)
        ? [{ path, operation: post }]
        : [],
    );
  }

  /**
   * Returns a button for a grain function, or undefined if the user may not call it.
   * @param {string} name
   * @param {TextValues} values prefilled; names that the function lacks are ignored
   * @param {string} [label]
   * @param {TextValues[]} [parts] one for each call of an atomic transaction
   */
  createAction(name, values = {}, label, parts) {
    const path = `${GRAIN_PATH}/transactions/${name}`;
    const operation = this.findOperation(name);
    return operation && this.mayCall(path, operation)
      ? createButton(label ?? operation.summary, () =>
          this.openForm(path, operation, values, parts),
        )
      : undefined;
  }

  /** Names the functions in a contract's `message` as the console labels them. @param {string} message */
  formatMessage(message) {
    return message.replace(/(?<![\w'/.-])[a-z]+(?:_[a-z]+)+(?![\w'/-])/g, (name) => {
      const summary = this.findOperation(name)?.summary;
      return summary ? `“${summary}”` : name;
    });
  }

  /** @param {string} name of a grain function */
  findOperation(name) {
    return this.openApi.paths[`${GRAIN_PATH}/transactions/${name}`]?.post;
  }

  /** @param {string} path @param {OpenApiOperation} operation @param {TextValues} values @param {TextValues[]} [parts] */
  openForm(path, operation, values, parts) {
    this.handleFormOpen();
    new TransactionForm(this, path, operation, values, parts).showDialog();
  }
}
