import { renderAccounts } from "../finance/accounts.js";
import { renderCredits } from "../finance/credits.js";
import { renderExposure } from "../finance/exposure.js";
import { renderLoans } from "../finance/loans.js";
import { renderStatement } from "../finance/statement.js";
import { renderWithdrawals } from "../finance/withdrawals.js";
import { renderBlock, renderBlocks } from "../ledger/blocks.js";
import { renderGovernance } from "../ledger/governance.js";
import { renderNetwork } from "../ledger/network.js";
import { renderTransaction } from "../ledger/transaction.js";
import { hasReport } from "../lists/lists.js";
import { renderPending } from "../pending/pending-page.js";
import { findOwnCustomer } from "../session.js";
import { renderTickets } from "../tickets/tickets-page.js";
import { renderCollateral } from "../titles/collateral.js";
import { renderCorrections } from "../titles/corrections.js";
import { renderCustomers } from "../titles/customers.js";
import { renderHoldings } from "../titles/holdings.js";
import { renderOffers } from "../titles/offers.js";
import { renderReceipt } from "../titles/receipt.js";
import { renderSearch } from "../titles/search.js";
import { renderShipments } from "../titles/shipments.js";
import { renderStock } from "../titles/stock.js";
import { renderOperations } from "../transactions/operations-page.js";

/**
 * @typedef {object} Page
 * @property {string} name
 * @property {(context: PageContext) => Promise<Node[]>} render
 * @property {string} [label] Without one, the navigation has no link to the page.
 * @property {string} [section]
 * @property {boolean} [isStatic] A new block does not render it again.
 * @property {(operations: PageContext["operations"]) => boolean} [isAvailable]
 */

/** The console opens on the first page that is available. @type {Page[]} */
export const PAGES = [
  {
    name: "todo",
    render: renderPending,
    label: "To do",
    isAvailable: requireReport("pending_actions"),
  },
  ...createSection("Grain", [
    { name: "holdings", render: renderHoldings, label: "Holdings" },
    {
      name: "tickets",
      render: renderTickets,
      label: "Scale tickets",
      isStatic: true,
      isAvailable: (operations) => operations.hasRole("warehouse"),
    },
    { name: "offers", render: renderOffers, label: "Offers" },
    { name: "stock", render: renderStock, label: "Stock" },
    { name: "shipments", render: renderShipments, label: "Shipments" },
    {
      name: "customers",
      render: renderCustomers,
      label: "Customers",
      isAvailable: (operations) =>
        hasReport(operations, "account_totals") && !findOwnCustomer(operations.session),
    },
  ]),
  ...createSection("Finance", [
    { name: "accounts", render: renderAccounts, label: "Accounts" },
    {
      name: "withdrawals",
      render: renderWithdrawals,
      label: "Withdrawals",
      isAvailable: requireReport("withdrawals"),
    },
    {
      name: "exposure",
      render: renderExposure,
      label: "Exposure",
      isAvailable: requireReport("loan_exposure"),
    },
    { name: "collateral", render: renderCollateral, label: "Collateral" },
    { name: "loans", render: renderLoans, label: "Loans" },
    { name: "credits", render: renderCredits, label: "Letters of credit" },
    { name: "corrections", render: renderCorrections, label: "Corrections" },
  ]),
  ...createSection("Ledger", [
    { name: "operations", render: renderOperations, label: "Operations", isStatic: true },
    { name: "network", render: renderNetwork, label: "Network", isStatic: true },
    { name: "blocks", render: renderBlocks, label: "Blocks" },
    { name: "governance", render: renderGovernance, label: "Governance", isStatic: true },
  ]),
  { name: "block", render: renderBlock, isStatic: true },
  { name: "transaction", render: renderTransaction, isStatic: true },
  { name: "search", render: renderSearch },
  { name: "statement", render: renderStatement },
  { name: "receipt", render: renderReceipt },
];

/** @param {string} section @param {Page[]} pages */
function createSection(section, pages) {
  return pages.map((page) => ({ ...page, section }));
}

/** Version 3 of grain, which runs until an upgrade is activated, lacks some reports. @param {string} name */
function requireReport(name) {
  return (/** @type {PageContext["operations"]} */ operations) => hasReport(operations, name);
}
