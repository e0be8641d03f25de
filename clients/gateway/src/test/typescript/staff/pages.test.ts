import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import type { Page } from "playwright-core";
import {
  applyFilters,
  clickButton,
  closeAllPages,
  confirmForm,
  exportCsv,
  findRow,
  findSubmissions,
  openConsole,
  openPage,
  reviewForm,
  runAction,
  saveScreenshot,
  searchFor,
  signalNodes,
  waitForText,
} from "../browser.js";
import {
  commitCalls,
  fetchBalance,
  issueReceipts,
  openAccount,
  registerSite,
  requestLoan,
} from "../records.js";
import { openAs } from "./staff.js";

// This file issues the serials from 200 on.

const site = "luther";
const TERMS = { buyer: "shipper1", bank: "bank1", account: "main", price_per_bushel: "4.50" };

await registerSite(site);
await issueReceipts([201, 203, 204, 205, 206, 207], { site });
await issueReceipts([202], { site, commodity: "soybeans" });
await openAccount("bank1", { owner: "trader1", account: "main" }, "100");
await openAccount("bank1", { owner: "bank1", account: "credit" }, "100");
afterEach(closeAllPages);

async function reviewDeal(page: Page, ...serials: number[]) {
  for (const serial of serials) {
    await page.getByLabel(`Select warehouse1/${serial}`).check();
  }
  await clickButton(page, "Offer selected");
  return reviewForm(page, TERMS);
}

test("the review of a deal names an offer that it replaces, and mixed commodities", async () => {
  const key = { warehouse: "warehouse1", serial: "201" };
  await commitCalls("trader1", "offer_trade", { ...key, ...TERMS, buyer: "bank1" });
  const review = await reviewDeal(await openAs("manager", "Holdings"), 201, 202);
  assert.match(review, /This replaces the offer of warehouse1\/201 to bank1/);
  assert.match(review, /one price a bushel applies to corn and soybeans/);
});

test("an unsettled deal is recognized when its receipts are selected in another order", async () => {
  const page = await openAs("manager", "Holdings");
  await page.route("**/v1/transactions", (route) => route.abort());
  assert.doesNotMatch(await reviewDeal(page, 203, 204), /replaces|one price/);
  await clickButton(page, "Submit");
  await page.getByRole("dialog").getByText("not known yet").waitFor();
  await page.reload();
  assert.match(await reviewDeal(page, 204, 203), /You have submitted this before/);
});

test("a warehouse is asked to withdraw a correction that was declined or has lost its holder", async () => {
  const key = { warehouse: "warehouse1" };
  await commitCalls(
    "warehouse1",
    "request_correction",
    { correction: "fix-205", serial: "205", reason: "weight" },
    { correction: "fix-206", serial: "206", reason: "weight" },
  );
  await commitCalls("trader1", "cancel_correction", {
    ...key,
    holder: "trader1",
    correction: "fix-205",
  });
  await commitCalls("trader1", "transfer_receipt", { ...key, serial: "206", to: "shipper1" });
  const holder = await openAs("manager", "Holdings");
  await searchFor(holder, "warehouse1/205");
  await waitForText(holder, "or warehouse1 withdraws it");
  const page = await openAs("weighmaster", "To do");
  await waitForText(page, "trader1 has declined it", "fix-205");
  await waitForText(page, "trader1 has passed the receipt on", "fix-206");
  await saveScreenshot(page, "stale-corrections");
  for (const name of ["fix-205", "fix-206"]) {
    await runAction(page, ["To do", "Withdraw", name]);
    assert.equal(await findRow(page, name).count(), 0);
  }
  await commitCalls("trader1", "split_receipt", { ...key, serial: "205", quantities: "1000" });
  await commitCalls("shipper1", "split_receipt", { ...key, serial: "206", quantities: "1000" });
});

test("the dispute of a repaid loan is not shown as pending", async () => {
  const key = { bank: "bank1", loan: "settled" };
  await requestLoan(key.loan, 207);
  await commitCalls("bank1", "open_loan", {
    borrower: "trader1",
    loan: key.loan,
    bank_account: "credit",
  });
  await commitCalls("trader1", "dispute_loan", key);
  await commitCalls("trader1", "repay_loan", key);
  const page = await openAs("manager", "Loans");
  assert.match(await findRow(page, key.loan).innerText(), /repaid\s+Dispute:\s+ended/i);
});

test("the review of a deposit states no ID, and names an equal deposit from another browser", async () => {
  const first = await openConsole("bank1", "Accounts");
  const review = await runAction(first, ["Accounts", "Deposit", "main"], { amount: "41" });
  assert.doesNotMatch(review, /[0-9a-f]{64}|equal posting/);
  const second = await openConsole("bank1", "Accounts");
  await clickButton(second, "Deposit", "main");
  assert.doesNotMatch(await reviewForm(second, { amount: "42" }), /equal posting/);
  assert.match(await reviewForm(second, { amount: "41.00" }), /Account main has an equal posting/);
});

