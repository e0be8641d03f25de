import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import {
  applyFilters,
  clickButton,
  closeAllPages,
  confirmForm,
  dismissConfirmedSubmission,
  exportCsv,
  fillFields,
  findMemberRow,
  findRow,
  findSubmissions,
  openConsole,
  openPage,
  reviewForm,
  saveScreenshot,
  searchFor,
  signalNodes,
  signIn,
  submitForm,
  TIMEOUT_MS,
  waitForText,
} from "./browser.js";
import { createGatewayClient, expectSuccess, gateways, synchronizeGateways } from "./gateways.js";
import {
  commitCalls,
  fetchBalance,
  GOODS,
  issueReceipts,
  registerSite,
  requestLoan,
} from "./records.js";

// Each test has its own records and browser profiles. The last one kills peers.

const DEPOSIT_URL = "**/transactions/deposit_cash";

async function openTellerConsole(account: string) {
  await commitCalls("bank1", "open_account", { owner: "trader1", account });
  return openConsole("bank1", "Operations");
}

async function reviewDeposit(page: Page, account: string, amount: string) {
  await clickButton(page, "Deposit cash");
  return reviewForm(page, { owner: "trader1", account, amount });
}

async function runWhilePaused<Result>(namePattern: RegExp, action: () => Promise<Result>) {
  signalNodes(namePattern, "SIGSTOP");
  try {
    return await action();
  } finally {
    signalNodes(namePattern, "SIGCONT");
  }
}

async function waitUntil(description: string, isSatisfied: () => Promise<boolean>) {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!(await isSatisfied())) {
    assert.ok(Date.now() < deadlineMs, `timed out waiting until ${description}`);
    await sleep(1_000);
  }
}

/** Returns a proposal with the approvals of all other members. */
async function approveChange(change: "suspend" | "reinstate") {
  let files: Schemas["Proposal"] = await expectSuccess(
    createGatewayClient("bank1").POST("/v1/governance/draft", {
      body: {
        change,
        organization: "shipper1",
        ...(change === "suspend" && { allow_transactions: "true" }),
      },
    }),
  );
  for (const name of ["bank1", "trader1", "warehouse1"] as const) {
    files = await expectSuccess(
      createGatewayClient(name).POST("/v1/governance/approve", {
        body: { proposal: files.proposal, approvals: files.approvals },
        headers: { Authorization: `Bearer ${gateways[name].governanceToken}` },
      }),
    );
  }
  return { proposal: files.proposal, approvals: files.approvals };
}

function openProposal(page: Page, { proposal, approvals }: Required<Schemas["ProposalFiles"]>) {
  return page.getByLabel("Open a proposal").setInputFiles(
    [proposal, ...approvals].map((base64, index) => ({
      name: index === 0 ? "change.proposal" : `${index}.approval`,
      mimeType: "application/octet-stream",
      buffer: Buffer.from(base64, "base64"),
    })),
  );
}

await registerSite("ames");
await registerSite("gulf", "kg");
await commitCalls(
  "bank1",
  "open_account",
  { owner: "bank1", account: "main" },
  { owner: "trader1", account: "main" },
);
await commitCalls("bank1", "deposit_cash", { owner: "bank1", account: "main", amount: "90000" });
afterEach(closeAllPages);

test("a tab that listed an unsettled deposit shows its outcome, and does not apply it again", async () => {
  const first = await openTellerConsole("tabs");
  await reviewDeposit(first, "tabs", "5,000");
  const second = await runWhilePaused(/orderer/, async () => {
    await clickButton(first, "Submit");
    const tab = await signIn("bank1", undefined, first);
    await findSubmissions(tab).getByText("unsettled").waitFor();
    await sleep(2_100);
    return tab;
  });
  await dismissConfirmedSubmission(first);
  await second.reload();
  await openPage(second, "Operations");
  assert.equal(await findSubmissions(second).getByText("Committed in block").count(), 1);
  assert.match(await reviewDeposit(second, "tabs", "5000"), /submitted this before.*Committed/s);
  await saveScreenshot(second, "second-tab");
  await confirmForm(second);
  assert.equal(await fetchBalance("tabs"), "5000.00");

  assert.doesNotMatch(await reviewDeposit(first, "tabs", "5000"), /submitted this before/);
  await confirmForm(first);
  assert.equal(await fetchBalance("tabs"), "10000.00");
});

test("a late confirmation protects every later tab until its outcome is dismissed", async () => {
  const first = await openTellerConsole("late");
  await reviewDeposit(first, "late", "60");
  await first.route(
    DEPOSIT_URL,
    async (route) => {
      await route.fetch();
      await route.abort();
    },
    { times: 1 },
  );
  await clickButton(first, "Submit");
  await first.locator(".confirmation").waitFor();
  const second = await openConsole("bank1", "Operations", first);
  assert.match(await reviewDeposit(second, "late", "60"), /submitted this before.*Committed/s);
  await saveScreenshot(first, "late-confirmation");
  await clickButton(first, "Dismiss");
  assert.doesNotMatch(await reviewDeposit(first, "late", "60"), /submitted this before/);
  await confirmForm(second);
  assert.equal(await fetchBalance("late"), "60.00");
});

