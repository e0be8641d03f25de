import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  findRow,
  openPage,
  runAction,
  saveScreenshot,
  signIn,
  submitForm,
  waitForText,
} from "../browser.js";
import { issueReceipts, openAccount, registerSite } from "../records.js";

// The files of this directory share one network. This one issues the serials from 1,000,000 on.

const TOKEN = process.env.WUHOLLOW_CUSTOMER_TOKEN ?? assert.fail("run this through ConsoleTest");

test("an identity that is confined to a customer acts only for it, and sees only its amounts", async () => {
  await registerSite("gilbert");
  await issueReceipts([1_000_001], { site: "gilbert", customer: "farm-7" });
  await issueReceipts([1_000_002], { site: "gilbert", customer: "farm-8" });
  await openAccount("bank1", { owner: "trader1", customer: "farm-7", account: "seven" }, "700");
  await openAccount("bank1", { owner: "trader1", customer: "farm-8", account: "eight" }, "888");
  const page = await signIn("trader1", TOKEN);
  await page.getByText("only for farm-7").waitFor();
  await runAction(page, ["Accounts", "Pay", "seven"], {
    to: "trader1",
    to_customer: "farm-8",
    to_account: "eight",
    amount: "50",
  });
  await waitForText(page, "650.00 USD", "seven");
  assert.doesNotMatch(await page.getByRole("main").innerText(), /888|938/);
  await saveScreenshot(page, "confined");

  await openPage(page, "Holdings");
  await clickButton(page, "Pledge", "1000001");
  await submitForm(page, { bank: "bank1" });
  await waitForText(page, "pledged", "1000001");
  assert.equal(await findRow(page, "1000002").getByRole("button").count(), 0);
});
