import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  clickButton,
  closeAllPages,
  confirmForm,
  downloadFile,
  findRow,
  openConsole,
  openPage,
  reviewForm,
  runAction,
  saveScreenshot,
  searchFor,
  submitForm,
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

// The files of this directory share one network. This one issues the serials from 600,000 on.

const SITE = { site: "perry" };

await registerSite(SITE.site);
await openAccount("bank1", { owner: "trader1", account: "bills" }, "1000");
await openAccount("bank1", { owner: "warehouse1", account: "storage" });
afterEach(closeAllPages);

test("a trader pays a storage invoice, whose amount only the parties see and can disclose", async () => {
  const page = await openConsole("trader1", "Accounts");
  await clickButton(page, "Pay", "bills");
  const values = {
    to: "warehouse1",
    to_account: "storage",
    amount: "250.50",
    memo: "Invoice <17>",
  };
  assert.match(
    await reviewForm(page, values),
    /trader1 pays 250\.50 USD.*warehouse1 receives 250\.50/s,
  );
  assert.match(await page.locator("dialog label:has([name=amount])").innerText(), /Confidential/);
  assert.doesNotMatch(
    await page.locator("dialog label:has([name=memo])").innerText(),
    /Confidential/,
  );
  await saveScreenshot(page, "payment");
  await confirmForm(page);
  await waitForText(page, "749.50 USD", "bills");
  const id = (await page.locator(".confirmation a").getAttribute("href"))?.split("=")[1] ?? "";

  await page.locator(".confirmation a").click();
  const plainProof = await downloadFile(page, "Download proof");
  await waitForText(page, "The file discloses no confidential value.");
  await page.getByLabel("Disclose the argument amount").check();
  await page.getByLabel("Disclose the payments of account bills").check();
  const proof = await downloadFile(page, "Download proof");
  await waitForText(page, "The file discloses: amount");
  assert.equal(proof.buffer.subarray(0, 4).toString(), "WHPF");
  assert.ok(proof.buffer.length > plainProof.buffer.length);
  await saveScreenshot(page, "proof");

  const outsider = await openConsole("shipper1", "Accounts");
  await searchFor(outsider, id);
  await waitForText(outsider, "Invoice <17>");
  assert.doesNotMatch(await outsider.getByRole("main").innerText(), /\b250(\.5|50\b)/);
  assert.equal(await outsider.getByLabel("Disclose").count(), 0);
  await saveScreenshot(outsider, "payment-outsider");
});

test("a bank freezes an account, and its owner can pay again once it is unfrozen", async () => {
  const banker = await openConsole("bank1", "Accounts");
  await runAction(banker, ["Accounts", "Freeze", "bills"], { reason: "Court order" });
  await saveScreenshot(banker, "frozen");
  const owner = await openConsole("trader1", "Accounts");
  await waitForText(owner, "frozen", "bills");
  assert.equal(await findRow(owner, "bills").getByRole("button").count(), 0);
  await runAction(banker, ["Accounts", "Unfreeze", "bills"]);
  await runAction(owner, ["Accounts", "Withdraw", "bills"], { amount: "49.50" });
  assert.equal(await fetchBalance("bills"), "700.00");
});

test("a bank declines a loan request and a credit request", async () => {
  await issueReceipts([600_001], SITE);
  await requestLoan("declined-loan", 600_001, { account: "bills" });
  await commitCalls("trader1", "request_credit", {
    bank: "bank1",
    credit: "declined-credit",
    beneficiary: "shipper1",
    amount: "1",
    commodity: "corn",
    quantity: "1",
    account: "bills",
    expires: "2099-01-01T00:00:00Z",
  });
  const page = await openConsole("bank1", "Loans");
  for (const [label, name] of [
    ["Loans", "declined-loan"],
    ["Letters of credit", "declined-credit"],
  ] as const) {
    await runAction(page, [label, "Decline", name], { reason: "No limit" });
    await findRow(page, name).locator(".badge", { hasText: "declined" }).waitFor();
    assert.equal(await findRow(page, name).getByRole("button").count(), 0);
  }
});

// This shows an open bug, and fails once that is fixed. No report has the reason.
test("expected failure: the row of a declined request states the reason", async () => {
  const text = await findRow(await openConsole("bank1", "Loans"), "declined-loan").innerText();
  assert.match(text, /declined/i);
  assert.throws(() => assert.match(text, /No limit/));
});

test("a member sells a customer's receipt for that customer's account", async () => {
  await issueReceipts([600_002], { ...SITE, customer: "farm-1" });
  await openAccount("bank1", { owner: "trader1", customer: "farm-1", account: "proceeds" });
  await openAccount("bank1", { owner: "shipper1", account: "purchases" }, "9000");
  const seller = await openConsole("trader1", "Holdings");
  await waitForText(seller, "for farm-1", "600002");
  await clickButton(seller, "Offer", "600002");
  await clickButton(seller, "proceeds of trader1 for farm-1 at bank1: 0.00 USD");
  assert.match(
    await reviewForm(seller, { buyer: "shipper1", price_per_bushel: "4,472" }),
    /Check the price: 4,472\.00 a bushel/,
  );
  assert.doesNotMatch(await submitForm(seller, { price_per_bushel: "4.472" }), /Check the price/);

  await searchFor(seller, "warehouse1/600002");
  await clickButton(seller, "Load out");
  assert.match(
    await reviewForm(seller, { quantity: "100" }),
    /cancels the offer of warehouse1\/600002 to shipper1/,
  );

  const buyer = await openConsole("shipper1", "Offers");
  await clickButton(buyer, "Buy", "600002");
  assert.equal(await buyer.locator("dialog [name=bank]").inputValue(), "");
  assert.match(
    await submitForm(buyer, { account: "purchases" }),
    /trader1 for farm-1 receives 4,472\.00 USD/,
  );
});

test("the review of a correction says that it voids the receipt", async () => {
  await issueReceipts([600_004], SITE);
  const page = await openConsole("warehouse1", "Holdings");
  await searchFor(page, "warehouse1/600004");
  await waitForText(page, "Receipt warehouse1/600004");
  await clickButton(page, "Correct");
  assert.match(
    await reviewForm(page, { correction: "void-1", reason: "Duplicate" }),
    /If trader1 approves, this voids receipt warehouse1\/600004\.\s+No receipt replaces it/,
  );
});

test("Back returns to the holdings in their sort order", async () => {
  await issueReceipts([600_003], { ...SITE, gross: "299000" });
  const page = await openConsole("trader1", "Holdings");
  await clickButton(page, "Bushels");
  await clickButton(page, "Bushels");
  await page.getByRole("link", { name: "warehouse1/600003" }).click();
  await waitForText(page, "Provenance");
  await page.goBack();
  await page.locator("th[aria-sort=descending]", { hasText: "Bushels" }).waitFor();
  assert.match(await page.locator("main tbody tr").first().innerText(), /600003/);
  await openPage(page, "Accounts");
  await openPage(page, "Holdings");
  await page.locator("th[aria-sort=descending]").waitFor();
});
