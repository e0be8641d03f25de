import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { afterEach, test } from "node:test";
import {
  clickButton,
  closeAllPages,
  confirmForm,
  fillFields,
  openConsole,
  openPage,
  reviewForm,
  saveScreenshot,
  searchFor,
  waitForText,
} from "../browser.js";
import { commitCalls, GOODS, issueReceipts, openAccount, registerSite } from "../records.js";

// The files of this directory share one network. This one issues the serials from 800,000 on.

const SITE = { site: "ogden" };
const CONTENT = "Grade 2 yellow corn";
const HASH = createHash("sha256").update(CONTENT).digest("hex");

function createFile(name: string, content: string) {
  return { name, mimeType: "application/pdf", buffer: Buffer.from(content) };
}

await registerSite(SITE.site);
await registerSite("rotterdam", "kg");
afterEach(closeAllPages);

test("a clerk records a certificate's hash, and another member checks two files against it", async () => {
  const clerk = await openConsole("warehouse1", "Operations");
  const bodies: string[] = [];
  clerk.on("request", (request) => bodies.push(request.postData() ?? ""));
  await clickButton(clerk, "Issue a receipt");
  await fillFields(clerk, "dialog", {
    ...GOODS,
    ...SITE,
    serial: "800001",
    ticket: "T800001",
    gross: "80000",
    tare: "26480",
    moisture: "18.5",
  });
  await clerk.locator("dialog datalist [value=soybeans]").waitFor({ state: "attached" });
  await clerk.getByLabel("Hash documents").setInputFiles(createFile("Grade <report>.pdf", CONTENT));
  await clerk.waitForFunction(
    (hash) => document.querySelector<HTMLInputElement>("[name=documents]")?.value.endsWith(hash),
    HASH,
  );
  assert.match(await reviewForm(clerk), /documents Grade_report_\.pdf/);
  await saveScreenshot(clerk, "document-form");
  await confirmForm(clerk);
  assert.ok(!bodies.join().includes(CONTENT), "the file's content stays in the browser");

  const page = await openConsole("bank1", "Operations");
  await searchFor(page, "warehouse1/800001");
  await waitForText(page, HASH);
  await page
    .getByLabel("Check a file")
    .setInputFiles([
      createFile("copy.pdf", CONTENT),
      createFile("edited.pdf", "Grade 1 yellow corn"),
    ]);
  await waitForText(page, "copy.pdf is the document Grade_report_.pdf, unchanged since warehouse1");
  await waitForText(page, "edited.pdf is none of these documents");
  await saveScreenshot(page, "document-check");
});

test("a receipt's page has its weights, and each load-out with the offer that it cancelled", async () => {
  const receipt = { warehouse: "warehouse1", serial: "800001" };
  await openAccount("bank1", { owner: "trader1", account: "ogden" });
  await commitCalls("trader1", "offer_trade", {
    ...receipt,
    buyer: "bank1",
    bank: "bank1",
    account: "ogden",
    price: "4000",
  });
  await commitCalls("trader1", "redeem_receipt", { ...receipt, quantity: "1000" });
  await commitCalls("trader1", "redeem_receipt", { ...receipt, quantity: "2500" });
  const page = await openConsole("trader1", "Operations");
  await searchFor(page, "warehouse1/800001");
  await waitForText(page, "Loaded out: 1,000 + 2,500 lb");
  const text = await page.getByRole("main").innerText();
  assert.match(text, /Gross\s+80,000 lb\s+Tare\s+26,480 lb\s+Moisture\s+18\.50%/);
  assert.match(
    text,
    /UTC.*Loaded out 2,500 lb\s+admin.*Loaded out 1,000 lb\s+This cancelled the offer/s,
  );
  await page.getByText("This cancelled the offer").scrollIntoViewIfNeeded();
  await saveScreenshot(page, "load-outs");
});

test("a shipment shows its documents, and its outturn form the destination's unit", async () => {
  await issueReceipts([800_002], SITE);
  await commitCalls("trader1", "ship_lot", {
    warehouse: "warehouse1",
    serial: "800002",
    shipper: "shipper1",
    shipment: "ocean-1",
    destination: "warehouse1",
    destination_site: "rotterdam",
    documents: `charter:${HASH}`,
  });
  await commitCalls("shipper1", "accept_shipment", { shipment: "ocean-1" });
  const page = await openConsole("trader1", "Shipments");
  await clickButton(page, "1 document", "ocean-1");
  await page.getByLabel("Check a file").setInputFiles(createFile("charter.pdf", CONTENT));
  await page.getByText("is the document charter").waitFor();
  await clickButton(page, "Close");
  await clickButton(page, "Accept outturn", "ocean-1");
  await page.getByText("rotterdam weighs in kg.").waitFor();
});

test("a closed credit says that it was paid", async () => {
  await issueReceipts([800_003], SITE);
  await openAccount("bank1", { owner: "shipper1", account: "imports" }, "4000");
  const key = { credit: "paid-1" };
  const parties = { ...key, beneficiary: "trader1" };
  const terms = {
    amount: "4000",
    commodity: "corn",
    quantity: "56000",
    expires: "2099-01-01T00:00:00Z",
  };
  await commitCalls("shipper1", "request_credit", {
    ...parties,
    ...terms,
    bank: "bank1",
    account: "imports",
  });
  await commitCalls("bank1", "open_credit", { ...parties, applicant: "shipper1" });
  await commitCalls("trader1", "present_documents", {
    ...key,
    bank: "bank1",
    account: "ogden",
    warehouse: "warehouse1",
    serial: "800003",
    documents: `invoice:${HASH}`,
  });
  const page = await openConsole("bank1", "Letters of credit");
  await waitForText(page, "1 document", "paid-1");
  await commitCalls("bank1", "decide_credit", { ...key, decision: "honor" });
  await commitCalls("bank1", "close_credit", key);
  await openPage(page, "Letters of credit");
  await page
    .getByRole("row")
    .filter({ hasText: "paid-1" })
    .getByText("Paid", { exact: true })
    .waitFor();
});
