import { ApiError, fetchJson, postJson } from "../api.js";
import { createConfirmationButton } from "../ui/confirmation.js";
import { createButton, createElement } from "../ui/dom.js";
import { createFileChooser, downloadBase64, readBase64 } from "../ui/files.js";
import { formatCount, truncateText } from "../ui/format.js";
import { startPolling } from "../ui/polling.js";
import { createTable } from "../ui/tables.js";
import {
  createActions,
  createAlert,
  createBadge,
  createCard,
  createCode,
  createDetails,
  createHeader,
  createNotice,
  createPlaceholder,
  createStack,
} from "../ui/widgets.js";
import { describeConsequences } from "./consequences.js";
import { SavedProposals } from "./saved-proposals.js";

const APPROVAL_SUFFIX = ".approval";
const MEMBERS_INTERVAL_MS = 3_000;
/** After any other failure, a submitted proposal can still take effect. */
const REFUSAL_CODES = ["invalid_request", "too_large"];
const OPEN_STATES = ["pending", "approved"];

/** @param {PageContext} context */
export async function renderGovernance({ session, signal }) {
  const members = createCard("");
  let shownNumber = -1;
  async function showMembers() {
    /** @type {Schemas["Governance"]} */
    const {
      configuration_number,
      governance_policy,
      members: rows,
    } = await fetchJson("/v1/governance", {}, signal);
    if (Number(configuration_number) <= shownNumber && members.querySelector("table")) {
      return;
    }
    shownNumber = Number(configuration_number);
    members.replaceChildren(
      createStack(
        createElement("h2", {}, "Members"),
        `Configuration ${configuration_number}. A change needs ${governance_policy}.`,
      ),
      createMemberTable(rows, session, view),
    );
  }
  const view = new ProposalView(session, () =>
    showMembers().catch((error) => members.replaceChildren(createAlert(error))),
  );
  await startPolling(signal, MEMBERS_INTERVAL_MS, members, async () => {
    await showMembers();
    await view.refreshState(shownNumber);
  });
  await view.showSavedProposals();
  return [
    createHeader(
      "Governance",
      "Members exchange a proposal and their approvals as files. Nothing changes until it is submitted.",
    ),
    createCard(
      "Proposal",
      view.content,
      view.status,
      createFileChooser("Open a proposal or approvals", (files) => view.openFiles(files)),
    ),
    view.savedList,
    members,
  ];
}

/** @param {Schemas["Governance"]["members"]} members @param {Schemas["Session"]} session @param {ProposalView} view */
function createMemberTable(members, session, view) {
  const ownSuccessor = members.find(({ name }) => name === session.organization)?.successor;
  /** @param {string} label @param {Schemas["MembershipChange"]} change */
  function createDraftButton(label, change) {
    return !session.read_only && createButton(label, () => view.draftProposal(change));
  }
  /** @param {(typeof members)[number]} member */
  function createMemberActions({ name: organization, suspended }) {
    return createActions(
      organization === ownSuccessor
        ? createDraftButton("Revoke succession", { change: "successor" })
        : organization !== session.organization &&
            createDraftButton("Name as successor", { change: "successor", organization }),
      !suspended && createDraftButton("Suspend", { change: "suspend", organization }),
      suspended && createDraftButton("Reinstate", { change: "reinstate", organization }),
      suspended && createDraftButton("Expel", { change: "remove-organization", organization }),
    );
  }
  return createTable(
    [
      ["Member", ({ name }) => name],
      ["Roles", ({ roles }) => roles.join(", "), "wrap"],
      [
        "Status",
        ({ suspended, may_transact }) =>
          createStack(
            createElement("div", {}, createBadge(suspended ? "suspended" : "active")),
            suspended && may_transact && "May transact",
          ),
      ],
      ["Successor", ({ successor }) => successor],
      ["", createMemberActions],
    ],
    members,
  );
}

/** Shows one proposal, and the list of the saved ones. */
class ProposalView {
  content = createElement("div", { class: "messages" });
  status = createElement("div");
  savedList = createCard("");
  #savedProposals;
  #session;
  #handleSubmission;
  #fileName = "";
  /** @type {Schemas["ProposalFiles"] | undefined} */
  #files;
  #state = "";
  /** @type {number | undefined} The configuration under which `refreshState` last read the state. */
  #checkedNumber;

