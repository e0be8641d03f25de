import { deleteToken, fetchJson, hasToken, isAccessDenied, saveToken } from "./api.js";
import { renderBlock, renderBlocks, renderTransaction } from "./blocks.js";
import { suppressRepeatedClicks } from "./confirmation.js";
import { renderCorrections } from "./corrections.js";
import { buildPageUrl, createButton, createElement, createLink } from "./dom.js";
import { renderAccounts, renderCredits, renderLoans } from "./finance.js";
import { renderGovernance } from "./governance.js";
import { renderHoldings } from "./holdings.js";
import { fetchListTimeMs } from "./lists.js";
import { renderNetwork } from "./network.js";
import { Operations, renderOperations } from "./operations.js";
import { PageView } from "./page-view.js";
import { renderReceipt } from "./receipt.js";
import { renderSearch } from "./search.js";
import { createSubmissionList } from "./submission-list.js";
import { Submissions } from "./submissions.js";
import { renderCollateral, renderOffers, renderShipments } from "./titles.js";
import { renderStock } from "./warehouse.js";
import { createAlert, createCode, createNotice } from "./widgets.js";

const SESSION_INTERVAL_MS = 2_000;

/** @type {{name: string, render: (context: PageContext) => Promise<Node[]>, label?: string, section?: string, isStatic?: boolean}[]} */
const PAGES = [
  { name: "network", render: renderNetwork, label: "Network", section: "Ledger", isStatic: true },
  { name: "blocks", render: renderBlocks, label: "Blocks" },
  { name: "governance", render: renderGovernance, label: "Governance", isStatic: true },
  { name: "operations", render: renderOperations, label: "Operations", isStatic: true },
  { name: "holdings", render: renderHoldings, label: "Holdings", section: "Grain" },
  { name: "offers", render: renderOffers, label: "Offers" },
  { name: "stock", render: renderStock, label: "Stock" },
  { name: "shipments", render: renderShipments, label: "Shipments" },
  { name: "accounts", render: renderAccounts, label: "Accounts", section: "Finance" },
  { name: "collateral", render: renderCollateral, label: "Collateral" },
  { name: "loans", render: renderLoans, label: "Loans" },
  { name: "credits", render: renderCredits, label: "Letters of credit" },
  { name: "corrections", render: renderCorrections, label: "Corrections" },
  { name: "block", render: renderBlock, isStatic: true },
  { name: "transaction", render: renderTransaction, isStatic: true },
  { name: "search", render: renderSearch },
  { name: "receipt", render: renderReceipt },
];

/**
 * The navigation returns to each page with its last filters, at the current height.
 * @type {Map<string, TextValues>}
 */
const filtersByPage = new Map();

function createBrand() {
  return createElement(
    "div",
    { class: "brand" },
    createElement("img", { src: "icon.svg", alt: "" }),
    "Wuhollow Ledger",
  );
}

/** @param {unknown} [error] */
function showSignIn(error) {
  const input = createElement("input", {
    type: "password",
    required: true,
    autocomplete: "off",
    pattern: "\\s*whl_\\w+\\s*",
    title: "A token starts with whl_",
  });
  const form = createElement(
    "form",
    { class: "card sign-in" },
    createBrand(),
    createElement("label", {}, createElement("span", {}, "Token"), input),
    createElement(
      "small",
      {},
      "Your administrator creates one with ",
      createCode("wuhollow token create"),
      ".",
    ),
    error !== undefined && createAlert(error),
    createElement("button", { class: "primary" }, "Sign in"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    saveToken(input.value.trim());
    startSession();
  });
  document.body.replaceChildren(form);
  input.focus();
}

/** @param {Schemas["Session"]} session */
function createTopBar(session) {
  const input = createElement("input", {
    type: "search",
    required: true,
    "aria-label": "Search",
    placeholder: "Find a serial, ticket, block, transaction ID or reference",
  });
  const search = createElement("form", {}, input);
  search.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = buildPageUrl("search", { text: input.value.trim() });
    search.reset();
  });
  const access = session.read_only ? "read-only" : session.roles.join(", ");
  return createElement(
    "div",
    { class: "top-bar" },
    search,
    createElement(
      "div",
      { class: "stack" },
      createElement("strong", {}, `${session.identity} of ${session.organization}`),
      createElement("small", {}, access),
    ),
    createButton("Sign out", signOut),
  );
}