test("a tab that reviewed a deposit before another committed it is told the outcome", async () => {
  const first = await openTellerConsole("reviewed");
  const second = await openConsole("bank1", "Operations", first);
  await reviewDeposit(second, "reviewed", "70");
  await reviewDeposit(first, "reviewed", "70");
  await confirmForm(first);
  // A tab in another process receives changes of local storage asynchronously.
  await waitUntil("the second tab has the record", () =>
    second.evaluate(() => localStorage.length > 0),
  );
  await confirmForm(second);
  assert.equal(await fetchBalance("reviewed"), "70.00");
  assert.match(await second.locator(".confirmation").innerText(), /earlier submission was applied/);
});

test("the outcome in a hidden tab's form stays listed for a later tab", async () => {
  const first = await openTellerConsole("hidden");
  await reviewDeposit(first, "hidden", "8");
  // Playwright keeps every page visible.
  await first.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
  });
  await clickButton(first, "Submit");
  await first.getByText("Committed in block").waitFor();
  const second = await openConsole("bank1", "Operations", first);
  assert.match(await reviewDeposit(second, "hidden", "8"), /submitted this before/);
});

test("an unsettled deposit is recognized in another notation", async () => {
  const page = await openTellerConsole("notation");
  await reviewDeposit(page, "notation", "100.50");
  await runWhilePaused(/orderer/, async () => {
    await clickButton(page, "Submit");
    await page.reload();
  });
  for (const amount of ["100.5", "0100.50"]) {
    assert.match(await reviewDeposit(page, "notation", amount), /submitted this before/);
    await clickButton(page, "Cancel");
  }
  assert.doesNotMatch(await reviewDeposit(page, "notation", "100.05"), /submitted this before/);
  await submitForm(page, { amount: "100.5" });
  assert.equal(await fetchBalance("notation"), "100.50");
});

async function requestShipment(serial: number) {
  await issueReceipts([serial]);
  await commitCalls("trader1", "ship_lot", {
    warehouse: "warehouse1",
    serial: `${serial}`,
    shipper: "shipper1",
    shipment: `B${serial}`,
    destination: "warehouse1",
    destination_site: "gulf",
    tolerance: "4.5",
  });
}

test("the review and the transaction of an outturn show its weight, unit, grade and loss", async () => {
  await requestShipment(1);
  await commitCalls("shipper1", "accept_shipment", { shipment: "B1" });
  const page = await openConsole("trader1", "Shipments");
  await clickButton(page, "Accept outturn", "B1");
  assert.match(
    await reviewForm(page, { quantity: "56,000" }),
    /56,000 kg, grade 2; gain 67,458\.867 lb/,
  );
  const expected = /5,400 kg, grade 5 instead of 2; loss 44,095\.038 lb/;
  assert.match(await reviewForm(page, { quantity: "5,400", grade: "5" }), expected);
  await saveScreenshot(page, "outturn");
  await confirmForm(page);
  await page.locator(".confirmation a").click();
  await waitForText(page, "Arguments");
  assert.match(await page.getByRole("main").innerText(), expected);
});

test("the row and the refusal of a delivery name the accepted grade", async () => {
  await requestShipment(9020);
  const shipment = "B9020";
  await commitCalls("shipper1", "accept_shipment", { shipment });
  const outturn = { shipper: "shipper1", shipment, quantity: "20000", grade: "4" };
  await commitCalls("trader1", "accept_outturn", outturn);
  const page = await openConsole("warehouse1", "Shipments");
  assert.match(await findRow(page, shipment).innerText(), /Grade 2.*20,000 kg, grade 4/s);
  await saveScreenshot(page, "accepted-grade");
  await clickButton(page, "Deliver", shipment);
  assert.match(
    await reviewForm(page, { ticket: "T9021", serial: "9021", gross: "20,000" }),
    /has accepted 20000\.000 kg of grade 4/,
  );
  await submitForm(page, { grade: "4" });
});

test("the row of a shipment that arrives heavier states a gain", async () => {
  await requestShipment(9025);
  const key = { shipper: "shipper1", shipment: "B9025" };
  await commitCalls("shipper1", "accept_shipment", { shipment: key.shipment });
  await commitCalls("warehouse1", "deliver_shipment", {
    ...key,
    ticket: "T9026",
    serial: "9026",
    gross: "26000",
  });
  await waitForText(await openConsole("trader1", "Shipments"), "Gain 1,320", key.shipment);
});

