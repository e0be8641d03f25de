import { runQueries } from "../api.js";
import { findOpenOffer } from "../titles/titles.js";
import { postRequest } from "../transactions/requests.js";
import { sumDecimals } from "../ui/decimals.js";
import { createElement } from "../ui/dom.js";
import {
  formatCount,
  formatMoney,
  formatNumber,
  formatParty,
  formatReceiptName,
  getLastSegment,
} from "../ui/format.js";
import { createNotice } from "../ui/widgets.js";
import { describeChanges, summarizeLot } from "./changes.js";
import { addCustomerAmounts } from "./customer-amounts.js";
import { isGrainPath } from "./grain-values.js";
import {
  listLotWarnings,
  listMixedGoodsWarnings,
  listPriceWarnings,
  listSiteWarnings,
} from "./plausibility.js";
import { listShortfallNotices } from "./shortfalls.js";

/** The functions whose caller pays or lends for receipts. */
const ACQUISITIONS = ["settle_trade", "open_loan", "approve_collateral_change", "decide_credit"];
/** The functions whose purpose is to end an offer. */
const OFFER_ENDING_FUNCTIONS = ["settle_trade", "cancel_offer"];

/**
 * Runs a transaction at a peer, and describes what it would do.
 * @param {Schemas["Session"]} session @param {import("../transactions/requests.js").TransactionRequest} request
 * @returns {Promise<{nodes: Node[], changes: Schemas["Change"][], isBeingSubmitted: boolean, review: import("../transactions/submissions.js").Review}>}
 */
export async function fetchEffects(session, request, heading = "If you submit this now") {
  const { path, parts } = request;
  /** @type {Schemas["Preview"]} */
  const preview = await postRequest("previews", request, {
    "Timeout-Seconds": "10",
  });
  await addCustomerAmounts(session, request, preview.changes);
  const { changes, digest } = preview;
  const dealSummary = parts && summarizeDeal(listRecords(changes, "receipt"), parts);
  const nodes = [
    createElement(
      "div",
      { class: "preview" },
      createElement("h3", {}, heading),
      dealSummary && createElement("p", { class: "deal-summary" }, `All or none: ${dealSummary}.`),
      describeChanges(preview, true),
    ),
    ...(isGrainPath(path) ? await listGrainNotices(session, getLastSegment(path), changes) : []),
  ];
  const deltas = changes.flatMap(({ key, amount }) => (amount ? [key, amount] : [])).join(" ");
  /** @type {Schemas["Lot"][]} */
  const lots = listRecords(changes, "lot");
  return {
    nodes,
    changes,
    isBeingSubmitted: preview.is_being_submitted ?? false,
    review: { digest, deltas, subject: dealSummary ?? lots.map(summarizeLot).join("; ") },
  };
}

/** @param {Schemas["Session"]} session @param {string} functionName @param {Schemas["Change"][]} changes */
async function listGrainNotices(session, functionName, changes) {
  /** @type {Schemas["Receipt"][]} */
  const receipts = listRecords(changes, "receipt");
  /** @type {Schemas["Lot"][]} */
  const lots = listRecords(changes, "lot");
  /** @type {Schemas["Site"][]} */
  const sites = listRecords(changes, "site");
  const warnings = [
    ...lots.flatMap(listLotWarnings),
    ...(functionName === "offer_trade"
      ? [
          ...receipts.flatMap(listPriceWarnings),
          ...listMixedGoodsWarnings(receipts),
          ...(await listEndedOffers(receipts, "replaces")),
        ]
      : []),
    ...(["offer_trade", ...OFFER_ENDING_FUNCTIONS].includes(functionName)
      ? []
      : await listEndedOffers(
          receipts.filter(({ offer }) => !offer),
          "cancels",
        )),
    ...(await Promise.all(sites.map(({ site }) => listSiteWarnings(session, site)))).flat(),
  ];
  return [
    ...[...new Set(warnings)].map((text) => createNotice(text)),
    ...listDiscrepancyNotices(changes),
    ...(ACQUISITIONS.includes(functionName) ? await listShortfallNotices(receipts) : []),
  ];
}

/** @param {Schemas["Receipt"][]} receipts as the deal leaves them @param {TextValues[]} parts */
function summarizeDeal(receipts, parts) {
  const bushels = formatNumber(sumDecimals(receipts.map((receipt) => receipt.bushels)));
  // A purchase states its prices, and ends the offers. An offer's price can be computed.
  const prices = [...parts, ...receipts.map(({ offer }) => offer)].filter((terms) => terms?.price);
  const totals = [...new Set(prices.map((terms) => terms?.currency ?? ""))].map((currency) =>
    formatMoney(
      sumDecimals(prices.flatMap((terms) => (terms?.currency === currency && terms.price) || [])),
      currency,
    ),
  );
  return [formatCount(receipts.length, "receipt"), `${bushels} bu`, ...totals].join(", ");
}

/** @template Value @param {Schemas["Change"][]} changes @param {string} kind */
function listRecords(changes, kind) {
  return changes.flatMap(({ value }) =>
    value?.kind === kind ? [/** @type {Value} */ (value)] : [],
  );
}

/** @param {Schemas["Receipt"][]} receipts @param {"cancels" | "replaces"} verb */
async function listEndedOffers(receipts, verb) {
  const current = await fetchReceipts(receipts);
  return current.flatMap((receipt) => {
    const offer = findOpenOffer(receipt);
    return offer
      ? `This ${verb} the offer of ${formatReceiptName(receipt)} to ${formatParty(offer.buyer, offer.buyer_customer)}.`
      : [];
  });
}

/** Omits those that do not exist yet. @param {Schemas["Receipt"][]} receipts */
async function fetchReceipts(receipts) {
  /** @type {(Schemas["Receipt"] | undefined)[]} */
  const results = await runQueries(
    "get_receipt",
    receipts.map(({ warehouse, serial }) => ({ warehouse, serial })),
  );
  return results.filter((receipt) => receipt !== undefined);
}

/** @param {Schemas["Change"][]} changes */
function listDiscrepancyNotices(changes) {
  // The credit's own record does not state this status, but the presented title does.
  const isPresentation = changes.some(({ value }) => value?.status === "presented");
  return changes.flatMap(({ value }) => {
    const discrepancies = /** @type {string[]} */ (value?.discrepancies ?? []);
    return value?.kind === "credit" && isPresentation && discrepancies.length > 0
      ? createNotice(
          `The bank cannot honor this presentation: ${discrepancies.join("; ")}. The title stays locked until the bank refuses it or the credit expires.`,
        )
      : [];
  });
}