  /** @param {Schemas["Session"]} session @param {() => Promise<void>} handleSubmission */
  constructor(session, handleSubmission) {
    this.#session = session;
    this.#savedProposals = new SavedProposals(session);
    this.#handleSubmission = handleSubmission;
  }

  /** @param {Schemas["MembershipChange"]} change */
  draftProposal(change) {
    this.#runStep(`${change.change}-${change.organization ?? "none"}.proposal`, () =>
      postStep("draft", change),
    );
  }

  /** @param {File[]} files */
  openFiles(files) {
    const approvalFiles = files.filter(({ name }) => name.endsWith(APPROVAL_SUFFIX));
    const [file, ...others] = files.filter((candidate) => !approvalFiles.includes(candidate));
    this.#runStep(file?.name ?? this.#fileName, async () => {
      const base = file ? { proposal: await readBase64(file), approvals: [] } : this.#files;
      if (!base || others.length > 0) {
        throw new Error(`Select one proposal, and any of its ${APPROVAL_SUFFIX} files.`);
      }
      const added = await Promise.all(approvalFiles.map(readBase64));
      return postStep("review", { ...base, approvals: [...(base.approvals ?? []), ...added] });
    });
  }

  /** After a failure, the earlier proposal stays. @param {string} fileName @param {() => Promise<Schemas["Proposal"]>} step */
  async #runStep(fileName, step) {
    this.status.replaceChildren(createPlaceholder("Waiting for the network…"));
    this.content.inert = true;
    try {
      const proposal = await this.#addSavedApprovals(await step());
      const warnings = await this.#saveProposal(fileName, proposal);
      this.#fileName = fileName;
      this.#showProposal(proposal);
      this.status.append(...warnings);
    } catch (error) {
      this.status.replaceChildren(createAlert(error));
    }
    this.content.inert = false;
    scrollTo(0, 0);
  }

  /** @param {Schemas["Proposal"]} proposal */
  async #addSavedApprovals(proposal) {
    // `showSavedProposals` reports a failure of the storage.
    const missing = await this.#savedProposals.listMissingApprovals(proposal).catch(() => []);
    const approvals = [...missing, ...proposal.approvals];
    return missing.length === 0
      ? proposal
      : postStep("review", { proposal: proposal.proposal, approvals });
  }

  /**
   * Keeps a proposal for as long as it can be applied. Returns a warning if that failed.
   * @param {string} fileName @param {Schemas["Proposal"]} proposal
   */
  async #saveProposal(fileName, proposal) {
    try {
      await (OPEN_STATES.includes(proposal.state)
        ? this.#savedProposals.saveProposal({ fileName, proposal })
        : this.#savedProposals.deleteProposal(proposal));
      await this.showSavedProposals();
      return [];
    } catch (error) {
      return [
        createNotice(
          `The browser did not save this proposal. Download it and your approval before you leave it. (${error})`,
        ),
      ];
    }
  }

  async showSavedProposals() {
    /** @type {import("../ui/tables.js").Column<import("./saved-proposals.js").SavedProposal>[]} */
    const columns = [
      ["File", ({ fileName }) => fileName, "wrap"],
      ["Hash", ({ proposal }) => createCode(truncateText(proposal.proposal_hash))],
      ["For configuration", ({ proposal }) => proposal.configuration_number],
      ["Saved approvals", ({ proposal }) => proposal.signed.join(", ") || "none", "wrap"],
      [
        "",
        ({ fileName, proposal }) =>
          createActions(
            createButton("Open", () =>
              this.#runStep(fileName, () =>
                postStep("review", { proposal: proposal.proposal, approvals: proposal.approvals }),
              ),
            ),
            createButton("Discard", () =>
              this.#savedProposals.deleteProposal(proposal).then(() => this.showSavedProposals()),
            ),
          ),
      ],
    ];
    const content = await this.#savedProposals
      .listAll()
      .then((rows) => rows.length > 0 && createTable(columns, rows))
      .catch((error) => createNotice(`The browser's storage is unavailable. (${error})`));
    this.savedList.hidden = !content;
    this.savedList.replaceChildren(createElement("h2", {}, "Saved proposals"), content || "");
  }

  /** A new configuration applies the proposal, or makes it stale. @param {number} configurationNumber */
  async refreshState(configurationNumber) {
    const files = this.#files;
    if (!files || this.#state === "applied" || configurationNumber === this.#checkedNumber) {
      return;
    }
    const proposal = await postStep("review", files);
    if (files === this.#files && !this.content.inert) {
      if (proposal.state !== this.#state) {
        this.#showProposal(proposal);
        this.#saveProposal(this.#fileName, proposal);
      }
      this.#checkedNumber = configurationNumber;
    }
  }

  /** @param {Schemas["Proposal"]} proposal */
  #showProposal(proposal) {
    this.#files = { proposal: proposal.proposal, approvals: proposal.approvals };
    this.#state = proposal.state;
    this.#checkedNumber = undefined;
    this.content.replaceChildren(
      ...describeProposal(proposal),
      this.#createActions(proposal, this.#files),
    );
    this.status.replaceChildren();
  }

  /**
   * @param {Schemas["Proposal"]} proposal @param {Schemas["ProposalFiles"]} files
   * @returns {Promise<Schemas["Proposal"]>}
   */
  async #submitProposal(proposal, files) {
    await postJson("/v1/governance/submit", files, {}).catch((error) => {
      throw error instanceof ApiError && REFUSAL_CODES.includes(error.code)
        ? error
        : new Error(
            `The outcome is not known yet: the proposal can still take effect, and it is safe to submit it again. (${error.message})`,
          );
    });
    await this.#handleSubmission();
    return { ...proposal, state: "applied" };
  }

  /** @param {Schemas["Proposal"]} proposal @param {Schemas["ProposalFiles"]} files */
  #createActions(proposal, files) {
    const { state, signed, approvals } = proposal;
    const { organization, may_approve, read_only } = this.#session;
    const name = this.#fileName;
    const ownApproval = approvals[signed.indexOf(organization)];
    const needsOwnApproval = !ownApproval && OPEN_STATES.includes(state);
    return createActions(
      needsOwnApproval &&
        !may_approve &&
        createElement(
          "small",
          {},
          "This token cannot approve. Your administrator runs ",
          createCode("wuhollow config sign"),
          ".",
        ),
      createButton("Download proposal", () => downloadBase64(name, files.proposal)),
      ownApproval &&
        createButton("Download approval", () =>
          downloadBase64(`${name}.${organization}${APPROVAL_SUFFIX}`, ownApproval),
        ),
      needsOwnApproval &&
        may_approve &&
        createConfirmationButton(`Approve as ${organization}`, () =>
          this.#runStep(name, () => postStep("approve", files)),
        ),
      state === "approved" &&
        !read_only &&
        createConfirmationButton("Submit", () =>
          this.#runStep(name, () => this.#submitProposal(proposal, files)),
        ),
    );
  }
}

