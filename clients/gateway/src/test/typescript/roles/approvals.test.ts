import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  findRow,
  findSubmissions,
  openPage,
  reviewForm,
  saveScreenshot,
  signIn,
  waitForText,
} from "../browser.js";
import { openAccount } from "../records.js";

// The identity has --amount-limit 5000 --approval-above 100.
const TOKEN = process.env.WUHOLLOW_LIMITED_TOKEN ?? assert.fail("run this through ConsoleTest");

test("a payment above the threshold waits until another identity approves or declines it", async () => {
  await openAccount("bank1", { owner: "trader1", account: "limited" }, "9000");
  await openAccount("bank1", { owner: "shipper1", account: "freight" }, "1");
  const clerk = await signIn("trader1", TOKEN);
  const payee = { to: "shipper1", to_account: "freight" };
  await openPage(clerk, "Accounts");
  await clickButton(clerk, "Pay", "limited");
  assert.match(await reviewForm(clerk, { ...payee, amount: "5000.01" }), /exceeds amount_limit/);
  await clickButton(clerk, "Cancel");
  for (const amount of ["1234", "777"]) {
    await clickButton(clerk, "Pay", "limited");
    await reviewForm(clerk, { ...payee, amount, memo: "<b>urgent</b>" });
    await clickButton(clerk, "Submit");
    await clerk.getByRole("dialog").getByText("Waits for approval").waitFor();
    await clerk.keyboard.press("Escape");
  }
  await openPage(clerk, "To do");
  await clickButton(clerk, "Review", "1,234.00");
  await clerk.getByText("Another identity must approve your request.").waitFor();
  assert.equal(await clerk.getByRole("button", { name: "Approve", exact: true }).count(), 0);
  await clickButton(clerk, "Close");

  const manager = await signIn("trader1");
  await openPage(manager, "To do");
  await manager.locator(".tile", { hasText: "Operations to approve" }).getByText("2").waitFor();
  await manager.locator("nav .count", { hasText: /^([2-9]|\d\d+)$/ }).waitFor();
  await saveScreenshot(manager, "approvals");
  await clickButton(manager, "Review", "1,234.00");
  await manager.getByRole("dialog").getByText("<b>urgent</b>").waitFor();
  await saveScreenshot(manager, "approval-review");
  await clickButton(manager, "Approve");
  await manager.getByText("approved, and committed as").waitFor();
  await findRow(manager, "1,234.00").waitFor({ state: "detached" });
  await clickButton(manager, "Review", "777.00");
  await manager.getByRole("dialog").getByRole("button", { name: "Decline" }).click();
  await manager.getByText("declined, and never applied.").waitFor();
  await openPage(manager, "Accounts");
  await waitForText(manager, "7,766.00 USD", "limited");

  await findSubmissions(clerk).getByText("Committed in block").waitFor();
  await findSubmissions(clerk).getByText("Not applied").waitFor();
});
