import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { createGatewayClient, expectSuccess, gateways, type UserName } from "./gateways.js";

// The tests are the steps of one working day, and run in order.

const VIEWPORT = { width: 1360, height: 820 };
const TIMEOUT_MS = 90_000;
const MARKUP = '<img src="x" onerror="alert(1)"> & <b>Sons</b>';
const browser = await chromium.launch({
  executablePath: process.env.WUHOLLOW_CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
});
const browserErrors: string[] = [];
after(() => browser.close());
afterEach(() => assert.deepEqual(browserErrors.splice(0), []));

async function signIn(name: UserName, token = gateways[name].token) {
  const page = await browser.newPage({ viewport: VIEWPORT });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => {
    // Chromium also logs every response with an error status. Policy violations remain.
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      browserErrors.push(message.text());
    }
  });
  const response = await page.goto(gateways[name].url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'/);
  await page.getByLabel("Token").fill(token);
  await clickButton(page, "Sign in");
  return page;
}

function clickButton(page: Page, name: string, rowText?: string) {
  const scope = rowText ? page.getByRole("row").filter({ hasText: rowText }) : page;
  return scope.getByRole("button", { name, exact: true }).click();
}

/** The page's gateway first catches up with the other members' commits. */
async function openPage(page: Page, label: string) {
  const heights = await Promise.all(
    Object.values(gateways).map((gateway) => fetchHeight(gateway, "0")),
  );
  const gateway = Object.values(gateways).find(({ url }) => page.url().startsWith(url));
  assert.ok(gateway);
  await fetchHeight(gateway, String(Math.max(...heights)));
  await page.getByRole("navigation").getByRole("link", { name: label }).click();
  await page.getByRole("heading", { level: 1, name: label }).waitFor();
}

async function fetchHeight({ url, token }: { url: string; token: string }, minHeight: string) {
  const response = await fetch(`${url}/v1/contracts/identity/queries/list_identities`, {
    headers: { Authorization: `Bearer ${token}`, "Min-Height": minHeight, "Timeout-Seconds": "90" },
  });
  return Number((await response.json()).height);
}

async function fillFields(page: Page, selector: string, values: Record<string, string>) {
  for (const [name, value] of Object.entries(values)) {
    const control = page.locator(`${selector} [name=${name}]`);
    const isSelect = await control.evaluate((element) => element.tagName === "SELECT");
    await (isSelect ? control.selectOption(value) : control.fill(value));
  }
}

async function submitForm(page: Page, values: Record<string, string> = {}) {
  await fillFields(page, "dialog", values);
  await clickButton(page, "Submit");
  await page.locator("body:not(:has(dialog)) .confirmation, dialog .alert").waitFor();
  assert.deepEqual(await page.locator("dialog .alert").allTextContents(), []);
  await page.locator("h1").waitFor();
}

async function runOperation(page: Page, summary: string, values: Record<string, string>) {
  await openPage(page, "Operations");
  await clickButton(page, summary);
  await submitForm(page, values);
}

async function applyFilters(page: Page, values: Record<string, string>) {
  await fillFields(page, ".filters", values);
  await clickButton(page, "Apply");
}

function waitForText(page: Page, text: string) {
  return page.getByRole("main").getByText(text).first().waitFor();
}

async function searchFor(page: Page, text: string) {
  await page.getByLabel("Search").fill(text);
  await page.keyboard.press("Enter");
}

async function saveScreenshot(page: Page, name: string) {
  await page.screenshot({ path: `target/screenshots/${name}.png`, fullPage: true });
}

const clerk = await signIn("warehouse1");
const trader = await signIn("trader1");
const banker = await signIn("bank1");
const buyer = await signIn("shipper1");
const auditor = await signIn("auditor");

test("a wrong token is refused", async () => {
  const page = await signIn("bank1", "whl_wrong");
  assert.match(await page.getByRole("alert").innerText(), /unknown or revoked/);
  await saveScreenshot(page, "sign-in");
  await page.close();
});