/** @param {Schemas["Proposal"]} proposal */
function describeProposal(proposal) {
  return [
    ...describeConsequences(proposal).map((text) => createNotice(text)),
    createDetails([
      [
        "State",
        createStack(
          createElement("div", {}, createBadge(proposal.state)),
          proposal.state === "stale"
            ? "Another update came first. Draft it again."
            : proposal.detail,
        ),
      ],
      ["Changes", createCode(proposal.difference.join("\n"))],
      ["Needs", [proposal.governance_policy, ...proposal.required].join(" and ")],
      ["Still needed", proposal.state === "pending" && describeMissingApprovals(proposal)],
      // The gateway checks approvals only against the configuration for which they were given.
      [
        "Approved by",
        proposal.signed.join(", ") || (OPEN_STATES.includes(proposal.state) && "nobody"),
      ],
      ["Hash", createCode(proposal.proposal_hash)],
    ]),
  ];
}

/** @param {Schemas["Proposal"]} proposal */
function describeMissingApprovals({ missing_count }) {
  return missing_count ? formatCount(missing_count, "more approval") : undefined;
}

/** @param {string} step @param {object} body @returns {Promise<Schemas["Proposal"]>} */
function postStep(step, body) {
  return postJson(`/v1/governance/${step}`, body, {});
}
