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
  openConsole,
  openPage,
  reviewForm,
  runAction,
  saveScreenshot,
  searchFor,
  signIn,
  submitForm,
  waitForText,
} from "../browser.js";
import { commitCalls, issueReceipts, openAccount, registerSite, requestLoan } from "../records.js";

// The files of this directory share one network. This one issues the serials from 900,000 on, and
// only it has business with bank2 as a bank.

const DAY_MS = 24 * 60 * 60 * 1000;
const AT_BANK2 = { bank: "bank2", account: "operating" };

function formatTimeIn(dayCount: number) {
  return new Date(Date.now() + dayCount * DAY_MS).toISOString();
}

function findTile(page: Page, label: string) {
  return page.locator(".tile", { hasText: label });
}

await registerSite("story");
await registerSite("dry");
await issueReceipts([900_001, 900_002], { site: "story" });
await issueReceipts([900_003], { site: "dry" });
await openAccount("bank2", { owner: "bank2", account: "lending" }, "100000");
await openAccount("bank2", { owner: "trader1", account: "operating" });
await requestLoan("harvest-soon", 900_001, {
  ...AT_BANK2,
  principal: "3000",
  interest: "30",
  maturity: formatTimeIn(3),
});
await requestLoan("harvest-late", 900_003, {
  ...AT_BANK2,
  principal: "2000",
  maturity: formatTimeIn(90),
});
afterEach(closeAllPages);

test("the console opens on what waits for the bank, and counts it", async () => {
  const page = await signIn("bank2");
  await findTile(page, "Loan requests").getByText("2").waitFor();
  const count = page.locator("nav .count");
  await count.getByText("2").waitFor();
  await saveScreenshot(page, "todo");
  await clickButton(page, "Open", "harvest-soon");
  assert.match(
    await reviewForm(page, { bank_account: "lending" }),
    /Principal: 3,000\.00\n.*Repayment: 3,030\.00\n/s,
  );
  await saveScreenshot(page, "loan-review");
  await confirmForm(page);
  await count.getByText("1").waitFor();
  await clickButton(page, "Open", "harvest-late");
  await submitForm(page, { bank_account: "lending" });
  await waitForText(page, "Nothing waits for you.");
  await count.waitFor({ state: "hidden" });
});

test("a lapsed request can be declined, but not opened", async () => {
  await requestLoan("lapsing", 900_002, { ...AT_BANK2, maturity: formatTimeIn(10) });
  const page = await signIn("bank2");
  await page.clock.setSystemTime(formatTimeIn(6));
  await openPage(page, "Loans");
  await waitForText(page, "lapsed", "lapsing");
  assert.deepEqual(await findRow(page, "lapsing").getByRole("button").allTextContents(), [
    "Decline",
  ]);
  await clickButton(page, "Decline", "lapsing");
  await submitForm(page);
});

test("an enforced loan shows what was repaid", async () => {
  const page = await signIn("bank2");
  // A loan can be enforced only days after its maturity, so the status is substituted.
  await page.route("**/reports/loans*", async (route) => {
    const json: { rows: object[] } = await (await route.fetch()).json();
    const rows = json.rows.map((row) => ({
      ...row,
      status: "enforced",
      repaid: "30.00",
      unpaid: "3000.00",
    }));
    await route.fulfill({ json: { ...json, rows } });
  });
  await openPage(page, "Loans");
  assert.match(
    await findRow(page, "harvest-soon").innerText(),
    /Repaid 30\.00 USD\s+Unpaid 3,000\.00 USD/,
  );
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a credit officer sees exposure, this week's maturities and shortfalls on one page", async () => {
  await commitCalls("warehouse1", "adjust_stock", {
    site: "dry",
    commodity: "corn",
    measured: "50000",
    reason: "Count",
  });
  const page = await openConsole("bank2", "Exposure");
  assert.match(await findTile(page, "Lent in USD").innerText(), /5,030\.00.*2 loans/s);
  assert.match(await findTile(page, "With a shortfall").innerText(), /1 loan/);
  const maturities = await page.locator(".card", { hasText: "due within 7 days" }).innerText();
  assert.match(maturities, /harvest-soon/);
  assert.doesNotMatch(maturities, /harvest-late/);
  await waitForText(page, "Site is short by 6,000 lb", "900003");
  await saveScreenshot(page, "exposure");
  await page.getByRole("link", { name: "trader1", exact: true }).click();
  await waitForText(page, "Collateral at a short site", "harvest-late");
  await saveScreenshot(page, "borrower-loans");
});

test("a withdrawal waits for the bank's confirmation", async () => {
  const banker = await openConsole("bank2", "Withdrawals");
  await runAction(banker, ["Withdrawals", "Set whether withdrawals need confirmation"], {
    confirmation: "required",
  });
  const owner = await openConsole("trader1", "Accounts");
  for (const withdrawal of ["wire-1", "wire-2"]) {
    await runAction(owner, ["Accounts", "Request a withdrawal", "operating"], {
      withdrawal,
      amount: "400",
    });
  }
  await runAction(banker, ["To do", "Confirm", "wire-1"]);
  await runAction(banker, ["To do", "Decline", "wire-2"], { reason: "Unknown payee" });
  await openPage(owner, "Withdrawals");
  await waitForText(owner, "confirmed", "wire-1");
  await waitForText(owner, "Unknown payee", "wire-2");
  await saveScreenshot(owner, "withdrawals");
});

test("an account's statement has running balances, a period and an export", async () => {
  const page = await openConsole("trader1", "Accounts");
  await page.getByRole("link", { name: "operating" }).click();
  assert.match(await findTile(page, "Closing balance").innerText(), /4,600\.00 USD/);
  assert.match(
    await page.locator("main tbody").innerText(),
    /Confirm withdrawal.*400\.00\s+4,600\.00.*harvest-late.*2,000\.00\s+5,000\.00.*3,000\.00\s+3,000\.00/s,
  );
  await saveScreenshot(page, "statement");
  assert.match(await exportCsv(page), /,-400\.00,4600\.00,/);
  await applyFilters(page, { to: formatTimeIn(-2).slice(0, 10) });
  await waitForText(page, "There are no postings in this period.");
});

test("a list as of an earlier day lacks what came later", async () => {
  const page = await openConsole("bank2", "Loans");
  await applyFilters(page, { as_of: formatTimeIn(-2).slice(0, 10) });
  await page.getByText(/as it was on .* 23:59:59 UTC/).waitFor();
  await waitForText(page, "No loans or requests match.");
  await applyFilters(page, { as_of: formatTimeIn(0).slice(0, 10) });
  await waitForText(page, "harvest-soon");
});

test("a search finds loans and receipts by a part of their name", async () => {
  const page = await openConsole("bank2", "Loans");
  await searchFor(page, "HARV");
  await page.getByRole("heading", { name: "Search" }).waitFor();
  assert.equal(await findRow(page, "harvest-").count(), 2);
  await saveScreenshot(page, "partial-search");
  await searchFor(page, "90000");
  await waitForText(page, "warehouse1/900002");
});

test("a member sees its grain and cash for each customer", async () => {
  await issueReceipts([900_004, 900_005], { site: "story", customer: "farm-9" });
  await openAccount("bank2", { owner: "trader1", customer: "farm-9", account: "savings" }, "75");
  const page = await openConsole("trader1", "Customers");
  await waitForText(page, "2,000.00", "farm-9");
  await waitForText(page, "75.00 USD", "farm-9");
  await saveScreenshot(page, "customers");
  await page.getByRole("link", { name: "farm-9" }).first().click();
  await waitForText(page, "2 titles");
});
