import { test } from "node:test";
import { openConsole, saveScreenshot } from "../browser.js";
import { commitCalls, issueReceipts, openAccount, registerSite } from "../records.js";

// The files of this directory share one network. This one issues the serials from 1,100,000 on.

test("a bank that borrows sees its own collateral at a short site", async () => {
  await registerSite("empty");
  await issueReceipts([1_100_001], { site: "empty", owner: "bank2" });
  await openAccount("bank1", { owner: "bank1", account: "interbank" }, "500");
  await openAccount("bank1", { owner: "bank2", account: "treasury" });
  await commitCalls("bank2", "request_loan", {
    bank: "bank1",
    loan: "overnight",
    receipts: "warehouse1/1100001",
    principal: "500",
    maturity: "2099-01-01T00:00:00Z",
    account: "treasury",
  });
  await commitCalls("bank1", "open_loan", {
    borrower: "bank2",
    loan: "overnight",
    bank_account: "interbank",
  });
  await commitCalls("warehouse1", "adjust_stock", {
    site: "empty",
    commodity: "corn",
    measured: "1",
    reason: "Count",
  });
  for (const name of ["bank1", "bank2"] as const) {
    const page = await openConsole(name, "Exposure");
    const card = page.locator(".card", { hasText: "Collateral at sites with a shortfall" });
    await card.getByText("warehouse1/1100001").waitFor();
    await saveScreenshot(page, `exposure-${name}`);
  }
});
