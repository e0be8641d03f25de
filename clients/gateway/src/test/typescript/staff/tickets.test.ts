import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import type { Page } from "playwright-core";
import {
  clickButton,
  closeAllPages,
  saveScreenshot,
  signalNodes,
  waitForText,
} from "../browser.js";
import { createGatewayClient, expectSuccess } from "../gateways.js";
import { registerSite } from "../records.js";
import { openAs } from "./staff.js";

// This file issues the serials from 9,000,000 on, which are the highest.

const SITE = "ogden";
const GOODS = { site: SITE, owner: "trader1", commodity: "corn", grade: "2" };

await registerSite(SITE);
afterEach(closeAllPages);

async function openGrid(otherTab?: Page) {
  const page = await openAs("weighmaster", "Scale tickets", otherTab);
  await page.locator(".ticket-grid :focus").waitFor();
  return page;
}

function findCell(page: Page, name: string, rowIndex = 0) {
  return page.locator(`.ticket-grid [name=${name}]`).nth(rowIndex);
}

function listCells(page: Page, name: string) {
  return page
    .locator(`.ticket-grid [name=${name}]`)
    .evaluateAll((cells) => cells.map((cell) => (cell as HTMLInputElement).value));
}

function createTruck(serial: number) {
  const gross = String(70_000 + (serial % 1_000));
  return {
    ...GOODS,
    serial: `${serial}`,
    ticket: `O${serial}`,
    gross,
    tare: "26000",
    moisture: "15",
  };
}

async function typeTruck(page: Page, serial: number, rowIndex = 0) {
  for (const [name, value] of Object.entries(createTruck(serial))) {
    const cell = findCell(page, name, rowIndex);
    await (["site", "owner", "commodity"].includes(name)
      ? cell.selectOption(value)
      : cell.fill(value));
  }
  await page.keyboard.press("Enter");
}

async function issueRows(page: Page, count: string) {
  await clickButton(page, "Review");
  await clickButton(page, `Issue ${count}`);
}

/** Returns the tickets of the serials from `serial` on. */
async function listTickets(serial: number) {
  const params = { query: { warehouse: "warehouse1", from_serial: `${serial}` } };
  const path = "/v1/contracts/grain/queries/list_receipts";
  const { result } = await expectSuccess(createGatewayClient("warehouse1").GET(path, { params }));
  return result.receipts.filter(({ site }) => site === SITE).map(({ ticket }) => ticket);
}

test("rows that were sent stay locked across a reload, until the ledger has them", async () => {
  const page = await openGrid();
  await typeTruck(page, 9_000_001);
  await typeTruck(page, 9_000_002, 1);
  await clickButton(page, "Review");
  signalNodes(/^trader1-peer/, "SIGSTOP");
  try {
    await clickButton(page, "Issue 2 receipts");
    await waitForText(page, "Waiting for the commit");
    await page.reload();
    await waitForText(page, "Sent, but its outcome is not known yet");
    await saveScreenshot(page, "tickets-sent");
    assert.equal(await findCell(page, "ticket", 1).isEditable(), false);
    assert.equal(await page.getByRole("button", { name: "Remove the row" }).count(), 1);
    await clickButton(page, "Renumber serials");
    await page.locator("fieldset:enabled .ticket-grid").waitFor();
    assert.deepEqual(await listCells(page, "serial"), ["9000001", "9000002", "9000003"]);
  } finally {
    signalNodes(/^trader1-peer/, "SIGCONT");
  }
  await clickButton(page, "Review");
  const button = page.getByRole("button", { name: /^Issue \d/ });
  const confirmation = page.locator("main .confirmation");
  await button.or(confirmation).waitFor();
  if (await button.isVisible()) {
    await button.click();
  }
  await confirmation.waitFor();
  assert.deepEqual(await listTickets(9_000_001), ["O9000001", "O9000002"]);
});

test("a sent row can be changed once it is cancelled, and its late request issues nothing", async () => {
  const page = await openGrid();
  await typeTruck(page, 9_000_011);
  const otherTab = await openGrid(page);
  await clickButton(page, "Review");
  // This tab is to learn the outcomes from the other one.
  await page.route("**/v1/references?*", (route) => route.abort());
  const lostRequest = page.waitForRequest("**/v1/batch");
  await page.route("**/v1/batch", (route) => route.abort(), { times: 1 });
  await clickButton(page, "Issue 1 receipt");
  await waitForText(otherTab, "Sent, but its outcome is not known yet");
  assert.equal(await findCell(otherTab, "ticket").isEditable(), false);
  await clickButton(otherTab, "Cancel submission");
  await waitForText(otherTab, "Not issued: cancelled");
  await findCell(otherTab, "ticket").fill("corrected");
  await findCell(otherTab, "serial").fill("9000012");
  await issueRows(otherTab, "1 receipt");
  await waitForText(otherTab, "Issued 1 receipt: ticket corrected");
  await waitForText(page, "Another tab has issued or removed 1 row");
  assert.deepEqual(await listCells(page, "gross"), [""]);
  assert.match(await (await page.request.fetch(await lostRequest)).text(), /"cancelled"/);
  assert.deepEqual(await listTickets(9_000_011), ["corrected"]);
});