test("a clerk issues receipts, and entered text stays text", async () => {
  await openPage(clerk, "Stock");
  await clickButton(clerk, "Register a site");
  await submitForm(clerk, { site: "ames", location: MARKUP, license: "IA-1042" });
  for (const serial of ["1", "2", "3", "4"]) {
    await clickButton(clerk, "Issue a receipt", "IA-1042");
    await fillFields(clerk, "dialog", {
      ticket: `T${serial}`,
      serial,
      owner: "trader1",
      commodity: "corn",
      grade: "2",
      gross: "80000",
      tare: "26480",
      moisture: "18.5",
      memo: MARKUP,
    });
    await saveScreenshot(clerk, "form");
    await submitForm(clerk);
  }
  await waitForText(clerk, "203,590.080");
  await waitForText(clerk, MARKUP);
  assert.equal(await clerk.locator("main img, main b").count(), 0);
  await saveScreenshot(clerk, "stock");
});

test("a trader sells a receipt, after the buyer's first attempt lacks funds", async () => {
  for (const owner of ["trader1", "shipper1", "bank1"]) {
    await runOperation(banker, "Open an account", { owner, account: "main" });
  }
  await saveScreenshot(banker, "operations");
  await openPage(trader, "Holdings");
  await clickButton(trader, "Offer", "warehouse1/1");
  await submitForm(trader, { buyer: "shipper1", bank: "bank1", account: "main", price: "4064.97" });
  await saveScreenshot(trader, "holdings");
  await openPage(buyer, "Offers");
  await saveScreenshot(buyer, "offers");
  await clickButton(buyer, "Buy", "4,064.97 USD");
  await fillFields(buyer, "dialog", { account: "main" });
  await clickButton(buyer, "Submit");
  assert.match(await buyer.getByRole("alert").innerText(), /insufficient funds/);
  await runOperation(banker, "Deposit cash", {
    owner: "shipper1",
    account: "main",
    amount: "9000",
  });
  await fetchHeight(gateways.shipper1, String(await fetchHeight(gateways.bank1, "0")));
  await submitForm(buyer);
  await waitForText(buyer, "There are no open offers.");
  await openPage(trader, "Accounts");
  await applyFilters(trader, { bank: "bank1" });
  await waitForText(trader, "4,064.97 USD");
});

test("submitting again after a lost answer applies a form once", async () => {
  await openPage(banker, "Accounts");
  await clickButton(banker, "Deposit cash", "main");
  await fillFields(banker, "dialog", { amount: "50000" });
  await banker.route(
    "**/deposit_cash",
    async (route) => {
      await route.fetch();
      await route.abort();
    },
    { times: 1 },
  );
  await clickButton(banker, "Submit");
  assert.match(await banker.getByRole("alert").innerText(), /not known yet/);
  await submitForm(banker);
  await waitForText(banker, "50,000.00 USD");
});

test("a bank officer opens a requested loan and refuses documents", async () => {
  const common = { bank: "bank1", account: "main" };
  await runOperation(trader, "Request a loan", {
    ...common,
    loan: "L1",
    receipts: "warehouse1/2",
    principal: "3000",
    maturity: "2099-06-01T12:00",
  });
  await openPage(banker, "Loans");
  await clickButton(banker, "Open", "L1");
  await submitForm(banker, { bank_account: "main" });
  await saveScreenshot(banker, "loans");
  await openPage(banker, "Collateral");
  await waitForText(banker, "warehouse1/2");

  await runOperation(buyer, "Request a letter of credit", {
    ...common,
    credit: "C1",
    beneficiary: "trader1",
    amount: "4100",
    commodity: "wheat",
    quantity: "900bu",
    expires: "2099-06-01T12:00",
  });
  await openPage(banker, "Letters of credit");
  await clickButton(banker, "Open", "C1");
  await submitForm(banker);
  await runOperation(trader, "Present documents", {
    ...common,
    credit: "C1",
    warehouse: "warehouse1",
    serial: "3",
  });
  await openPage(banker, "Collateral");
  await saveScreenshot(banker, "collateral");
  await openPage(banker, "Letters of credit");
  await clickButton(banker, "Decide", "C1");
  await submitForm(banker, { decision: "refuse", discrepancies: "No invoice" });
  await waitForText(banker, "No invoice");
  await saveScreenshot(banker, "credits");
});