test("the review and the row of a presentation show its discrepancies", async () => {
  await issueReceipts([9022], { commodity: "wheat" });
  await commitCalls("bank1", "open_account", { owner: "shipper1", account: "main" });
  const credit = { credit: "C9022", beneficiary: "trader1" };
  await commitCalls("shipper1", "request_credit", {
    ...credit,
    bank: "bank1",
    amount: "1",
    commodity: "corn",
    quantity: "56000",
    account: "main",
    expires: "2099-01-01T00:00:00Z",
  });
  await commitCalls("bank1", "open_credit", { ...credit, applicant: "shipper1" });
  const page = await openConsole("trader1", "Letters of credit");
  await clickButton(page, "Present", "C9022");
  assert.match(
    await reviewForm(page, { account: "main", warehouse: "warehouse1", serial: "9022" }),
    /The bank cannot honor this presentation: commodity is wheat, not corn/,
  );
  await saveScreenshot(page, "discrepancy");
  await confirmForm(page);
  await waitForText(page, "commodity is wheat, not corn", "C9022");
});

test("a seller sees its open offers, and their buyers", async () => {
  await issueReceipts([9023, 9024]);
  const offer = { warehouse: "warehouse1", bank: "bank1", account: "main", price: "100" };
  await commitCalls(
    "trader1",
    "offer_trade",
    { ...offer, serial: "9023", buyer: "shipper1" },
    { ...offer, serial: "9024", buyer: "warehouse1" },
  );
  const page = await openConsole("trader1", "Offers");
  const text = await page.getByRole("main").innerText();
  assert.match(text, /warehouse1\/9023.*trader1\s+shipper1/s);
  assert.match(text, /warehouse1\/9024.*trader1\s+warehouse1/s);
  await saveScreenshot(page, "own-offers");
});

test("a shipper reviews the tolerance", async () => {
  await requestShipment(2);
  const page = await openConsole("shipper1", "Shipments");
  await clickButton(page, "Accept", "B2");
  assert.match(await reviewForm(page), /tolerance 4\.50%/);
});

test("the second click of a double click neither submits nor closes a review", async () => {
  const page = await openConsole("warehouse1", "Operations");
  await page.setViewportSize({ width: 1280, height: 585 });
  await clickButton(page, "Issue a receipt");
  await reviewForm(page, { ...GOODS, serial: "3", ticket: "T3" });
  const submit = page.getByRole("button", { name: "Submit" });
  for (const button of [submit, page.getByRole("button", { name: "Cancel", exact: true })]) {
    await button.click({ trial: true });
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    assert.ok(await page.locator(".preview").isVisible());
  }
  await fillFields(page, "dialog", { grade: "3" });
  await page.getByRole("button", { name: "Review" }).dblclick({ delay: 50 });
  await submit.click({ trial: true });
  await saveScreenshot(page, "double-click");
  assert.equal(await page.evaluate(() => localStorage.length), 0);
});

test("a shrink below one percent keeps its percent sign", async () => {
  const page = await openConsole("warehouse1", "Operations");
  await clickButton(page, "Issue a receipt");
  const values = { ...GOODS, serial: "4", ticket: "T4", moisture: "16", shrink: "0.7 %" };
  assert.match(await reviewForm(page, values), /net 55,608 lb/);
});

test("the review of a second adjustment shows its own difference", async () => {
  await commitCalls("warehouse1", "adjust_stock", {
    site: "ames",
    commodity: "rye",
    measured: "700000",
    reason: "Count",
  });
  const page = await openConsole("warehouse1", "Stock");
  await clickButton(page, "Adjust", "rye");
  assert.match(
    await reviewForm(page, { measured: "710,000", reason: "Recount" }),
    /Increases by 10,000 to 710,000.*Sum of all adjustments|Sum of all adjustments.*Increases by 10,000 to 710,000/s,
  );
  await saveScreenshot(page, "adjustment");
});

test("an open review follows the ledger, and says that it has changed", async () => {
  await issueReceipts([12], { commodity: "rice" });
  const page = await openConsole("warehouse1", "Stock");
  await clickButton(page, "Adjust", "rice");
  assert.match(await reviewForm(page, { measured: "55,000", reason: "Count" }), /by 1,000 to/);
  await issueReceipts([13], { commodity: "rice" });
  await page.getByText("The effects have changed").waitFor();
  assert.match(await page.locator(".preview").innerText(), /Decreases by 57,000 to 55,000/);
  await saveScreenshot(page, "changed-review");
});

test("a submission is not applied with effects that changed after its review", async () => {
  await issueReceipts([9001], { commodity: "canola" });
  const page = await openConsole("warehouse1", "Stock");
  await clickButton(page, "Adjust", "canola");
  assert.match(await reviewForm(page, { measured: "55,000", reason: "Count" }), /by 1,000 to/);
  await page.route(
    "**/transactions/adjust_stock",
    async (route) => {
      await issueReceipts([9002], { commodity: "canola" });
      await route.continue();
    },
    { times: 1 },
  );
  await clickButton(page, "Submit");
  const outcome = page.locator("body:not(:has(dialog)) .confirmation, dialog .alert");
  assert.match(await outcome.innerText(), /Not applied: its effects changed/);
  assert.match(await submitForm(page), /Decreases by 57,000 to 55,000/);
});

