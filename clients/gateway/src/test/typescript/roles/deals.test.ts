import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  applyFilters,
  clickButton,
  closeAllPages,
  confirmForm,
  exportCsv,
  findRow,
  findSubmissions,
  openConsole,
  reviewForm,
  saveScreenshot,
  waitForText,
} from "../browser.js";
import { commitCalls, fetchBalance, issueReceipts, openAccount, registerSite } from "../records.js";

// The files of this directory share one network. This one issues the serials from 700,000 on.

const SERIALS = Array.from({ length: 100 }, (_, index) => 700_001 + index);

await registerSite("nevada");
await issueReceipts(SERIALS, { site: "nevada" });
await openAccount("bank1", { owner: "trader1", account: "sales" });
await openAccount("bank1", { owner: "bank2", account: "grain" }, "449000");
afterEach(closeAllPages);

test("a trader offers 100 receipts in one transaction", async () => {
  const page = await openConsole("trader1", "Holdings");
  await applyFilters(page, { site: "nevada" });
  await page.waitForURL(/site=nevada/);
  await waitForText(page, "100 titles");
  await clickButton(page, "Select all shown");
  await waitForText(page, "100 receipts selected, 100,000.00 bu");
  await saveScreenshot(page, "selection");
  await clickButton(page, "Offer selected");
  const terms = { buyer: "bank2", bank: "bank1", account: "sales", price_per_bushel: "4.50" };
  assert.match(
    await reviewForm(page, terms),
    /All or none: 100 receipts, 100,000\.00 bu, 450,000\.00 USD/,
  );
  await saveScreenshot(page, "deal-offer");
  await confirmForm(page);
  await page.locator(".confirmation a").click();
  await waitForText(page, "100 operations: Offer trade");
  await waitForText(page, "700100");
  await saveScreenshot(page, "atomic-transaction");
});

test("the export of offers has a column for each of their terms", async () => {
  const csv = await exportCsv(await openConsole("bank2", "Offers"));
  assert.match(csv, /offer\.buyer,offer\.price,.*,bank2,4500\.00,/s);
  assert.doesNotMatch(csv, /[{}]/);
});

test("a buyer settles all 100 or none, and once although the answer is lost", async () => {
  const page = await openConsole("bank2", "Offers");
  await clickButton(page, "Select all shown");
  await saveScreenshot(page, "offer-selection");
  await clickButton(page, "Buy selected");
  assert.match(
    await reviewForm(page, { account: "grain", bank: "bank1" }),
    /Not submitted.*insufficient funds/,
  );
  assert.equal(await fetchBalance("sales"), "0.00");

  await commitCalls("bank1", "deposit_cash", { owner: "bank2", account: "grain", amount: "1000" });
  assert.match(
    await reviewForm(page),
    /All or none: 100 receipts, 100,000\.00 bu, 450,000\.00 USD/,
  );
  await saveScreenshot(page, "deal-purchase");
  await page.route(
    "**/v1/transactions",
    async (route) => {
      await route.fetch();
      await route.abort();
    },
    { times: 1 },
  );
  await clickButton(page, "Submit");
  await findSubmissions(page).getByText("Committed in block").waitFor();
  await waitForText(page, "No open offers match.");
  assert.equal(await fetchBalance("sales"), "450000.00");
});

test("the rejection of a deal names its receipt", async () => {
  const page = await openConsole("bank2", "Holdings");
  for (const serial of ["700001", "700002"]) {
    await findRow(page, serial).getByRole("checkbox").check();
  }
  await commitCalls("bank2", "redeem_receipt", { warehouse: "warehouse1", serial: "700002" });
  await clickButton(page, "Offer selected");
  const terms = { buyer: "trader1", bank: "bank1", account: "grain", price_per_bushel: "5" };
  assert.match(await reviewForm(page, terms), /Not submitted: warehouse1\/700002: .*redeemed/);
});