/** @param {string} currentName */
function listNavigationItems(currentName) {
  return PAGES.flatMap(({ name, label, section }) => {
    if (!label) {
      return [];
    }
    const link = createLink(label, name, filtersByPage.get(name));
    link.ariaCurrent = name === currentName ? "page" : null;
    return section ? [createElement("h2", {}, section), link] : [link];
  });
}

/** @param {Schemas["Session"]} session @param {OpenApiDocument} openApi */
function showConsole(session, openApi) {
  const navigation = createElement("nav");
  const status = createElement("div", { role: "status" });
  const submissions = new Submissions(session);
  const operations = new Operations(openApi, session, submissions, {
    // A confirmation must not stand beside the failure of a later operation.
    handleFormOpen: () => status.replaceChildren(),
    handleCommit: (...description) => {
      showPage();
      status.append(createElement("p", { class: "confirmation" }, ...description));
    },
  });
  const view = new PageView();

  function showPage() {
    const url = new URL(location.hash.slice(1) || "network", "https://console.invalid/");
    const name = url.pathname.slice(1);
    const page = PAGES.find((candidate) => candidate.name === name);
    const parameters = Object.fromEntries(url.searchParams);
    filtersByPage.set(name, { ...parameters, height: undefined });
    navigation.replaceChildren(createBrand(), ...listNavigationItems(name));
    status.replaceChildren();
    if (page?.label && parameters.height) {
      status.append(
        createElement(
          "div",
          { class: "page-notice" },
          createNotice(
            `The filtered list shows the ledger as it was after block ${parameters.height}.`,
          ),
        ),
      );
    }
    view.showPage(
      async (signal) =>
        page?.render({
          session,
          operations,
          signal,
          parameters,
          timeMs: page.label ? await fetchListTimeMs(parameters, signal) : Date.now(),
        }) ?? [createAlert("There is no such page.")],
      !page?.isStatic,
    );
  }

  document.body.replaceChildren(
    createElement(
      "div",
      { class: "layout" },
      navigation,
      createElement(
        "div",
        { class: "content" },
        createTopBar(session),
        createSubmissionList(submissions, session),
        status,
        view.notice,
        view.main,
      ),
    ),
  );
  addEventListener("hashchange", showPage);
  navigation.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLAnchorElement && target.hash === location.hash) {
      showPage();
    }
  });
  showPage();
  pollSession(session, view);
}

/** Follows the ledger's height, and the end of the user's access. @param {Schemas["Session"]} session @param {PageView} view */
async function pollSession(session, view) {
  try {
    /** @type {Schemas["Session"]} */
    const current = await fetchJson("/v1/session");
    if (current.roles_known && !session.roles_known) {
      location.reload();
    }
    session.members = current.members;
    session.former_members = current.former_members;
    view.updateState(
      current.height,
      current.connected ? undefined : `No peer of ${session.organization} is ready.`,
    );
  } catch (error) {
    if (isAccessDenied(error)) {
      location.reload();
    }
    view.updateState(undefined, "The gateway does not answer.");
  }
  setTimeout(() => pollSession(session, view), SESSION_INTERVAL_MS);
}

async function startSession() {
  document.body.replaceChildren(createElement("p", { class: "empty" }, "Signing in…"));
  try {
    showConsole(await fetchJson("/v1/session"), await fetchJson("/openapi.json"));
  } catch (error) {
    if (isAccessDenied(error)) {
      deleteToken();
      showSignIn(error);
    } else {
      document.body.replaceChildren(
        createElement(
          "div",
          { class: "card sign-in" },
          createBrand(),
          createAlert(error),
          createButton("Try again", startSession, "primary"),
          createButton("Sign out", signOut),
        ),
      );
    }
  }
}

function signOut() {
  deleteToken();
  location.reload();
}

suppressRepeatedClicks();
if (hasToken()) {
  startSession();
} else {
  showSignIn();
}