test("an unsettled load-out is recognized in another unit", async () => {
  await issueReceipts([9003], { commodity: "rye" });
  const page = await openConsole("trader1", "Operations");
  const reviewLoadOut = async (quantity: string) => {
    await clickButton(page, "Load out");
    return reviewForm(page, { warehouse: "warehouse1", serial: "9003", quantity });
  };
  await reviewLoadOut("100 bu");
  await runWhilePaused(/orderer/, async () => {
    await clickButton(page, "Submit");
    await page.reload();
  });
  assert.doesNotMatch(await reviewLoadOut("100"), /submitted this before/);
  await clickButton(page, "Cancel");
  assert.match(await reviewLoadOut("5,600"), /submitted this before/);
  await confirmForm(page);
  assert.match(await page.locator(".confirmation").innerText(), /was applied, once/);
});

test("a search finds a receipt whose warehouse is given by no member's name", async () => {
  await issueReceipts([9004]);
  const page = await openConsole("trader1", "Operations");
  await searchFor(page, "2/9004");
  await waitForText(page, "Receipt warehouse1/9004");
});

test("a search continues after a page that ended early", async () => {
  await issueReceipts([14]);
  const page = await openConsole("trader1", "Operations");
  const path = "/v1/contracts/grain/reports/search";
  const params = { query: { text: "T14" } };
  const lastPage = await expectSuccess(createGatewayClient("trader1").GET(path, { params }));
  await page.route(`**${path}*`, (route) =>
    route.fulfill({
      json: route.request().url().includes("cursor=next")
        ? lastPage
        : { rows: [], next_cursor: "next" },
    }),
  );
  await searchFor(page, "T14");
  await waitForText(page, "Receipt warehouse1/14");
});

test("a count that is a lower bound keeps its section", async () => {
  const page = await openConsole("trader1", "Operations");
  await page.route("**/reports/pending_actions*", (route) =>
    route.fulfill({
      json: { rows: [], counts: { offer: "0", overdue_loan: "0" }, lower_bounds: ["overdue_loan"] },
    }),
  );
  await openPage(page, "To do");
  assert.match(await page.locator(".counts").innerText(), /Overdue loans\s+0\+/i);
});

async function openSplitForm(serial: number) {
  await issueReceipts([serial]);
  const page = await openConsole("trader1", "Operations");
  await searchFor(page, `warehouse1/${serial}`);
  await clickButton(page, "Split");
  return page;
}

test("the review of a split shows only serials that will exist", async () => {
  const page = await openSplitForm(5);
  const preview = await reviewForm(page, { quantities: "6,000" });
  assert.match(preview, /50,000 lb/);
  assert.doesNotMatch(preview, /\d{12}/);
  assert.match(
    await reviewForm(page, { new_serials: "100000000001, 100000000002" }),
    /warehouse1\/100000000002/,
  );
});

test("an open review says that the operation would now be rejected", async () => {
  const page = await openSplitForm(15);
  await reviewForm(page, { quantities: "6,000" });
  await commitCalls("trader1", "redeem_receipt", { warehouse: "warehouse1", serial: "15" });
  await page.getByText("This would now be rejected").waitFor();
  assert.equal(await page.locator(".preview").count(), 0);
});

test("a split by a weight with a decimal comma is refused", async () => {
  const page = await openSplitForm(6);
  assert.match(await reviewForm(page, { quantities: "12500,5" }), /Not submitted.*'12500,5'/);
  assert.match(await reviewForm(page, { quantities: "12,500.5; 7" }), /12,500\.500 lb/);
});

test("a review shows text that looks like a number as typed", async () => {
  const page = await openConsole("warehouse1", "Stock");
  await clickButton(page, "Register a site");
  assert.match(
    await reviewForm(page, { site: "boone", location: "Iowa", license: "1042.50" }),
    /License: 1042\.50/,
  );
});

test("a buyer sees a shortfall in the offers, on the receipt and in the review", async () => {
  await issueReceipts([7], { commodity: "oats" });
  await commitCalls("warehouse1", "adjust_stock", {
    site: "ames",
    commodity: "oats",
    measured: "16000",
    reason: "Fire",
  });
  await commitCalls("trader1", "offer_trade", {
    warehouse: "warehouse1",
    serial: "7",
    buyer: "bank1",
    bank: "bank1",
    account: "main",
    price: "100",
  });
  const expected = /Site is short by 40,000 lb/;
  const page = await openConsole("bank1", "Offers");
  assert.match(await findRow(page, "oats").innerText(), expected);
  await saveScreenshot(page, "offer-shortfall");
  await page.getByRole("link", { name: "warehouse1/7" }).click();
  await waitForText(page, "Provenance");
  assert.match(await page.getByRole("main").innerText(), expected);
  await clickButton(page, "Buy");
  assert.match(await reviewForm(page, { account: "main" }), expected);
  await saveScreenshot(page, "purchase-shortfall");
});

