import { ApiError, fetchJson, postJson } from "./api.js";
import { createConfirmationButton } from "./confirmation.js";
import { createButton, createElement, downloadFile } from "./dom.js";
import { startPolling } from "./polling.js";
import {
  createActions,
  createAlert,
  createBadge,
  createCard,
  createCode,
  createDetails,
  createHeader,
  createNotice,
  createStack,
  createTable,
} from "./widgets.js";

const APPROVAL_SUFFIX = ".approval";
const MEMBERS_INTERVAL_MS = 3_000;
/** After any other failure, a submitted proposal can still take effect. */
const REFUSAL_CODES = ["invalid_request", "too_large"];

/** What a line of the difference means. @type {[RegExp, string][]} */
const CONSEQUENCES = [
  [/^\+ suspended (\S+): (.*)/, "$1 is suspended: it counts in no policy, and $2."],
  [
    /^\+ organization (\S+) successor: (.*)/,
    "Once $1 is suspended, $2 and a majority can replace its keys and control all its assets.",
  ],
  [
    /^\+ organization (\S+) (admin_keys|recovery_key): .*/,
    "Whoever holds the new keys of $1 controls its assets.",
  ],
];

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
  const input = createElement("input", { type: "file", multiple: true });
  input.addEventListener("change", () => {
    view.openFiles([...(input.files ?? [])]);
    input.value = "";
  });
  return [
    createHeader(
      "Governance",
      "Members exchange a proposal and their approvals as files. Nothing changes until it is submitted.",
    ),
    createCard(
      "Proposal",
      view.content,
      view.status,
      createElement("label", {}, createElement("span", {}, "Open a proposal or approvals"), input),
    ),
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

/** Shows one proposal, which only this page holds. */
class ProposalView {
  content = createElement("div", { class: "messages" });
  status = createElement("div");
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
    this.status.replaceChildren(createElement("p", { class: "empty" }, "Waiting for the network…"));
    this.content.inert = true;
    try {
      const proposal = await step();
      this.#fileName = fileName;
      this.#showProposal(proposal);
    } catch (error) {
      this.status.replaceChildren(createAlert(error));
    }
    this.content.inert = false;
    scrollTo(0, 0);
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
    const needsOwnApproval = !ownApproval && ["pending", "approved"].includes(state);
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
    ...listConsequences(proposal.difference).map((text) => createNotice(text)),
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
      ["Approved by", proposal.signed.join(", ") || "nobody"],
      ["Hash", createCode(proposal.proposal_hash)],
    ]),
  ];
}

/**
 * Returns the member's name in each entry that `lines` remove without giving it a new value.
 * @param {string[]} lines @param {RegExp} pattern matches a removed line up to its colon
 */
function listRemovedNames(lines, pattern) {
  return lines.flatMap((line) => {
    const [entry = "", name] = pattern.exec(line) ?? [];
    return name && !lines.some((other) => other.startsWith(`+${entry.slice(1)}`)) ? [name] : [];
  });
}

/** @param {string[]} lines */
function listConsequences(lines) {
  const removedNames = listRemovedNames(lines, /^- organization (\S+):/);
  const removals = removedNames.map(
    (name) => `${name} is removed. The records that it guards can never change again.`,
  );
  const reinstatements = listRemovedNames(lines, /^- suspended (\S+):/)
    .filter((name) => !removedNames.includes(name))
    .map((name) => `${name} is reinstated: it may transact, and counts in policies again.`);
  const revocations = listRemovedNames(lines, /^- organization (\S+) successor:/)
    .filter((name) => !removedNames.includes(name))
    .map((name) => `${name} no longer has a successor.`);
  const others = lines.flatMap((line) =>
    CONSEQUENCES.flatMap(([pattern, text]) =>
      pattern.test(line) ? line.replace(pattern, text) : [],
    ),
  );
  return [...new Set([...removals, ...reinstatements, ...revocations, ...others])];
}

/** @param {string} step @param {object} body @returns {Promise<Schemas["Proposal"]>} */
function postStep(step, body) {
  return postJson(`/v1/governance/${step}`, body, {});
}

/** @param {File} file */
async function readBase64(file) {
  const bytes = new Uint8Array(await file.arrayBuffer());
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

/** @param {string} name @param {string} base64 */
function downloadBase64(name, base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  downloadFile(name, new Blob([bytes], { type: "application/octet-stream" }));
}
