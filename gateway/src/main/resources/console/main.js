import { deleteToken, fetchJson, hasToken, saveToken } from "./api.js";
import { renderBlock, renderBlocks, renderTransaction } from "./blocks.js";
import { buildPageUrl, createButton, createElement, createLink } from "./dom.js";
import { renderAccounts, renderCredits, renderLoans } from "./finance.js";
import { formatNumber } from "./format.js";
import { renderNetwork } from "./network.js";
import { Operations, renderOperations } from "./operations.js";
import { renderReceipt } from "./receipt.js";
import { renderCollateral, renderHoldings, renderOffers, renderShipments } from "./titles.js";
import { renderStock } from "./warehouse.js";
import { createAlert, createCode, createTransactionLink } from "./widgets.js";

/** @type {{name: string, render: (context: PageContext) => Promise<Node[]>, label?: string, section?: string}[]} */
const PAGES = [
  { name: "network", render: renderNetwork, label: "Network", section: "Ledger" },
  { name: "blocks", render: renderBlocks, label: "Blocks" },
  { name: "operations", render: renderOperations, label: "Operations" },
  { name: "holdings", render: renderHoldings, label: "Holdings", section: "Grain" },
  { name: "offers", render: renderOffers, label: "Offers" },
  { name: "stock", render: renderStock, label: "Stock" },
  { name: "shipments", render: renderShipments, label: "Shipments" },
  { name: "accounts", render: renderAccounts, label: "Accounts", section: "Finance" },
  { name: "collateral", render: renderCollateral, label: "Collateral" },
  { name: "loans", render: renderLoans, label: "Loans" },
  { name: "credits", render: renderCredits, label: "Letters of credit" },
  { name: "block", render: renderBlock },
  { name: "transaction", render: renderTransaction },
  { name: "receipt", render: renderReceipt },
];

/**
 * The navigation returns to each page with its last filters.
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

/** @param {string} text */
function buildSearchUrl(text) {
  const receipt = /^([^/]+)\/(\d+)$/.exec(text);
  if (receipt) {
    return buildPageUrl("receipt", { warehouse: receipt[1], serial: receipt[2] });
  }
  if (/^[0-9a-f]{64}$/i.test(text)) {
    return buildPageUrl("transaction", { id: text });
  }
  return /^\d+$/.test(text)
    ? buildPageUrl("block", { height: text })
    : buildPageUrl("transaction", { key: text });
}

/** @param {Schemas["Session"]} session */
function createTopBar(session) {
  const input = createElement("input", {
    type: "search",
    required: true,
    "aria-label": "Search",
    placeholder: "Find a receipt (warehouse/serial), block, transaction ID or reference",
  });
  const search = createElement("form", {}, input);
  search.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = buildSearchUrl(input.value.trim());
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
    createButton("Sign out", () => {
      deleteToken();
      location.reload();
    }),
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

/** @param {string} summary @param {Schemas["Commit"]} commit */
function describeCommit(summary, { height, transaction_id, result }) {
  const values = Object.entries(result ?? {}).map(([name, value]) => ` · ${name}: ${value}`);
  return createElement(
    "p",
    { class: "confirmation" },
    `${summary}: committed in block ${formatNumber(height)} as `,
    createTransactionLink(transaction_id),
    ...values,
  );
}

/** @param {Schemas["Session"]} session @param {OpenApiDocument} openApi */
function showConsole(session, openApi) {
  const navigation = createElement("nav");
  const status = createElement("div", { role: "status" });
  const main = createElement("main");
  const operations = new Operations(openApi, session, (summary, commit) =>
    showPage(describeCommit(summary, commit)),
  );
  let controller = new AbortController();

  /** @param {Node | string} confirmation */
  async function showPage(confirmation = "") {
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    const url = new URL(location.hash.slice(1) || "network", "https://console.invalid/");
    const name = url.pathname.slice(1);
    const page = PAGES.find((candidate) => candidate.name === name);
    const parameters = Object.fromEntries(url.searchParams);
    filtersByPage.set(name, parameters);
    navigation.replaceChildren(createBrand(), ...listNavigationItems(name));
    status.replaceChildren(confirmation);
    main.replaceChildren(createElement("p", { class: "empty" }, "Loading…"));
    const context = {
      session,
      operations,
      signal,
      parameters,
    };
    const content = page
      ? await page.render(context).catch((error) => [createAlert(error)])
      : [createAlert("There is no such page.")];
    if (!signal.aborted) {
      main.replaceChildren(...content);
      document.title = `${main.querySelector("h1")?.textContent ?? "Error"} · Wuhollow Ledger`;
    }
  }

  document.body.replaceChildren(
    createElement(
      "div",
      { class: "layout" },
      navigation,
      createElement("div", { class: "content" }, createTopBar(session), status, main),
    ),
  );
  addEventListener("hashchange", () => showPage());
  showPage();
}

async function startSession() {
  try {
    showConsole(await fetchJson("/v1/session"), await fetchJson("/openapi.json"));
  } catch (error) {
    deleteToken();
    showSignIn(error);
  }
}

if (hasToken()) {
  startSession();
} else {
  showSignIn();
}