test("a row whose answer was lost is shown as issued after a reload, and cannot be changed", async () => {
  const page = await openGrid();
  await typeTruck(page, 9_000_021);
  await clickButton(page, "Review");
  await page.route("**/v1/batch", (route) => route.fetch().then(() => page.reload()), { times: 1 });
  await clickButton(page, "Issue 1 receipt");
  await waitForText(page, "This ticket is on the ledger");
  assert.equal(await findCell(page, "ticket").isEditable(), false);
});

test("two tabs that continue one empty row keep both trucks", async () => {
  const first = await openGrid();
  await findCell(first, "grade").fill("2");
  const second = await openGrid(first);
  await typeTruck(first, 9_000_031);
  await typeTruck(second, 9_000_032);
  await issueRows(first, "1 receipt");
  await waitForText(first, "Issued 1 receipt: ticket O9000031");
  await second.reload();
  await second.locator(".ticket-grid :focus").waitFor();
  assert.deepEqual(await listCells(second, "gross"), ["70032", ""]);
  await issueRows(second, "1 receipt");
  await waitForText(second, "Issued 1 receipt: ticket O9000032");
});

test("the empty rows that two tabs have edited are restored as one", async () => {
  const first = await openGrid();
  const second = await openGrid(first);
  await findCell(first, "grade").fill("2");
  await findCell(second, "grade").fill("3");
  await first.reload();
  await first.locator(".ticket-grid :focus").waitFor();
  assert.deepEqual(await listCells(first, "gross"), [""]);
});

test("a row that release 0.4.0 stored is restored", async () => {
  const page = await openGrid();
  const { genesis_hash } = await expectSuccess(
    createGatewayClient("warehouse1").GET("/v1/session"),
  );
  await page.evaluate((entry) => localStorage.setItem(entry.key, entry.json), {
    key: `wuhollow-tickets/${genesis_hash}/warehouse1/weighmaster/row/1700000000000/0-1`,
    json: JSON.stringify({ ...createTruck(9_000_041), customer: "" }),
  });
  await page.reload();
  await issueRows(page, "1 receipt");
  await waitForText(page, "Issued 1 receipt: ticket O9000041");
});

test("Enter after the review of rows or of a file issues nothing", async () => {
  const page = await openGrid();
  await typeTruck(page, 9_000_051);
  const truck = createTruck(9_000_052);
  const buffer = Buffer.from(`${Object.keys(truck)}\n${Object.values(truck)}`);
  const buttons = page.locator("button:enabled", { hasText: "Issue 1 receipt" });
  await page.keyboard.press("Control+Enter");
  await buttons.waitFor();
  await page.keyboard.press("Enter");
  await page.getByLabel("CSV file").setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
  await buttons.nth(1).waitFor();
  await page.keyboard.press("Enter");
  assert.equal(await buttons.count(), 2);
  assert.deepEqual(await listTickets(9_000_051), []);
});

test("the columns of an earlier file are remembered, also after a file with other headers", async () => {
  const page = await openGrid();
  async function uploadTruck(serial: number, grossHeader: string) {
    const truck = createTruck(serial);
    const header = Object.keys(truck).join().replace("gross", grossHeader);
    const buffer = Buffer.from(`${header}\n${Object.values(truck)}`);
    await page
      .getByLabel("CSV file")
      .setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
  }
  for (const [index, header] of ["Loaded", "Brutto"].entries()) {
    await uploadTruck(9_000_055 + index, header);
    await page.getByLabel(`Column “${header}”`).selectOption({ label: "Gross" });
    await waitForText(page, "Issue 1 receipt");
  }
  await uploadTruck(9_000_057, "Loaded");
  await waitForText(page, "44,057 lb", "O9000057");
  assert.equal(await page.getByLabel("Column “Loaded”").inputValue(), "gross");
});

test("a truck of 80.000 lb gets a warning, and its weights are legible in a window of 1,024 px", async () => {
  const page = await openGrid();
  await page.setViewportSize({ width: 1024, height: 768 });
  await typeTruck(page, 9_000_058);
  await findCell(page, "gross").fill("80.000");
  await findCell(page, "tare").fill("26.000");
  await findCell(page, "gross", 1).focus();
  await waitForText(page, "80 lb is less than a truck weighs");
  await saveScreenshot(page, "tickets-narrow");
  for (const name of ["gross", "tare"]) {
    assert.ok(await findCell(page, name).evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
  }
});

test("of two tabs that have reviewed one file, only one says that it has issued it", async () => {
  const truck = createTruck(9_000_061);
  const buffer = Buffer.from(`${Object.keys(truck)}\n${Object.values(truck)}`);
  const first = await openGrid();
  const second = await openGrid(first);
  for (const page of [first, second]) {
    await page
      .getByLabel("CSV file")
      .setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
    await waitForText(page, "Issue 1 receipt");
  }
  await clickButton(first, "Issue 1 receipt");
  await waitForText(first, "Issued 1 receipt");
  await clickButton(second, "Issue 1 receipt");
  assert.match(await second.locator("main .confirmation").innerText(), /^Nothing was issued again/);
});
