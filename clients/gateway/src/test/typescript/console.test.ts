import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import {
  applyFilters,
  clickButton,
  confirmForm,
  dismissConfirmedSubmission,
  downloadFile,
  findMemberRow,
  findRow,
  findSubmissions,
  openPage,
  reviewForm,
  runAction,
  runOperation,
  saveScreenshot,
  searchFor,
  signalNodes,
  signIn,
  submitForm,
  VIEWPORT,
  waitForText,
} from "./browser.js";
import {
  createGatewayClient,
  expectSuccess,
  gateways,
  submitBatch,
  synchronizeGateways,
} from "./gateways.js";

// The tests are the steps of one working day, and run in order.

const MARKUP = '<img src="x" onerror="alert(1)"> & <b>Sons</b>';
const DEADLINE = "2099-06-01T12:00";
const clerk = await signIn("warehouse1");
const trader = await signIn("trader1");
const buyer = await signIn("trader2");
const shipper = await signIn("shipper1");
/** The buyer banks with bank1, and the trader with bank2. */
const banker = await signIn("bank1");
const lender = await signIn("bank2");
const auditor = await signIn("auditor");

test("a wrong token is refused", async () => {
  const page = await signIn("bank1", "whl_wrong");
  assert.match(await page.getByRole("alert").innerText(), /unknown or revoked/);
  await saveScreenshot(page, "sign-in");
  await page.close();
});

test("a clerk sees the net weight before issuing a receipt, and entered text stays text", async () => {
  await runAction(clerk, ["Stock", "Register a site"], {
    site: "ames",
    location: MARKUP,
    license: "IA-1042",
  });
  for (const serial of ["1", "2", "3", "4", "5", "6", "7"]) {
    await clickButton(clerk, "Issue a receipt", "IA-1042");
    const values = {
      ticket: `T${serial}`,
      serial,
      owner: "trader1",
      commodity: "corn",
      grade: "2",
      gross: "80,000",
      tare: "26,480",
      memo: MARKUP,
    };
    assert.match(await reviewForm(clerk, values), /no moisture given.*net 53,520 lb/);
    assert.match(await reviewForm(clerk, { moisture: "18,5" }), /Not submitted.*moisture/);
    assert.match(await reviewForm(clerk, { moisture: "0.18" }), /Not submitted.*moisture/);
    assert.match(await reviewForm(clerk, { moisture: "18.5%" }), /50,897\.520 lb \(908\.88 bu\)/);
    await saveScreenshot(clerk, "form");
    await confirmForm(clerk);
  }
  await waitForText(clerk, "356,282.640");
  await waitForText(clerk, MARKUP);
  assert.equal(await clerk.locator("main img, main b").count(), 0);
});

test("a sale settles across banks after a lack of funds, and leaves the seller's open page", async () => {
  for (const [page, owners] of [
    [banker, ["trader2", "bank1"]],
    [lender, ["trader1", "bank1", "bank2"]],
  ] as const) {
    for (const owner of owners) {
      await runOperation(page, "Open an account", { owner, account: "main" });
    }
  }
  await runOperation(banker, "Open an account", { owner: "bank1", account: "clearing" });
  await saveScreenshot(banker, "operations");
  for (const owner of ["bank1", "bank2"]) {
    await runOperation(lender, "Deposit cash", { owner, account: "main", amount: "50,000" });
  }
  await runAction(banker, ["Accounts", "Pay sellers at another bank"], {
    bank: "bank2",
    account: "main",
    bank_account: "clearing",
    limit: "10,000",
  });
  await saveScreenshot(banker, "accounts");
  await openPage(trader, "Holdings");
  await clickButton(trader, "Offer", "warehouse1/1");
  await clickButton(trader, "main of trader1 at bank2: 0.00 USD");
  assert.match(
    await submitForm(trader, { buyer: "trader2", price_per_bushel: "4.4725" }),
    /offered for 4,064\.98 USD \(4\.4725 a bushel\) to trader2/,
  );
  await openPage(buyer, "Offers");
  await saveScreenshot(buyer, "offers");
  await clickButton(buyer, "Buy", "4,064.98 USD");
  await clickButton(buyer, "main of trader2 at bank1: 0.00 USD");
  assert.match(await reviewForm(buyer), /insufficient funds/);
  await runOperation(banker, "Deposit cash", {
    owner: "trader2",
    account: "main",
    amount: "12,000.50",
  });
  await banker.locator(".confirmation a").click();
  await waitForText(banker, "trader2 receives 12,000.50 USD in account main at bank1");
  await synchronizeGateways();
  assert.match(await reviewForm(buyer), /trader2 pays 4,064\.98 USD from account main at bank1/);
  await saveScreenshot(buyer, "purchase");
  await confirmForm(buyer);
  await waitForText(buyer, "No open offers match.");
  await findRow(trader, "warehouse1/1").waitFor({ state: "detached" });
  await openPage(trader, "Accounts");
  await waitForText(trader, "4,064.98 USD", "bank2");
});

