import { createFilteredList } from "../lists/lists.js";
import { createElement } from "../ui/dom.js";
import { formatMoney, formatTime, formatWeight, hasPassed } from "../ui/format.js";
import { createActions, createBadge, createHeader, createReceiptLink } from "../ui/widgets.js";

/** @param {PageContext} context */
export async function renderCredits(context) {
  /** @type {import("../ui/tables.js").Column<Schemas["Credit"]>[]} */
  const columns = [
    ["Credit", (credit) => credit.credit],
    ["Bank", (credit) => credit.bank],
    ["Applicant", (credit) => credit.applicant],
    ["Beneficiary", (credit) => credit.beneficiary],
    ["Amount", (credit) => formatMoney(credit.amount, credit.currency), "secret"],
    [
      "Goods",
      (credit) =>
        `${formatWeight(credit.quantity, credit.unit)} ${credit.commodity} ±${credit.tolerance}%`,
      "wrap",
    ],
    ["Expires", (credit) => formatTime(credit.expires), "wrap"],
    ["Documents", describeDocuments, "wrap"],
    [
      "Status",
      (credit) =>
        createBadge(
          ["requested", "open", "presented"].includes(credit.status) &&
            hasPassed(credit.expires, context.timeMs)
            ? "expired"
            : credit.status,
        ),
    ],
    ["", (credit) => createCreditActions(context, credit)],
  ];
  const filters = { party: context.session.organization, bank: undefined, status: undefined };
  return [
    createHeader(
      "Letters of credit",
      "Honoring one swaps the title for the amount.",
      context.operations.createAction("request_credit"),
    ),
    await createFilteredList(
      context,
      { path: "reports/credits", filters },
      columns,
      "No letters of credit or requests match.",
    ),
  ];
}

/** @param {Schemas["Credit"]} credit */
function describeDocuments({ presentation, discrepancies }) {
  const title =
    presentation &&
    (presentation.shipment
      ? `Bill ${presentation.shipper}/${presentation.shipment}`
      : createReceiptLink(presentation));
  return createElement(
    "div",
    { class: "stack" },
    title,
    ...discrepancies.map((text) => createElement("span", { class: "bad-text" }, text)),
  );
}

/** @param {PageContext} context @param {Schemas["Credit"]} credit */
function createCreditActions(
  { session, operations },
  { bank, applicant, beneficiary, credit, status, expires, presentation },
) {
  const key = { bank, applicant, beneficiary, credit };
  const isBank = bank === session.organization;
  const isClosable = status === "honored" || (status === "open" && hasPassed(expires));
  return createActions(
    isBank && status === "requested" && operations.createAction("open_credit", key, "Open"),
    isBank &&
      status === "presented" &&
      operations.createAction(
        "decide_credit",
        { ...key, presentation: presentation?.number },
        "Decide",
      ),
    isBank && isClosable && operations.createAction("close_credit", key, "Close"),
    applicant === session.organization &&
      status === "requested" &&
      operations.createAction("withdraw_credit_request", key, "Withdraw"),
    beneficiary === session.organization &&
      status === "open" &&
      !hasPassed(expires) &&
      operations.createAction("present_documents", key, "Present"),
    beneficiary === session.organization &&
      status === "presented" &&
      hasPassed(expires) &&
      operations.createAction("reclaim_documents", key, "Reclaim"),
  );
}