test("an auditor traces a delivered receipt to its lots", async () => {
  await runOperation(buyer, "Register a site", { site: "gulf", location: "Gulf", license: "LA-7" });
  await runOperation(trader, "Merge receipts", {
    warehouse: "warehouse1",
    serials: "3,4",
    new_serial: "100000000001",
  });
  await runOperation(trader, "Ship a lot", {
    warehouse: "warehouse1",
    serial: "100000000001",
    shipper: "shipper1",
    shipment: "B1",
    destination: "shipper1",
    destination_site: "gulf",
  });
  await openPage(buyer, "Shipments");
  await clickButton(buyer, "Deliver", "B1");
  await submitForm(buyer, { ticket: "G1", serial: "1", gross: "101700", memo: MARKUP });
  await waitForText(buyer, "95.040 lb");

  await openPage(auditor, "Operations");
  await waitForText(auditor, "This token allows no operations.");
  await searchFor(auditor, "shipper1/1");
  await waitForText(auditor, MARKUP);
  assert.equal(await auditor.locator(".provenance .node").count(), 8);
  assert.equal(await auditor.locator(".provenance .edge").count(), 7);
  const subject = await auditor.locator(".provenance .subject").boundingBox();
  assert.ok(subject && subject.x + subject.width < VIEWPORT.width, "the receipt itself is visible");
  await saveScreenshot(auditor, "receipt");
  await auditor.locator(".provenance .receipt", { hasText: "warehouse1/3" }).click();
  await waitForText(auditor, "Present documents");
  await saveScreenshot(auditor, "history");
});

/** Races withdrawals that the account cannot all pay, until a block holds an invalid one. */
async function commitInvalidTransaction() {
  const client = createGatewayClient("bank1");
  const account = { owner: "bank1", account: "race" };
  await expectSuccess(
    client.POST("/v1/contracts/grain/transactions/open_account", { body: account }),
  );
  for (let attempt = 0; attempt < 50; attempt++) {
    await expectSuccess(
      client.POST("/v1/contracts/grain/transactions/deposit_cash", {
        body: { ...account, amount: "2" },
      }),
    );
    const body = { bank: "bank1", account: "race", amount: "1" };
    await Promise.all(
      Array.from({ length: 8 }, () =>
        client.POST("/v1/contracts/grain/transactions/withdraw_cash", { body }),
      ),
    );
    const { blocks } = await expectSuccess(
      client.GET("/v1/blocks", { params: { query: { limit: 8 } } }),
    );
    const block = blocks.find((candidate) => candidate.invalid_count > 0);
    if (block) {
      return block.height;
    }
  }
  assert.fail("no withdrawal became invalid");
}

test("an auditor sees the network's health and why a transaction is invalid", async () => {
  await openPage(auditor, "Network");
  await waitForText(auditor, "Healthy");
  const height = await commitInvalidTransaction();
  await auditor.locator(".headline", { hasText: /\d ms/ }).waitFor();
  await auditor.locator(".headline", { hasText: /\d tx\/s/ }).waitFor();
  await saveScreenshot(auditor, "network");
  await openPage(auditor, "Blocks");
  await saveScreenshot(auditor, "blocks");
  await auditor.getByRole("link", { name: height, exact: true }).click();
  const row = auditor.getByRole("row").filter({ hasText: "DELTA_OUT_OF_BOUNDS" }).first();
  assert.match(await row.innerText(), /account\/\d+\/\d+\/USD\/race/);
  await saveScreenshot(auditor, "block");
  await row.getByRole("link").click();
  await waitForText(auditor, "Changes that were not applied");
  await saveScreenshot(auditor, "transaction");
});