const submissions = findSubmissions(banker);

async function reviewDeposit(amount: string) {
  await clickButton(banker, "Deposit cash");
  return reviewForm(banker, { owner: "bank1", account: "main", amount });
}

async function fetchBankBalance() {
  const query = { bank: "bank1", owner: "bank1", account: "main" };
  const path = "/v1/contracts/grain/queries/get_account";
  return (await expectSuccess(createGatewayClient("bank1").GET(path, { params: { query } }))).result
    .balance;
}

test("a deposit without orderers survives Escape, Close and a reload, and applies once", async () => {
  await openPage(banker, "Operations");
  const exits = [
    () => banker.keyboard.press("Escape"),
    () => clickButton(banker, "Close"),
    () => banker.reload(),
  ];
  for (const [index, leaveForm] of exits.entries()) {
    await reviewDeposit("1,000");
    assert.equal(await banker.locator(".confirmation").count(), 0);
    signalNodes(/orderer/, "SIGSTOP");
    try {
      await clickButton(banker, "Submit");
      await leaveForm();
      await submissions.getByText("unsettled").waitFor();
      await saveScreenshot(banker, "unsettled");
    } finally {
      signalNodes(/orderer/, "SIGCONT");
    }
    if (index > 0) {
      await submissions.getByText("Committed in block").waitFor();
    }
    assert.match(await reviewDeposit("1000.00"), /submitted this before/);
    await confirmForm(banker);
    await submissions.waitFor({ state: "hidden" });
    assert.equal(await fetchBankBalance(), `${index + 1}000.00`);
  }
});

test("a lost answer is settled under the same key, and a lost request can be cancelled", async () => {
  await reviewDeposit("500");
  await banker.route("**/transactions/deposit_cash", async (route) => {
    await route.fetch();
    await route.abort();
  });
  await clickButton(banker, "Submit");
  await banker.getByRole("dialog").getByText("not known yet").waitFor();
  await banker.unrouteAll({ behavior: "wait" });
  await dismissConfirmedSubmission(banker);

  await reviewDeposit("7");
  await banker.route("**/transactions/deposit_cash", (route) => route.abort());
  await clickButton(banker, "Submit");
  await clickButton(banker, "Close");
  await clickButton(banker, "Cancel submission");
  await submissions.getByText("Not applied").waitFor();
  await banker.unrouteAll({ behavior: "wait" });
  assert.equal(await fetchBankBalance(), "3500.00");
  assert.doesNotMatch(await reviewDeposit("7"), /submitted this before/);
  await confirmForm(banker);
  assert.equal(await fetchBankBalance(), "3507.00");
  await clickButton(banker, "Dismiss");
});

test("a form takes a new key after a recorded rejection", async () => {
  await clickButton(banker, "Withdraw cash");
  await reviewForm(banker, { bank: "bank1", account: "main", amount: "3507" });
  await submitBatch("bank1", "withdraw_cash", [{ bank: "bank1", account: "main", amount: "7" }]);
  await clickButton(banker, "Submit");
  assert.match(await banker.getByRole("alert").innerText(), /Not applied: insufficient funds/);
  assert.equal(await banker.locator(".confirmation").count(), 0);
  await submitBatch("bank1", "deposit_cash", [{ owner: "bank1", account: "main", amount: "7" }]);
  await submitForm(banker);
  assert.equal(await fetchBankBalance(), "0.00");
});

