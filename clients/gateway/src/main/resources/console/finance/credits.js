import { createFilteredList } from "../lists/lists.js";
import { createDocumentButton } from "../titles/documents.js";
import { createElement } from "../ui/dom.js";
import { formatMoney, formatParty, formatTime, formatWeight, hasPassed } from "../ui/format.js";
import {
  createActions,
  createBadge,
  createHeader,
  createLines,
  createReceiptLink,
  createStack,
} from "../ui/widgets.js";

/** @param {PageContext} context */
export async function renderCredits(context) {
  const filters = {
    party: context.session.organization,
    bank: undefined,
    status: undefined,
    customer: undefined,
  };
  return [
    createHeader(
      "Letters of credit",
      "Honoring one swaps the title for the amount.",
      context.operations.createAction("request_credit"),
    ),
    await createFilteredList(
      context,
      { path: "reports/credits", filters },
      createCreditColumns(context),
      "No letters of credit or requests match.",
    ),
  ];
}

/** @param {PageContext} context @returns {import("../ui/tables.js").Column<Schemas["Credit"]>[]} */
export function createCreditColumns(context) {
  return [
    [
      "Credit",
      (credit) =>
        createStack(
          credit.credit,
          `At ${credit.bank}`,
          `From ${formatParty(credit.applicant, credit.customer)}`,
          `To ${formatParty(credit.beneficiary, credit.beneficiary_customer)}`,
        ),
    ],
    ["Amount", (credit) => formatMoney(credit.amount, credit.currency), "secret"],
    [
      "Goods",
      (credit) =>
        `${formatWeight(credit.quantity, credit.unit)} ${credit.commodity} ±${credit.tolerance}%`,
      "wrap",
    ],
    ["Expires", (credit) => formatTime(credit.expires), "wrap"],
    ["Documents", describeDocuments, "wrap"],
    ["Status", (credit) => describeCreditStatus(credit, context)],
    ["", (credit) => createCreditActions(context, credit)],
  ];
}

/** @param {Schemas["Credit"]} credit @param {PageContext} context */
function describeCreditStatus({ status, expires, paid }, { timeMs, operations }) {
  const isExpired =
    ["requested", "open", "presented"].includes(status) && hasPassed(expires, timeMs);
  // Version 3 of the contract, which has no secrets, does not report a payment.
  const reportsPayment = operations.hasSecrets();
  return createLines(
    createBadge(isExpired ? "expired" : status),
    status === "closed" && reportsPayment && createElement("small", {}, paid ? "Paid" : "Not paid"),
  );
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
    createDocumentButton(presentation?.documents),
    ...discrepancies.map((text) => createElement("span", { class: "bad-text" }, text)),
  );
}

/** @param {PageContext} context @param {Schemas["Credit"]} terms */
function createCreditActions({ session, operations }, terms) {
  const { bank, applicant, beneficiary, credit, status, expires, presentation } = terms;
  const key = { bank, applicant, beneficiary, credit };
  const applicantKey = { ...key, customer: terms.customer };
  const beneficiaryKey = { ...key, customer: terms.beneficiary_customer };
  const isBank = bank === session.organization;
  const isApplicant = operations.actsFor(applicant, applicantKey.customer);
  const isBeneficiary = operations.actsFor(beneficiary, beneficiaryKey.customer);
  const isExpired = hasPassed(expires);
  const isClosable = status === "honored" || (status === "open" && isExpired);
  return createActions(
    isBank &&
      status === "requested" &&
      !isExpired &&
      operations.createAction("open_credit", key, "Open"),
    isBank && status === "requested" && operations.createAction("decline_credit", key, "Decline"),
    isBank &&
      status === "presented" &&
      operations.createAction(
        "decide_credit",
        { ...key, presentation: presentation?.number },
        "Decide",
      ),
    isBank && isClosable && operations.createAction("close_credit", key, "Close"),
    isApplicant &&
      status === "requested" &&
      operations.createAction("withdraw_credit_request", applicantKey, "Withdraw"),
    isBeneficiary &&
      status === "open" &&
      !isExpired &&
      operations.createAction("present_documents", beneficiaryKey, "Present"),
    isBeneficiary &&
      status === "presented" &&
      isExpired &&
      operations.createAction("reclaim_documents", beneficiaryKey, "Reclaim"),
  );
}
