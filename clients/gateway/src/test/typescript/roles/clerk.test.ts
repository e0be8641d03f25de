import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import type { Page } from "playwright-core";
import {
  clickButton,
  closeAllPages,
  confirmForm,
  fillFields,
  openConsole,
  openPage,
  reviewForm,
  saveScreenshot,
  waitForText,
} from "../browser.js";
import { createGatewayClient, expectSuccess } from "../gateways.js";
import { GOODS, issueReceipts, registerSite } from "../records.js";

// The files of this directory share one network. This one issues the serials from 500,000 on.

const SITE = "boone";
const HEADER = "ticket,serial,site,owner,commodity,grade,gross,tare,moisture";

await registerSite(SITE);
await issueReceipts([500_041], { site: SITE });
afterEach(closeAllPages);

async function openGrid() {
  const page = await openConsole("warehouse1", "Scale tickets");
  await page.locator(".ticket-grid :focus").waitFor();
  return page;
}

/** Types each text into the cell that has the focus, and presses Enter. "" keeps a cell. */
async function typeCells(page: Page, ...texts: string[]) {
  for (const text of texts) {
    await page.keyboard.type(text);
    await page.keyboard.press("Enter");
  }
}

async function enterFirstTicket(page: Page, ticket: string) {
  const { gross: _, ...goods } = GOODS;
  await fillFields(page, ".ticket-grid", { ...goods, site: SITE, ticket });
  await typeCells(page, "", "80,000", "26,480", "18.5");
}

async function issueReviewedRows(page: Page, count: string) {
  await clickButton(page, `Issue ${count}`);
  return page.locator("main .confirmation").innerText();
}

async function listSerials(fromSerial: string) {
  const params = { query: { warehouse: "warehouse1", from_serial: fromSerial } };
  const path = "/v1/contracts/grain/queries/list_receipts";
  const { result } = await expectSuccess(createGatewayClient("warehouse1").GET(path, { params }));
  return result.receipts.filter(({ site }) => site === SITE).map(({ serial }) => serial);
}

function uploadFile(page: Page, buffer: Buffer) {
  return page
    .getByLabel("CSV file")
    .setInputFiles({ name: "morning.csv", mimeType: "text/csv", buffer });
}

test("a clerk enters and issues tickets by keyboard, with the next serial and carried-over fields", async () => {
  const page = await openGrid();
  assert.match(page.url(), /^https:/);
  assert.equal(await page.getByLabel("Serial", { exact: true }).inputValue(), "500042");
  await enterFirstTicket(page, "B-009");
  await waitForText(page, "50,897.520 lb");
  await typeCells(page, "", "79000", "26000", "15");
  await typeCells(page, "B-020", "800,000", "26000", "81.5");
  await waitForText(page, "Check the moisture: 81.50%");
  await waitForText(page, "800,000 lb is more than a truck");
  await saveScreenshot(page, "ticket-grid");
  await page.keyboard.press("ArrowUp");
  await typeCells(page, "", "80000", "", "15");
  await page.keyboard.press("Control+Enter");
  await page.locator("button:enabled", { hasText: "Issue 3 receipts" }).waitFor();
  assert.equal(await page.getByText("Check the").count(), 0);
  await saveScreenshot(page, "ticket-review");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  assert.match(
    await page.locator("main .confirmation").innerText(),
    /Issued 3 receipts: ticket B-009, net 50,897\.520 lb of corn, receipt 500042; ticket B-010, net 53,000 lb.*ticket B-020, net 54,000 lb/,
  );
  await saveScreenshot(page, "tickets-issued");
  assert.deepEqual(await listSerials("500042"), ["500042", "500043", "500044"]);
  await page.reload();
  assert.equal(await page.locator(".ticket-grid :focus").inputValue(), "B-021");
  assert.equal(await page.getByLabel("Serial", { exact: true }).inputValue(), "500045");
});

test("typed rows outlast their tab, and a serial that another clerk took is renumbered", async () => {
  const first = await openGrid();
  await enterFirstTicket(first, "C1");
  await first.keyboard.press("Enter");
  await first.keyboard.type("7,000");
  const page = await openConsole("warehouse1", "Holdings", first);
  await first.close();
  await issueReceipts([500_045], { site: SITE });
  await openPage(page, "Scale tickets");
  await waitForText(page, "serial 500045 is already used by ticket 'T500045'");
  await waitForText(page, "Tare: the cell is empty");
  await page.locator(".ticket-grid [name=tare]:focus").waitFor();
  await typeCells(page, "2,000", "18,5");
  await waitForText(page, "Moisture: '18,5' is not a number");
  await saveScreenshot(page, "ticket-errors");
  await page.getByLabel("Moisture").nth(1).fill("0");
  await clickButton(page, "Renumber serials");
  await clickButton(page, "Review");
  assert.match(
    await issueReviewedRows(page, "2 receipts"),
    /C1.*500046; ticket C2, net 5,000 lb.*500047/,
  );
});