test("the review of a payment names an equal one to the same payee", async () => {
  await openAccount("bank1", { owner: "bank1", account: "fees" });
  const payment = { to: "bank1", to_account: "fees", amount: "7" };
  await commitCalls("trader1", "transfer_cash", { bank: "bank1", account: "main", ...payment });
  const page = await openAs("clerk", "Accounts");
  await clickButton(page, "Pay", "main");
  assert.match(await reviewForm(page, payment), /Account main has an equal posting/);
  assert.doesNotMatch(await reviewForm(page, { to_account: "credit" }), /equal posting/);
});

test("a list of accounts at a height links to the statement of then, whose export names the account", async () => {
  const account = { owner: "trader1", account: "dated" };
  await openAccount("bank1", account);
  const height = await commitCalls("bank1", "deposit_cash", { ...account, amount: "11" });
  await commitCalls("bank1", "deposit_cash", { ...account, amount: "22" });
  const page = await openAs("manager", "Accounts");
  await applyFilters(page, { height });
  await waitForText(page, "11.00 USD", "dated");
  await page.getByRole("link", { name: "dated" }).click();
  assert.match(await page.locator(".tile", { hasText: "Closing balance" }).innerText(), /11\.00/);
  assert.match(
    await exportCsv(page),
    /,bank,owner,customer,account,currency\r\n.*,bank1,trader1,,dated,USD\r\n/,
  );
});

test("a tile says why its bushels differ from the sum of the rows", async () => {
  await issueReceipts([211, 212, 213], { site, commodity: "oats", gross: "1000.15" });
  const page = await openAs("manager", "Holdings");
  await waitForText(page, "their rounded rows add up to");
});

test("the filter Site and the search for a receipt ignore letter case", async () => {
  const page = await openAs("manager", "Holdings");
  await applyFilters(page, { site: "Luther" });
  await page.waitForURL(/site=luther/);
  await waitForText(page, "warehouse1/201");
  await searchFor(page, "Warehouse1/201");
  await waitForText(page, "Receipt warehouse1/201");
});

test("the row of a frozen account states the reason", async () => {
  const account = { owner: "trader1", account: "seized" };
  await openAccount("bank1", account);
  await commitCalls("bank1", "freeze_account", { ...account, reason: "court order" });
  const text = await findRow(await openAs("manager", "Accounts"), "seized").innerText();
  assert.match(text, /frozen/i);
  assert.match(text, /court order/);
});

async function reviewDeposit(account: string) {
  const page = await openConsole("bank1", "Accounts");
  await clickButton(page, "Deposit", account);
  return { page, review: await reviewForm(page, { amount: "44" }) };
}

test("a deposit that another browser has sent to the gateway is recognized", async () => {
  await openAccount("bank1", { owner: "trader1", account: "stalled" });
  const first = await reviewDeposit("stalled");
  assert.doesNotMatch(first.review, /would be a second/);
  const second = await reviewDeposit("stalled");
  signalNodes(/^orderer/, "SIGSTOP");
  try {
    await clickButton(first.page, "Submit");
    await second.page.getByText("An equal operation was submitted at this gateway").waitFor();
  } finally {
    signalNodes(/^orderer/, "SIGCONT");
  }
  await second.page.getByText("Account stalled has an equal posting").waitFor();
});

test("an unsent deposit is not repeated after another browser has entered it", async () => {
  await openAccount("bank1", { owner: "trader1", account: "unsent" });
  const { page } = await reviewDeposit("unsent");
  await page.route("**/transactions/deposit_cash", (route) => route.abort());
  await clickButton(page, "Submit");
  await page.getByRole("dialog").getByText("not known yet").waitFor();
  await page.keyboard.press("Escape");
  await confirmForm((await reviewDeposit("unsent")).page);
  await findSubmissions(page).getByText("has entered an equal operation since").waitFor();
  await page.unrouteAll();
  // Each look-up ends one round of the automatic repeats.
  await page.waitForResponse("**/v1/references?*");
  await page.waitForResponse("**/v1/references?*");
  assert.equal(await fetchBalance("unsent"), "44.00");
  await clickButton(page, "Repeat");
  await findSubmissions(page).getByText("Committed in block").waitFor();
  assert.equal(await fetchBalance("unsent"), "88.00");
});

// This shows an open bug, and fails once that is fixed. Only the first browser knows the deposit.
test("expected failure: a deposit that has not reached this gateway is recognized", async () => {
  const first = await openConsole("bank1", "Accounts");
  await first.route("**/transactions/deposit_cash", (route) => route.abort());
  await clickButton(first, "Deposit", "main");
  await reviewForm(first, { amount: "43" });
  await clickButton(first, "Submit");
  await first.getByRole("dialog").getByText("not known yet").waitFor();
  const second = await openConsole("bank1", "Accounts");
  await clickButton(second, "Deposit", "main");
  const review = await reviewForm(second, { amount: "43" });
  assert.match(review, /receives 43\.00 USD/);
  assert.throws(() => assert.match(review, /submitted|equal posting/));
});

test("an error does not tell the user to repeat a request with a header", async () => {
  const page = await openAs("manager", "To do");
  const detail = "not settled: repeat the request with the same Idempotency-Key. Cause: no peer";
  await page.route("**/previews/*", (route) =>
    route.fulfill({ status: 503, json: { code: "unavailable", detail } }),
  );
  await openPage(page, "Accounts");
  await clickButton(page, "Withdraw", "main");
  assert.equal(await reviewForm(page, { amount: "1" }), "Not submitted: no peer");
});