test("holdings follow a change beyond the visible rows", async () => {
  await issueReceipts(
    Array.from({ length: 101 }, (_, index) => 1000 + index),
    { owner: "shipper1" },
  );
  const page = await openConsole("shipper1", "Holdings");
  const height = await commitCalls("shipper1", "pledge_receipt", {
    warehouse: "warehouse1",
    serial: "1100",
    bank: "bank1",
  });
  await waitUntil(`the export has the pledge of block ${height}`, async () =>
    /warehouse1,1100,.*pledged/.test(await exportCsv(page)),
  );
  await page.getByRole("button", { name: "Show more" }).click();
  assert.match(await findRow(page, "warehouse1/1100").innerText(), /pledged/);
});

async function openLoan(loan: string, serial: number, maturity: string) {
  await issueReceipts([serial]);
  await requestLoan(loan, serial, { maturity });
  await commitCalls("bank1", "open_loan", { borrower: "trader1", loan, bank_account: "main" });
}

test("an unsettled repayment is recognized with its default account", async () => {
  await openLoan("L16", 16, "2099-01-01T00:00:00Z");
  const page = await openConsole("trader1", "Loans");
  await clickButton(page, "Repay", "L16");
  await reviewForm(page, { amount: "1" });
  await runWhilePaused(/orderer/, async () => {
    await clickButton(page, "Submit");
    await page.reload();
  });
  await clickButton(page, "Repay", "L16");
  assert.match(await reviewForm(page, { amount: "1", account: "main" }), /submitted this before/);
});

/** Leaves the submission listed, as a reload does before the outcome arrives. */
function submitAndReload(page: Page) {
  return runWhilePaused(/orderer/, async () => {
    await clickButton(page, "Submit");
    await page.reload();
  });
}

async function reviewLoanAction(
  page: Page,
  button: string,
  loan: string,
  values: Record<string, string>,
) {
  await clickButton(page, button, loan);
  return reviewForm(page, values);
}

test("a repayment from another account is no duplicate", async () => {
  await openLoan("L9010", 9010, "2099-01-01T00:00:00Z");
  await commitCalls("bank1", "open_account", { owner: "trader1", account: "reserve" });
  await commitCalls("bank1", "deposit_cash", { owner: "trader1", account: "reserve", amount: "9" });
  const page = await openConsole("trader1", "Loans");
  const reviewRepayment = (values: Record<string, string>) =>
    reviewLoanAction(page, "Repay", "L9010", values);
  await reviewRepayment({ amount: "1" });
  await submitAndReload(page);
  await findSubmissions(page).getByText("Committed in block").waitFor();
  assert.match(await reviewRepayment({ amount: "1", account: "reserve" }), /in addition to/);
  await confirmForm(page);
  assert.equal(await fetchBalance("reserve"), "8.00");

  await reviewRepayment({ amount: "2", account: "reserve" });
  await submitAndReload(page);
  assert.match(await reviewRepayment({ amount: "2" }), /in addition to/);
  await reviewForm(page, { amount: "1", account: "main" });
  assert.match(await page.locator("dialog .messages").innerText(), /submitted this before/);
});

test("an unsettled repayment is recognized without its account", async () => {
  await openLoan("L9011", 9011, "2099-01-01T00:00:00Z");
  const page = await openConsole("trader1", "Loans");
  await reviewLoanAction(page, "Repay", "L9011", { amount: "10", release: "1", account: "main" });
  await page.route("**/transactions/repay_loan", (route) => route.abort());
  await submitAndReload(page);
  assert.match(
    await reviewLoanAction(page, "Repay", "L9011", { amount: "10", release: "1" }),
    /submitted this before/,
  );
});

test("the rest of a loan is no duplicate of its first half", async () => {
  await openLoan("L9015", 9015, "2099-01-01T00:00:00Z");
  const page = await openConsole("trader1", "Loans");
  await reviewLoanAction(page, "Repay", "L9015", { amount: "5" });
  await submitAndReload(page);
  await findSubmissions(page).getByText("Committed in block").waitFor();
  assert.match(await reviewLoanAction(page, "Repay", "L9015", {}), /in addition to/);
});

test("a refreshed review shows another tab's equal repayment as a duplicate", async () => {
  await openLoan("L9018", 9018, "2099-01-01T00:00:00Z");
  const first = await openConsole("trader1", "Loans");
  const second = await openConsole("trader1", "Loans", first);
  await reviewLoanAction(first, "Repay", "L9018", { amount: "5" });
  await reviewLoanAction(second, "Repay", "L9018", { amount: "5" });
  await confirmForm(second);
  const messages = first.locator("dialog .messages");
  await messages.getByText(/submitted this before|changed since your review/).waitFor();
  assert.match(await messages.innerText(), /submitted this before/);
});