test("a split by 25,500 makes one receipt of that weight, which its parent links to", async () => {
  await searchFor(trader, "T5");
  await clickButton(trader, "Split");
  const preview = await submitForm(trader, { quantities: "25,500" });
  assert.match(preview, /25,500 lb/);
  assert.match(preview, /25,397\.520 lb/);
  assert.equal(
    await trader.locator(".card", { hasText: "Replaced by" }).getByRole("link").count(),
    2,
  );
  await waitForText(trader, "Last holder");
  await saveScreenshot(trader, "successors");
  await searchFor(trader, "6");
  await waitForText(trader, "warehouse1/6");
  await waitForText(trader, "Block 6");
  await saveScreenshot(trader, "search");
});

test("a loan on selected receipts is partly repaid, and its collateral is changed", async () => {
  await openPage(trader, "Holdings");
  await trader.getByLabel("Select warehouse1/2", { exact: true }).check();
  await trader.getByLabel("Select warehouse1/3", { exact: true }).check();
  await clickButton(trader, "Borrow against selected");
  await submitForm(trader, {
    bank: "bank2",
    account: "main",
    loan: "L1",
    principal: "3,000",
    maturity: DEADLINE,
  });
  assert.match(
    await runAction(lender, ["Loans", "Open", "L1"], { bank_account: "main" }),
    /bank2 pays 3,000\.00 USD/,
  );
  await runAction(trader, ["Loans", "Repay", "L1"], { amount: "1,250" });
  await waitForText(trader, "1,750.00 USD", "L1");
  await runAction(trader, ["Loans", "Change collateral", "L1"], { receipts: "warehouse1/2" });
  await saveScreenshot(trader, "loans");
  await runAction(lender, ["Loans", "Approve change", "L1"]);
  for (const page of [lender, trader]) {
    await openPage(page, "Collateral");
    assert.deepEqual(await page.locator("main td a").allTextContents(), ["warehouse1/2"]);
  }
  await openPage(lender, "Loans");
  await applyFilters(lender, { status: "repaid" });
  await waitForText(lender, "No loans or requests match.");
});

test("a bank officer sees who pays for documents, and refuses them", async () => {
  await runOperation(banker, "Open an account", { owner: "trader1", account: "export" });
  await runOperation(banker, "Deposit cash", { owner: "bank1", account: "main", amount: "5000" });
  await runOperation(buyer, "Request a letter of credit", {
    bank: "bank1",
    account: "main",
    credit: "C1",
    beneficiary: "trader1",
    amount: "4100",
    commodity: "corn",
    quantity: "900 bu",
    tolerance: "5%",
    expires: DEADLINE,
  });
  await runAction(banker, ["Letters of credit", "Open", "C1"]);
  await runAction(trader, ["Letters of credit", "Present", "C1"], {
    account: "export",
    warehouse: "warehouse1",
    serial: "3",
  });
  await openPage(banker, "Letters of credit");
  await clickButton(banker, "Decide", "C1");
  assert.match(
    await reviewForm(banker, { decision: "honor" }),
    /trader2 pays 4,100\.00 USD.*held by trader2/s,
  );
  await banker.getByLabel("Who pays").selectOption("The bank");
  assert.match(
    await reviewForm(banker, { bank_account: "main" }),
    /bank1 pays 4,100\.00 USD.*held by bank1/s,
  );
  await saveScreenshot(banker, "decide");
  await banker.getByLabel("Who pays").selectOption("The applicant");
  await submitForm(banker, { decision: "refuse", discrepancies: "No invoice" });
  await waitForText(banker, "No invoice");
  await saveScreenshot(banker, "credits");
});

test("expired offers and credits and overdue loans are not shown as open", async () => {
  await runOperation(trader, "Offer for sale", {
    warehouse: "warehouse1",
    serial: "7",
    buyer: "trader2",
    bank: "bank2",
    account: "main",
    price: "1",
    expires: DEADLINE,
  });
  const page = await signIn("trader1");
  await page.clock.setSystemTime("2099-06-02T00:00Z");
  await openPage(page, "Holdings");
  await waitForText(page, "The offer has expired");
  assert.equal(await page.getByText("offered").count(), 0);
  await openPage(page, "Loans");
  await waitForText(page, "overdue", "L1");
  await openPage(page, "Letters of credit");
  await waitForText(page, "expired", "C1");
  await page.close();
});

