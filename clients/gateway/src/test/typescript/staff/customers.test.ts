import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  clickButton,
  closeAllPages,
  confirmForm,
  findRow,
  openPage,
  reviewForm,
  runAction,
  saveScreenshot,
  waitForText,
} from "../browser.js";
import { commitCalls, issueReceipts, openAccount, registerSite, requestLoan } from "../records.js";
import { openAs } from "./staff.js";

// This file issues the serials from 100 on.

const customer = "F1042";
const ACCOUNT = { owner: "trader1", customer, account: "farm" };

await registerSite("ames");
await issueReceipts([101, 102, 103, 104], { customer });
await issueReceipts([105], { owner: "shipper1" });
await openAccount("bank1", ACCOUNT, "9000");
await openAccount("bank1", { ...ACCOUNT, account: "savings" });
await openAccount("bank1", { owner: "shipper1", account: "sales" });
await openAccount("bank1", { owner: "bank1", account: "lending" }, "5000");
afterEach(closeAllPages);

test("a customer without roles pays, and its review says who pays how much", async () => {
  const page = await openAs("farmer-1042", "Accounts");
  await clickButton(page, "Pay", "farm");
  const review = await reviewForm(page, {
    to: "shipper1",
    to_account: "sales",
    amount: "1,250.50",
  });
  assert.match(review, /trader1 for F1042 pays 1,250\.50 USD from account farm at bank1/);
  assert.match(review, /shipper1 receives 1,250\.50 USD in account sales at bank1/);
  await saveScreenshot(page, "customer-payment");
  const ownReview = await reviewForm(page, {
    to: "trader1",
    to_customer: customer,
    to_account: "savings",
  });
  assert.match(ownReview, /pays 1,250\.50 USD from account farm/);
  assert.match(ownReview, /receives 1,250\.50 USD in account savings/);
  await confirmForm(page);
  await waitForText(page, "1,250.50 USD", "savings");
});

test("a customer buys and offers, and sees the prices in the reviews", async () => {
  await commitCalls("shipper1", "offer_trade", {
    ...{ warehouse: "warehouse1", serial: "105", buyer: "trader1", buyer_customer: customer },
    ...{ price: "4400", bank: "bank1", account: "sales" },
  });
  const page = await openAs("farmer-1042", "To do");
  assert.match(
    await runAction(page, ["To do", "Buy", "105"], { account: "farm" }),
    /F1042 pays 4,400\.00 USD from account farm/,
  );
  const terms = { buyer: "shipper1", price_per_bushel: "4.50", bank: "bank1", account: "farm" };
  assert.match(
    await runAction(page, ["Holdings", "Offer", "105"], terms),
    /offered for 4\.50 USD a bushel to shipper1/,
  );
});

test("a customer repays a loan, and sees the amount that it has not typed", async () => {
  const receipts = "warehouse1/101, warehouse1/102";
  await requestLoan("seed", 101, { customer, account: "farm", principal: "800", receipts });
  await commitCalls("bank1", "open_loan", {
    borrower: "trader1",
    loan: "seed",
    bank_account: "lending",
  });
  const page = await openAs("farmer-1042", "Loans");
  for (const button of ["Free a receipt", "Repay"]) {
    assert.match(
      await runAction(page, ["Loans", button, "seed"]),
      /F1042 pays 400\.00 USD from account farm/,
    );
  }
  await waitForText(page, "repaid", "seed");
});

test("a customer's unsettled repayment is recognized without its account and customer", async () => {
  await requestLoan("fuel", 104, { customer, account: "farm", principal: "100" });
  await commitCalls("bank1", "open_loan", {
    borrower: "trader1",
    loan: "fuel",
    bank_account: "lending",
  });
  const page = await openAs("farmer-1042", "Operations");
  await page.route("**/transactions/repay_loan", (route) => route.abort());
  const values = { bank: "bank1", loan: "fuel", amount: "10" };
  await clickButton(page, "Repay a loan");
  await reviewForm(page, { ...values, account: "farm", customer });
  await clickButton(page, "Submit");
  await page.getByRole("dialog").getByText("not known yet").waitFor();
  await clickButton(page, "Close");
  await clickButton(page, "Repay a loan");
  assert.match(await reviewForm(page, values), /You have submitted this before/);
});

test("a customer approves a reversal and declines a correction", async () => {
  await commitCalls("bank1", "request_reversal", {
    ...ACCOUNT,
    ...{ reversal: "twice", amount: "70", reason: "booked twice" },
  });
  await commitCalls("warehouse1", "request_correction", {
    ...{ correction: "wrong-farm", serial: "103", reason: "wrong owner" },
  });
  const page = await openAs("farmer-1042", "To do");
  assert.match(
    await runAction(page, ["To do", "Approve", "twice"]),
    /F1042 pays 70\.00 USD from account farm/,
  );
  await runAction(page, ["To do", "Decline", "wrong-farm"]);
  await openPage(page, "Corrections");
  await findRow(page, "wrong-farm").getByText("cancelled").waitFor();
});