test("the rest of a receipt is no duplicate of its first half", async () => {
  await issueReceipts([9016], { commodity: "barley" });
  const page = await openConsole("trader1", "Operations");
  const receipt = { warehouse: "warehouse1", serial: "9016" };
  await clickButton(page, "Load out");
  await reviewForm(page, { ...receipt, quantity: "28,000" });
  await submitAndReload(page);
  await findSubmissions(page).getByText("Committed in block").waitFor();
  await clickButton(page, "Load out");
  assert.match(await reviewForm(page, receipt), /in addition to/);
});

test("a prefilled grade is sent with its spaces", async () => {
  for (const [serial, grade] of [
    [9017, " 2 "],
    [9019, "\u00a0"],
  ] as const) {
    await issueReceipts([serial], { commodity: "sorghum", grade });
    await commitCalls("trader1", "offer_trade", {
      warehouse: "warehouse1",
      serial: String(serial),
      buyer: "bank1",
      bank: "bank1",
      account: "main",
      price: "1",
    });
    const page = await openConsole("bank1", "Operations");
    await searchFor(page, `warehouse1/${serial}`);
    await clickButton(page, "Buy");
    assert.match(await reviewForm(page, { account: "main" }), /If you submit this now/);
  }
});

test("an unsettled repayment from another account is no duplicate", async () => {
  await openLoan("L9012", 9012, "2099-01-01T00:00:00Z");
  await commitCalls("bank1", "open_account", { owner: "trader1", account: "other" });
  await commitCalls("bank1", "deposit_cash", { owner: "trader1", account: "other", amount: "10" });
  const page = await openConsole("trader1", "Loans");
  await reviewLoanAction(page, "Repay", "L9012", {});
  await page.route("**/transactions/repay_loan", (route) => route.abort());
  await submitAndReload(page);
  assert.match(
    await reviewLoanAction(page, "Repay", "L9012", { account: "other" }),
    /in addition to/,
  );
});

test("a member that is no party finds a dispute and votes on it", async () => {
  await openLoan("L9090", 9090, "2099-01-01T00:00:00Z");
  const borrower = await openConsole("trader1", "Loans");
  await reviewLoanAction(borrower, "Dispute", "L9090", { reason: "payment refused" });
  await confirmForm(borrower);
  const voter = await openConsole("shipper1", "Loans");
  await waitForText(voter, "payment refused");
  await reviewLoanAction(voter, "Decide", "L9090", { decision: "bar" });
  await confirmForm(voter);
  await waitForText(voter, "shipper1: bar");
});

test("a search finds a key with a slash, also beside a receipt of that name", async () => {
  await issueReceipts([9013]);
  const page = await openTellerConsole("keys");
  for (const key of ["invoice/2030/7", "bank1/2030", "warehouse1/9013"]) {
    const { transaction_id } = await expectSuccess(
      createGatewayClient("bank1").POST("/v1/contracts/grain/transactions/deposit_cash", {
        body: { owner: "trader1", account: "keys", amount: "1" },
        params: { header: { "Idempotency-Key": key } },
      }),
    );
    await searchFor(page, key);
    await waitForText(page, transaction_id ?? assert.fail("the commit has no transaction_id"));
  }
  await waitForText(page, "corn", "warehouse1/9013");
});

test("an action follows a change that its row does not show", async () => {
  await openLoan("L8", 8, "2099-01-01T00:00:00Z");
  await issueReceipts([9]);
  const amendment = { bank: "bank1", loan: "L8", receipts: "warehouse1/9" };
  await commitCalls("trader1", "request_collateral_change", amendment);
  const page = await openConsole("bank1", "Loans");
  await commitCalls("trader1", "request_collateral_change", amendment);
  // The first refresh can have started before the commit.
  for (let refreshCount = 0; refreshCount < 2; refreshCount++) {
    const row = await findRow(page, "L8").elementHandle();
    await commitCalls("bank1", "deposit_cash", { owner: "bank1", account: "main", amount: "1" });
    await row?.waitForElementState("hidden");
  }
  await clickButton(page, "Approve change", "L8");
  assert.equal(await page.locator("dialog [name=amendment]").inputValue(), "2");
});

test("a list at a height judges maturity and expiry by the time of that block", async () => {
  const expires = "2099-01-01T00:00:00Z";
  await openLoan("L10", 10, expires);
  await issueReceipts([11]);
  await commitCalls("trader1", "offer_trade", {
    warehouse: "warehouse1",
    serial: "11",
    buyer: "bank1",
    bank: "bank1",
    account: "main",
    price: "1",
    expires,
  });
  const height = await commitCalls("trader1", "request_credit", {
    bank: "bank1",
    credit: "C10",
    beneficiary: "shipper1",
    amount: "1",
    commodity: "corn",
    quantity: "1",
    account: "main",
    expires,
  });
  const page = await signIn("bank1");
  await page.clock.setSystemTime("2099-06-01T00:00Z");
  for (const [label, rowText, status] of [
    ["Loans", "L10", "overdue"],
    ["Letters of credit", "C10", "expired"],
    ["Offers", "warehouse1/11", "expired"],
  ] as const) {
    await openPage(page, label);
    await waitForText(page, status, rowText);
    await applyFilters(page, { height });
    await page.getByText(`as it was after block ${height}`).waitFor();
    assert.doesNotMatch(await findRow(page, rowText).innerText(), /overdue|expired/);
  }
});