test("a retry after a lost request or a lost answer issues no ticket twice", async () => {
  const page = await openGrid();
  await enterFirstTicket(page, "D1");
  await clickButton(page, "Review");
  await page.route("**/v1/batch", (route) => route.abort(), { times: 1 });
  await clickButton(page, "Issue 1 receipt");
  await waitForText(page, "Not confirmed: 1 row of 1");

  await page.route("**/v1/import-plans", (route) => route.abort(), { times: 1 });
  await page.route(
    "**/v1/batch",
    async (route) => {
      await route.fetch();
      await route.abort();
    },
    { times: 1 },
  );
  await clickButton(page, "Issue 1 receipt");
  await waitForText(page, "Not confirmed: 1 row of 1");
  assert.deepEqual(await listSerials("500048"), ["500048"]);
  assert.match(await issueReviewedRows(page, "1 receipt"), /ticket D1.*receipt 500048/);
  assert.deepEqual(await listSerials("500048"), ["500048"]);
});

test("a spreadsheet's file with a title, other headers and decimal commas is imported once", async () => {
  const lines = [
    "Wiegescheine März;;;;;;;",
    "Ticket #;Owner;Commodity;Grade;Gross Wt;Tare;Moisture;Driver",
    "500101;Trader1;Corn;2;80.000;26.480;18,5;Jürgen",
    "500102;trader1;corn;2;79.000;26.000;81,5;<b>Ann</b>",
    ";;;;;;;",
  ];
  const file = Buffer.from(lines.join("\r\n"), "latin1");
  const page = await openGrid();
  await uploadFile(page, file);
  await waitForText(page, "is not UTF-8 text");
  await page.getByLabel("Encoding").selectOption("windows-1252");
  await waitForText(page, "column site is missing");
  await saveScreenshot(page, "upload-columns");
  for (const [header, label, problem] of [
    ["Ticket #", "Ticket and serial", "'ticket_#' is unknown"],
    ["Gross Wt", "Gross", "'gross_wt' is unknown"],
    ["Driver", "Ignore it", "'driver' is unknown"],
  ] as const) {
    await page.getByLabel(`Column “${header}”`).selectOption({ label });
    await waitForText(page, "column site is missing");
    assert.equal(await page.getByText(problem).count(), 0);
  }
  await page.locator("form [name=site]").last().fill(SITE);
  await page.keyboard.press("Tab");
  await waitForText(page, "'80.000' is ambiguous: 80 with decimal separator point");
  await page.getByLabel("Decimal separator").selectOption("comma");
  await waitForText(page, "Check the moisture: 81.50%", "500102");
  await saveScreenshot(page, "upload-review");
  assert.match(await issueReviewedRows(page, "2 receipts"), /ticket 500101, net 50,897\.520 lb/);
  assert.deepEqual(await listSerials("500100"), ["500101", "500102"]);
});

test("a file of 2,000 tickets is imported once, and a longer one is refused", async () => {
  const lines = Array.from(
    { length: 2_001 },
    (_, index) => `F${index},${510_000 + index},${SITE},shipper1,oats,1,60000,20000,0`,
  );
  const page = await openGrid();
  await uploadFile(page, Buffer.from([HEADER, ...lines].join("\n")));
  await waitForText(page, "more than 2000 rows");
  const file = Buffer.from([HEADER, ...lines.slice(1)].join("\n"));
  await uploadFile(page, file);
  await waitForText(page, "80,000,000 lb");
  assert.match(await issueReviewedRows(page, "2,000 receipts"), /and 1,995 more/);
  await uploadFile(page, file);
  await waitForText(page, "Nothing was issued again.");
});

test("a half-typed form outlasts Escape and a reload, and its confirmation names ticket and weight", async () => {
  const page = await openConsole("warehouse1", "Operations");
  const ticket = page.locator("dialog [name=ticket]");
  await clickButton(page, "Issue a receipt");
  await fillFields(page, "dialog", { ...GOODS, site: SITE, ticket: "E1" });
  await page.keyboard.press("Escape");
  await page.reload();
  await clickButton(page, "Issue a receipt");
  assert.match(
    await reviewForm(page, { serial: "500200", moisture: "81.5" }),
    /Check the moisture/,
  );
  assert.doesNotMatch(await reviewForm(page, { moisture: "" }), /Check the/);
  await confirmForm(page);
  assert.match(await page.locator(".confirmation").innerText(), /ticket E1, net 56,000 lb of corn/);

  await clickButton(page, "Issue a receipt");
  assert.equal(await ticket.inputValue(), "");
  await ticket.fill("E2");
  await clickButton(page, "Cancel");
  await clickButton(page, "Issue a receipt");
  assert.equal(await ticket.inputValue(), "");
});

test("a site that differs from another only in its spelling gets a warning", async () => {
  const page = await openConsole("warehouse1", "Stock");
  await clickButton(page, "Register a site");
  const values = { site: "Boone", location: "Iowa", license: "L" };
  assert.match(await reviewForm(page, values), /the site boone exists/);
  assert.doesNotMatch(await reviewForm(page, { site: "boone2" }), /exists/);
});