test("a presented credit past its expiry is shown as expired", async () => {
  const page = await signIn("trader1");
  await page.route("**/reports/credits*", async (route) => {
    const json: { rows: object[] } = await (await route.fetch()).json();
    const rows = json.rows.map((row) => ({ ...row, status: "presented" }));
    await route.fulfill({ json: { ...json, rows } });
  });
  await page.clock.setSystemTime("2099-06-02T00:00Z");
  await openPage(page, "Letters of credit");
  await waitForText(page, "Reclaim", "C1");
  assert.match(await findRow(page, "C1").innerText(), /expired/i);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

test("payments between banks follow the party filter", async () => {
  const page = await signIn("bank1");
  await openPage(page, "Accounts");
  await waitForText(page, "Limit per payment");
  await applyFilters(page, { party: "shipper1" });
  await waitForText(page, "The party has no correspondent bank.");
  await page.close();
});

test("a receipt and a deposit are corrected with their owner's approval", async () => {
  await searchFor(clerk, "warehouse1/6");
  await clickButton(clerk, "Correct");
  await submitForm(clerk, {
    correction: "V1",
    reason: "Wrong tare",
    new_serial: "8",
    quantity: "50,000",
  });
  await runAction(lender, ["Accounts", "Reverse a deposit", "trader1"], {
    reversal: "X1",
    amount: "14.98",
    reason: "Wrong owner",
  });
  await openPage(trader, "Corrections");
  await saveScreenshot(trader, "corrections");
  assert.match(await runAction(trader, ["Corrections", "Approve", "V1"]), /voided.*50,000 lb/s);
  assert.match(
    await runAction(trader, ["Corrections", "Approve", "X1"]),
    /trader1 pays 14\.98 USD/,
  );
  await searchFor(trader, "warehouse1/6");
  await waitForText(trader, "Approve correction");
  await waitForText(trader, "warehouse1/8");
});

test("an auditor traces a delivered receipt to its lots", async () => {
  await runOperation(clerk, "Register a site", { site: "gulf", location: "Gulf", license: "LA-7" });
  await openPage(trader, "Holdings");
  await trader.getByLabel("Select warehouse1/3", { exact: true }).check();
  await trader.getByLabel("Select warehouse1/4", { exact: true }).check();
  await clickButton(trader, "Merge selected");
  await submitForm(trader, { new_serial: "100000000001" });
  await runOperation(trader, "Ship a lot", {
    warehouse: "warehouse1",
    serial: "100000000001",
    shipper: "shipper1",
    shipment: "B1-barge-with-a-long-name",
    destination: "warehouse1",
    destination_site: "gulf",
  });
  await runAction(shipper, ["Shipments", "Accept", "B1"]);
  await openPage(trader, "Holdings");
  await waitForText(trader, "B1-barge-with-a-long-name");
  await runAction(trader, ["Shipments", "Accept outturn", "B1"], { quantity: "100,000" });
  await runAction(clerk, ["Shipments", "Deliver", "B1"], {
    ticket: "G1",
    serial: "4321",
    gross: "100,000",
    memo: MARKUP,
  });
  await waitForText(clerk, "1,795.040 lb");
  await saveScreenshot(clerk, "shipments");

  await openPage(auditor, "Operations");
  await waitForText(auditor, "This token allows no operations.");
  await searchFor(auditor, "4321");
  await waitForText(auditor, MARKUP);
  assert.equal(await auditor.locator(".provenance .node").count(), 8);
  assert.equal(await auditor.locator(".provenance .edge").count(), 7);
  const labels = await auditor.locator(".provenance .line-1").allTextContents();
  assert.ok(labels.includes("shipper1/B1-barge-with-a-long-name"), String(labels));
  const subject = await auditor.locator(".provenance .subject").boundingBox();
  assert.ok(subject && subject.x + subject.width < VIEWPORT.width, "the receipt itself is visible");
  await saveScreenshot(auditor, "receipt");
  await auditor.locator(".provenance .receipt", { hasText: "warehouse1/3" }).click();
  await waitForText(auditor, "Present documents");
});

test("a shortfall shows in the daily position, the holdings and the collateral", async () => {
  await runOperation(clerk, "Adjust the stock", {
    site: "ames",
    commodity: "corn",
    measured: "250,000",
    reason: "Fire",
  });
  for (const [page, label] of [
    [clerk, "Stock"],
    [trader, "Holdings"],
    [lender, "Collateral"],
  ] as const) {
    await openPage(page, label);
    await waitForText(page, "3,590.080");
    await saveScreenshot(page, label.toLowerCase());
  }
});

test("accounts at two banks and the daily position are shown and exported at an earlier height", async () => {
  const height = await synchronizeGateways();
  await submitBatch("bank1", "deposit_cash", [
    { owner: "trader1", account: "export", amount: "77" },
  ]);
  await submitBatch("warehouse1", "adjust_stock", [
    { site: "ames", commodity: "corn", measured: "240000", reason: "Flood" },
  ]);
  for (const [page, label, currentText, report, expectedLines] of [
    [
      trader,
      "Accounts",
      "77.00 USD",
      "accounts",
      [/bank1,trader1,.*export.*,0\.00/, /bank2,trader1,/],
    ],
    [clerk, "Stock", "13,590.080", "daily_position", [/ames,.*,-3590\.080,.*,250000\.000,/]],
    [trader, "Holdings", "13,590.080", "holdings", [/,3590\.080\r/]],
  ] as const) {
    await openPage(page, label);
    await waitForText(page, currentText);
    await applyFilters(page, { height });
    await page.getByText(`as it was after block ${height}`).waitFor();
    const file = await downloadFile(page, "Export CSV");
    assert.equal(file.name, `${report}-at-block-${height}.csv`);
    for (const expectedLine of expectedLines) {
      assert.match(file.buffer.toString(), expectedLine);
    }
    assert.equal(await page.getByText(currentText).count(), 0);
    await saveScreenshot(page, `earlier-${report}`);
  }
});

test("5,000 receipts are totalled, sorted and exported", async () => {
  const goods = { site: "gulf", owner: "trader2", commodity: "wheat", grade: "1" };
  for (let start = 0; start < 5_000; start += 250) {
    const numbers = Array.from({ length: 250 }, (_, index) => start + index + 1);
    const calls = numbers.map((number) => ({
      ...goods,
      ticket: `W${number}`,
      serial: `${10_000 + number}`,
      gross: `${number}bu`,
    }));
    const results = await submitBatch("warehouse1", "issue_receipt", calls);
    assert.deepEqual(
      results.filter(({ status }) => status !== 200),
      [],
    );
  }
  await openPage(buyer, "Holdings");
  await waitForText(buyer, "12,502,500.00 bu");
  await waitForText(buyer, "5,000 titles");
  await clickButton(buyer, "Bushels");
  await clickButton(buyer, "Bushels");
  assert.match(await buyer.locator("main tbody tr").first().innerText(), /warehouse1\/15000/);
  await saveScreenshot(buyer, "large-holdings");
  const lines = (await downloadFile(buyer, "Export CSV")).buffer.toString().split("\r\n");
  assert.equal(lines.filter((line) => line.includes(",wheat,")).length, 5_000);
});

/** Races withdrawals that the account cannot all pay, and returns a rejection's height. */
async function commitInvalidTransaction() {
  const account = { owner: "bank1", account: "race" };
  await submitBatch("bank1", "open_account", [account]);
  await submitBatch("bank1", "deposit_cash", [{ ...account, amount: "2" }]);
  const results = await submitBatch(
    "bank1",
    "withdraw_cash",
    Array(8).fill({ bank: "bank1", account: "race", amount: "1" }),
  );
  const rejections = results.filter(({ status }) => status === 422);
  assert.equal(rejections.length, 6);
  return rejections[0]?.body.height ?? assert.fail("the rejection has no height");
}

test("an auditor sees the network's health and why a transaction is invalid", async () => {
  await openPage(auditor, "Network");
  await waitForText(auditor, "Healthy");
  const height = await commitInvalidTransaction();
  await auditor.locator(".headline", { hasText: /\d ms/ }).waitFor();
  await auditor.locator(".headline", { hasText: /\d tx\/s/ }).waitFor();
  await saveScreenshot(auditor, "network");
  await openPage(auditor, "Blocks");
  await auditor.getByRole("link", { name: height, exact: true }).click();
  const row = findRow(auditor, "REJECTED").first();
  assert.match(await row.innerText(), /insufficient funds in account race \(USD\) of bank1/);
  await saveScreenshot(auditor, "block");
  await row.getByRole("link").click();
  await waitForText(auditor, "Changes that were not applied");
  await saveScreenshot(auditor, "transaction");
});

/** Drafts a change of `member` on `page`, collects the approvals as files, and submits it there. */
async function applyChange(page: Page, button: string, member: string, approvers: Page[]) {
  await openPage(page, "Governance");
  await findMemberRow(page, member).getByRole("button", { name: button }).click();
  await waitForText(page, "This token cannot approve.");
  const proposal = await downloadFile(page, "Download proposal");
  for (const approver of approvers) {
    assert.equal(await page.getByRole("button", { name: "Submit" }).count(), 0);
    await openPage(approver, "Governance");
    await approver.getByLabel("Open a proposal").setInputFiles(proposal);
    await approver.getByRole("button", { name: "Approve as" }).click();
    const approval = await downloadFile(approver, "Download approval");
    await page.getByLabel("Open a proposal").setInputFiles(approval);
    await page
      .locator("dt:text-is('Approved by') + dd", { hasText: approval.name.split(".").at(-2) })
      .waitFor();
  }
  const consequence = await page.locator("main .messages").innerText();
  await saveScreenshot(page, `governance-${button.toLowerCase().replaceAll(" ", "-")}`);
  await clickButton(page, "Submit");
  await page.locator(".badge", { hasText: "applied" }).waitFor();
  return consequence;
}

test("a member names its successor, and the others suspend, reinstate and expel it", async () => {
  await runOperation(banker, "Open an account", { owner: "shipper2", account: "frozen" });
  const signInAdmin = (name: keyof typeof gateways) => signIn(name, gateways[name].governanceToken);
  const others = await Promise.all((["warehouse1", "trader1", "bank1"] as const).map(signInAdmin));
  const [failed, successor] = [await signInAdmin("shipper2"), await signInAdmin("bank2")];
  const failedClerk = await signIn("shipper2");
  assert.match(
    await applyChange(failedClerk, "Name as successor", "bank2", [...others, successor, failed]),
    /would let bank2 and a majority replace the keys of shipper2/,
  );
  await Promise.all([failed.close(), failedClerk.close()]);
  signalNodes(/^shipper2-peer/, "SIGKILL");

  assert.match(
    await applyChange(banker, "Suspend", "shipper2", [...others, successor]),
    /may not transact/,
  );
  assert.match(await findMemberRow(banker, "shipper2").innerText(), /suspended\s+bank2/);
  await applyChange(banker, "Reinstate", "shipper2", [...others, successor]);
  assert.match(await findMemberRow(banker, "shipper2").innerText(), /active/);
  await applyChange(banker, "Suspend", "shipper2", [...others, successor]);
  assert.match(
    await applyChange(banker, "Expel", "shipper2", [...others, successor]),
    /can never change again/,
  );
  assert.equal(await findMemberRow(banker, "shipper2").count(), 0);
  await Promise.all([...others, successor].map((page) => page.close()));
  await runOperation(banker, "Open an account", { owner: "trader2", account: "later" });
});

test("a filter selects the expelled member, and a form does not offer it", async () => {
  const page = await signIn("bank1");
  await openPage(page, "Accounts");
  await findRow(page, "later").waitFor();
  assert.equal(await page.locator(".filters [name=owner] [value=shipper2]").count(), 1);
  await applyFilters(page, { owner: "shipper2" });
  await findRow(page, "later").waitFor({ state: "hidden" });
  await findRow(page, "frozen").waitFor();
  await clickButton(page, "Open an account");
  await page.locator("dialog [name=owner]").waitFor();
  assert.equal(await page.locator("dialog [value=shipper2]").count(), 0);
  await page.close();
});

test("an outage neither prevents signing in nor signs anyone out", async () => {
  await openPage(buyer, "Network");
  signalNodes(/^trader2-peer/, "SIGKILL");
  await buyer.reload();
  await waitForText(buyer, "you can neither read nor submit");
  const page = await signIn("unused");
  await page.getByText("No peer of trader2 is ready.").first().waitFor({ timeout: 20_000 });
  await page.getByRole("navigation").getByRole("link", { name: "Network" }).click();
  await page.getByText("you can neither read nor submit").waitFor({ timeout: 20_000 });

  await buyer.route("**/v1/**", (route) => route.abort());
  await buyer.reload();
  await buyer.getByText("The gateway did not answer.").waitFor();
  await buyer.unrouteAll({ behavior: "wait" });
  await clickButton(buyer, "Try again");
  signalNodes(/^(?!trader2|shipper2).*-peer/, "SIGKILL");
  await waitForText(buyer, "No peer is ready.");
  assert.match(await buyer.locator(".tiles").innerText(), /Halted.*Height\s+[1-9]/s);
  await saveScreenshot(buyer, "outage");
});