test("an export has reversals, and marks text that a spreadsheet would convert", async () => {
  await commitCalls("bank1", "request_reversal", {
    reversal: "007",
    owner: "trader1",
    account: "main",
    amount: "1.50",
    reason: "1-2",
  });
  const page = await openConsole("trader1", "Corrections");
  assert.match(await exportCsv(page), /reversals,bank1,trader1,'007,main,1\.50,USD,requested,'1-2/);
});

test("the export of a daily position names its day", async () => {
  await issueReceipts([9014]);
  const page = await openConsole("warehouse1", "Stock");
  assert.match(await exportCsv(page), /start,end,.*\r\n([\d-]{10}T00:00:00Z,){2}warehouse1,/);
});

test("the export of an empty list has a byte order mark and a header", async () => {
  const page = await openConsole("warehouse1", "Loans");
  assert.match(await exportCsv(page), /^\ufeffbank,loan,borrower,status,[a-z_.,]+\r\n$/);
});

test("blocks tell a cancellation from an automatic retry", async () => {
  const page = await openTellerConsole("cancelled");
  await reviewDeposit(page, "cancelled", "1");
  await page.route(DEPOSIT_URL, (route) => route.abort());
  await clickButton(page, "Submit");
  await clickButton(page, "Close");
  await clickButton(page, "Cancel submission");
  await findSubmissions(page).getByText("Not applied").waitFor();
  await page.goto(`${gateways.bank1.url}/#block?height=${await synchronizeGateways()}`);
  assert.match(await findRow(page, "admin of bank1").first().innerText(), /Cancel reference/);

  // The SDK withdraws an attempt only after minutes without a quorum, so the flag is substituted.
  const height = await commitCalls("bank1", "deposit_cash", {
    owner: "trader1",
    account: "cancelled",
    amount: "1",
  });
  const block = await expectSuccess(
    createGatewayClient("bank1").GET("/v1/blocks/{height}", { params: { path: { height } } }),
  );
  const transactions = block.transactions.map((transaction) => ({
    ...transaction,
    flag: "CANCELLED",
  }));
  await page.route(`**/v1/blocks/${height}*`, (route) =>
    route.fulfill({ json: { ...block, transactions } }),
  );
  await page.goto(`${gateways.bank1.url}/#block?height=${height}`);
  assert.match(await findRow(page, "Deposit cash").first().innerText(), /automatic retry/);
});

test("a page recovers from a load that failed slowly", async () => {
  const page = await openConsole("bank1", "Operations");
  await page.route(
    "**/reports/accounts*",
    async (route) => {
      await page.clock.setSystemTime(Date.now() + 60_000);
      await route.abort();
    },
    { times: 1 },
  );
  await openPage(page, "Accounts");
  await waitForText(page, "USD");
});

test("the nodes are not shown as ready without a gateway", async () => {
  const page = await openConsole("bank1", "Network");
  await waitForText(page, "bank1-peer1");
  await page.route("**/v1/network*", (route) => route.abort());
  await waitForText(page, "The gateway did not answer.");
  assert.equal(await findRow(page, "ready").count(), 0);
});

test("nodes that are warming up are neither ready nor halted", async () => {
  const page = await openConsole("bank1", "Network");
  await page.route("**/v1/network*", (route) =>
    route.fulfill({
      json: {
        genesis_hash: "0".repeat(64),
        configuration_number: "0",
        ordering: "raft",
        orderer_quorum: 1,
        halted_contracts: [],
        nodes: ["peer", "orderer"].map((role) => ({
          name: role,
          role,
          organization: "bank1",
          state: "recovering",
          warming_up: true,
          height: "1",
        })),
      },
    }),
  );
  await waitForText(page, "Some nodes serve, but are not ready yet.");
  assert.equal(await page.locator(".badge", { hasText: "warming up" }).count(), 2);
});

for (const [label, name] of [
  ["Collateral", "bank"],
  ["Stock", "warehouse"],
] as const) {
  test(`the cleared filter ${name} shows the member that the report applies`, async () => {
    const page = await openConsole("bank1", label);
    const earlierForm = await page.locator(".filters").elementHandle();
    await applyFilters(page, { [name]: "" });
    await earlierForm?.waitForElementState("hidden");
    await page.locator(`.filters [name=${name}]:has([value=bank1]:checked)`).waitFor();
  });
}

test("the stock at a height lists no site that was registered later", async () => {
  const height = await registerSite("earlier");
  await registerSite("later");
  const page = await openConsole("warehouse1", "Stock");
  const sites = page.locator(".card", { has: page.getByRole("heading", { name: "Sites" }) });
  await sites.getByRole("cell", { name: "later" }).waitFor();
  await applyFilters(page, { height });
  await sites.getByText("Clear Height").waitFor();
  assert.equal(await sites.getByRole("cell", { name: "later" }).count(), 0);
  await applyFilters(page, { height: "" });
  await sites.getByRole("cell", { name: "later" }).waitFor();
});

