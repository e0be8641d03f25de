import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  clickButton,
  closeAllPages,
  findRow,
  findSubmissions,
  openPage,
  saveScreenshot,
  waitForText,
} from "../browser.js";
import { createGatewayClient, expectSuccess, synchronizeGateways } from "../gateways.js";
import { fetchBalance, openAccount } from "../records.js";
import { openAs, requestPayment } from "./staff.js";

const PAYEE = { to: "shipper1", to_account: "trucking" };

await openAccount("bank1", { owner: "trader1", account: "dollars" }, "90000");
await openAccount("bank1", { owner: "trader1", account: "euros", currency: "EUR" }, "90000");
await openAccount("bank1", { owner: "shipper1", account: "trucking" });
await openAccount("bank1", { owner: "shipper1", account: "trucking", currency: "EUR" });
afterEach(closeAllPages);

test("a clerk gets only the buttons of its functions", async () => {
  const page = await openAs("clerk", "Accounts");
  assert.deepEqual(await findRow(page, "dollars").getByRole("button").allTextContents(), ["Pay"]);
  await openPage(page, "Operations");
  assert.deepEqual(await page.locator("main button").allTextContents(), ["Make a payment"]);
});

test("an approver sees currency and payee, and a lost answer is not called a failure", async () => {
  const clerk = await openAs("clerk", "Accounts");
  await requestPayment(clerk, "dollars", { ...PAYEE, amount: "2500" });
  await requestPayment(clerk, "euros", { ...PAYEE, amount: "2500" });
  const manager = await openAs("manager", "To do");
  await waitForText(manager, "To: shipper1, account trucking", "2,500.00 EUR");
  await saveScreenshot(manager, "requests");
  await clickButton(manager, "Review", "2,500.00 USD");
  await manager.getByText("trader1 pays 2,500.00 USD from account dollars").waitFor();
  await manager.route("**/approve", (route) => route.fetch().then(() => route.abort()), {
    times: 1,
  });
  await clickButton(manager, "Approve");
  await manager.getByText("The outcome is not known yet").waitFor();
  await saveScreenshot(manager, "request-unsettled");
  await clickButton(manager, "Approve");
  await manager.getByText("approved, and committed as").waitFor();
  assert.equal(await fetchBalance("dollars"), "87500.00");
});

test("a clerk is told who has declined its payment", async () => {
  const clerk = await openAs("clerk", "Accounts");
  await requestPayment(clerk, "dollars", { ...PAYEE, amount: "2600" });
  const manager = await openAs("manager", "To do");
  await clickButton(manager, "Review", "2,600.00");
  await manager.getByRole("dialog").getByRole("button", { name: "Decline" }).click();
  await findSubmissions(clerk).getByText("Not applied: manager has declined it.").waitFor();
});

test("a clerk is told that its request is void, and repeats it", async () => {
  const clerk = await openAs("clerk", "Accounts");
  await requestPayment(clerk, "dollars", { ...PAYEE, amount: "2700" });
  const admin = createGatewayClient("trader1");
  const { result } = await expectSuccess(
    admin.GET("/v1/contracts/identity/queries/get_identity", {
      params: { query: { name: "clerk" } },
    }),
  );
  await expectSuccess(
    admin.POST("/v1/contracts/identity/transactions/enroll", {
      body: {
        name: "clerk",
        public_key: result.public_key,
        roles: "trader",
        limits: "functions=transfer_cash amount_limit=24000 approval_above=1000",
      },
    }),
  );
  await synchronizeGateways();
  await findSubmissions(clerk).getByText("Nobody can approve this request").waitFor();
  await saveScreenshot(clerk, "request-void");
  await clickButton(clerk, "Repeat");
  await findSubmissions(clerk).getByText("Waits for approval").waitFor();
  await waitForText(await openAs("manager", "To do"), "2,700.00 USD");
});

test("a clerk is told that its request has expired, and makes that final", async () => {
  const clerk = await openAs("clerk", "Accounts");
  await requestPayment(clerk, "dollars", { ...PAYEE, amount: "2800" });
  // A request expires only after 72 hours, so the status is substituted.
  await clerk.route("**/get_approval*", (route) =>
    route.fulfill({ json: { result: { status: "expired" } } }),
  );
  await findSubmissions(clerk).getByText("The request has expired").waitFor();
  await clickButton(clerk, "Cancel submission");
  await findSubmissions(clerk).getByText("Not applied: it was cancelled.").waitFor();
});
