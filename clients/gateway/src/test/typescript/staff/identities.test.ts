import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  clickButton,
  closeAllPages,
  confirmForm,
  findSubmissions,
  openPage,
  reviewForm,
  saveScreenshot,
  waitForText,
} from "../browser.js";
import { createGatewayClient, expectSuccess } from "../gateways.js";
import { fetchBalance, openAccount } from "../records.js";
import { openAs, recordRequests, requestPayment, switchIdentity } from "./staff.js";

const PAYEE = { to: "shipper1", to_account: "haulage" };

await openAccount("bank1", { owner: "trader1", account: "office" }, "90000");
await openAccount("bank1", { owner: "shipper1", account: "haulage" });
afterEach(closeAllPages);

test("the next user of a browser gets none of the clerk's submissions, which return with the clerk", async () => {
  const page = await openAs("clerk", "Accounts");
  await requestPayment(page, "office", { ...PAYEE, amount: "1777" });
  await switchIdentity(page, "farmer-1042");
  await openPage(page, "To do");
  assert.doesNotMatch(await page.locator("body").innerText(), /1,?777|clerk|Cancel submission/);

  await switchIdentity(page, "manager");
  await openPage(page, "Accounts");
  assert.equal(await findSubmissions(page).count(), 0);
  await clickButton(page, "Pay", "office");
  assert.doesNotMatch(await reviewForm(page, { ...PAYEE, amount: "1778" }), /clerk/);
  assert.match(await reviewForm(page, { amount: "1777" }), /clerk submitted the same values/);
  await saveScreenshot(page, "foreign-duplicate");
  await clickButton(page, "Cancel");

  await switchIdentity(page, "clerk");
  await findSubmissions(page).getByText("Amount: 1777").waitFor();
  await clickButton(page, "Cancel submission");
  await findSubmissions(page).getByText("Not applied").waitFor();
});

test("a review that was open before another identity submitted the same payment does not pay again", async () => {
  await openAccount("bank1", { owner: "trader1", account: "petty" }, "2000");
  const clerk = await openAs("clerk", "Accounts");
  const manager = await openAs("manager", "Accounts", clerk);
  for (const page of [clerk, manager]) {
    await clickButton(page, "Pay", "petty");
    await reviewForm(page, { ...PAYEE, amount: "500" });
  }
  await clickButton(clerk, "Submit");
  await clerk.locator(".confirmation").waitFor();
  await manager.getByText("Not submitted: clerk submitted the same values").waitFor();
  assert.equal(await fetchBalance("petty"), "1500.00");
  await clickButton(manager, "Make another one");
  await confirmForm(manager);
  assert.equal(await fetchBalance("petty"), "1000.00");
});

test("a clerk's unsent payment is not repeated after the next shift has entered it", async () => {
  await openAccount("bank1", { owner: "trader1", account: "shifts" }, "2000");
  const page = await openAs("clerk", "Accounts");
  await page.route("**/transactions/transfer_cash", (route) => route.abort());
  await clickButton(page, "Pay", "shifts");
  await reviewForm(page, { ...PAYEE, amount: "600" });
  await clickButton(page, "Submit");
  await page.getByRole("dialog").getByText("not known yet").waitFor();
  await page.keyboard.press("Escape");
  await switchIdentity(page, "manager");
  await page.unrouteAll();
  await openPage(page, "Accounts");
  await clickButton(page, "Pay", "shifts");
  await reviewForm(page, { ...PAYEE, amount: "600" });
  await clickButton(page, "Make another one");
  await confirmForm(page);
  await switchIdentity(page, "clerk");
  await findSubmissions(page).getByText("manager has entered an equal operation").waitFor();
  await clickButton(page, "Cancel submission");
  await findSubmissions(page).getByText("Not applied: it was cancelled.").waitFor();
  assert.equal(await fetchBalance("shifts"), "1400.00");
});

test("a submission that release 0.4.0 stored is settled, and only for its identity", async () => {
  const page = await openAs("farmer-1042", "Accounts");
  const { genesis_hash } = await expectSuccess(createGatewayClient("trader1").GET("/v1/session"));
  await page.evaluate((entry) => localStorage.setItem(entry.key, entry.json), {
    key: `wuhollow-submission/${genesis_hash}/trader1/stored-1`,
    json: JSON.stringify({
      key: "stored-1",
      path: "/v1/contracts/grain/transactions/transfer_cash",
      summary: "Make a payment",
      values: { bank: "bank1", account: "office", ...PAYEE, amount: "333" },
      identity: "clerk",
      timeMs: Date.now(),
    }),
  });
  await page.reload();
  await waitForText(page, "The accounts that a member owns");
  assert.equal(await findSubmissions(page).count(), 0);
  await switchIdentity(page, "clerk");
  await findSubmissions(page).getByText("Committed in block").waitFor();
});

test("Enter in the review of a request decides nothing", async () => {
  const clerk = await openAs("clerk", "Accounts");
  await requestPayment(clerk, "office", { ...PAYEE, amount: "1888" });
  for (const page of [clerk, await openAs("manager", "To do")]) {
    const decisions = recordRequests(page, /\/v1\/approvals\//);
    await openPage(page, "To do");
    await clickButton(page, "Review", "1,888.00");
    await page.keyboard.press("Enter");
    await page.locator("dialog button:enabled", { hasText: /Decline|Withdraw/ }).waitFor();
    await page.keyboard.press("Enter");
    await clickButton(page, "Close");
    assert.deepEqual(decisions, []);
  }
});