test("a form keeps and offers a member that has lost its role", async () => {
  await issueReceipts([77001]);
  const page = await signIn("trader1");
  await page.getByRole("navigation").waitFor();
  await page.route(/\/v1\/session\b/, async (route) => {
    const session: Schemas["Session"] = await (await route.fetch()).json();
    const members = session.members.map((member) =>
      member.name === "warehouse1" ? { ...member, roles: [] } : member,
    );
    await route.fulfill({ json: { ...session, members } });
  });
  await page.reload();
  await searchFor(page, "warehouse1/77001");
  await clickButton(page, "Load out");
  assert.equal(await page.locator("dialog [name=warehouse]").inputValue(), "warehouse1");
  await submitForm(page);
  await openPage(page, "Holdings");
  await fillFields(page, ".filters", { warehouse: "warehouse1" });
  await page.unrouteAll({ behavior: "wait" });
});

test("a draft states no status, and keeps its approval across other files and a reload", async () => {
  const page = await signIn("trader1", gateways.trader1.governanceToken);
  await openPage(page, "Governance");
  const { proposal, approvals } = await approveChange("suspend");
  await openProposal(page, { proposal, approvals: [] });
  assert.match(await page.getByText("counts in no policy").innerText(), /would suspend shipper1/);
  await waitForText(page, "3 more approvals");
  await clickButton(page, "Approve as trader1");
  await waitForText(page, "2 more approvals");
  const approvers = page.locator("dt:text-is('Approved by') + dd");
  await approvers.getByText("trader1").waitFor();
  await openProposal(page, { proposal, approvals: approvals.slice(0, 1) });
  assert.match(await approvers.filter({ hasText: "bank1" }).innerText(), /trader1/);
  await findMemberRow(page, "bank1").getByRole("button", { name: "Suspend" }).click();
  await waitForText(page, "would suspend bank1");
  await page.reload();
  await clickButton(page, "Open", "change.proposal");
  assert.deepEqual((await approvers.innerText()).split(", ").sort(), ["bank1", "trader1"]);
  await saveScreenshot(page, "saved-proposals");
  await clickButton(page, "Discard", "suspend-bank1.proposal");
  await findRow(page, "suspend-bank1.proposal").waitFor({ state: "detached" });
});

/** The suspension that the next test applies, and the one after it undoes. */
let suspension: Required<Schemas["ProposalFiles"]>;

test("governance follows a suspension that another member submits", async () => {
  const page = await openConsole("trader1", "Governance");
  const body = await approveChange("suspend");
  suspension = body;
  await openProposal(page, body);
  await page.locator(".badge", { hasText: "approved" }).waitFor();
  await expectSuccess(createGatewayClient("bank1").POST("/v1/governance/submit", { body }));
  await findMemberRow(page, "shipper1").getByText("suspended").waitFor();
  await page.locator(".badge", { hasText: "applied" }).waitFor();
  const suspended = await openConsole("shipper1", "Holdings");
  await suspended.getByText("shipper1 is suspended.").waitFor();
  assert.equal(await page.getByText("is suspended.").count(), 0);
});

test("the reinstatement after that is explained, and its unanswered submission is not called a failure", async () => {
  const page = await openConsole("trader1", "Governance");
  const body = await approveChange("reinstate");
  await openProposal(page, body);
  await page.route("**/governance/submit", (route) => route.abort());
  await clickButton(page, "Submit");
  await page.getByRole("alert").first().waitFor();
  const text = await page.getByRole("main").innerText();
  await saveScreenshot(page, "proposal-unsettled");
  await expectSuccess(createGatewayClient("bank1").POST("/v1/governance/submit", { body }));
  assert.match(text, /would reinstate shipper1.*not known yet/s);
  await page.locator(".badge", { hasText: "applied" }).waitFor();
  assert.equal(await page.getByText("not known yet").count(), 0);
  await openProposal(page, suspension);
  assert.match(
    await page.getByText("counts in no policy").innerText(),
    /^Configuration 1 applied this proposal, to suspend shipper1.*later updates/,
  );
  assert.equal(await page.getByText("nobody", { exact: true }).count(), 0);
});

test("the network is halted once too few members can endorse", async () => {
  const page = await openConsole("bank1", "Network");
  const state = page.locator(".tile", { hasText: "State" });
  signalNodes(/^shipper1-peer/, "SIGKILL");
  await state.filter({ hasText: /Degraded.*No peer of shipper1 is ready/ }).waitFor();
  signalNodes(/^trader1-peer/, "SIGKILL");
  assert.match(await state.filter({ hasText: "trader1" }).innerText(), /Halted.*Too few members/s);
  await saveScreenshot(page, "halted");
});
