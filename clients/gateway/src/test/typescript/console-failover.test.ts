import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import type { Page } from "playwright-core";
import {
  clickButton,
  closeAllPages,
  findSubmissions,
  openConsole,
  reviewForm,
  signalNodes,
} from "./browser.js";
import { fetchBalance, openAccount } from "./records.js";

// A proxy alternates between two gateways of bank1, which has two peers.

const DEPOSIT_PATH = "**/transactions/deposit_cash";

afterEach(closeAllPages);

async function reviewDeposit(account: string) {
  await openAccount("bank1", { owner: "trader1", account });
  const page = await openConsole("bank1", "Accounts");
  await clickButton(page, "Deposit", account);
  await reviewForm(page, { amount: "100" });
  return page;
}

function waitForCommit(page: Page) {
  return page
    .locator(".confirmation")
    .or(findSubmissions(page))
    .getByText("Committed in block")
    .first()
    .waitFor();
}

test("a deposit whose answer is lost at each of two gateways is applied once", async () => {
  const page = await reviewDeposit("balanced");
  const upstreams = new Set<string | undefined>();
  await page.route(DEPOSIT_PATH, async (route) => {
    if (upstreams.size === 2) {
      return route.continue();
    }
    // Other requests also advance the proxy, so only consecutive ones are sure to alternate.
    while (upstreams.size < 2) {
      upstreams.add((await route.fetch()).headers().upstream);
    }
    await route.abort();
  });
  await clickButton(page, "Submit");
  await waitForCommit(page);
  assert.equal(upstreams.size, 2);
  assert.equal(await fetchBalance("balanced"), "100.00");
});

// The test cannot choose the peer that serves a submission, so it pauses each in turn.
for (const peer of ["bank1-peer1", "bank1-peer2"]) {
  test(`a deposit is applied once if ${peer} stops while it is unsettled`, async () => {
    const page = await reviewDeposit(peer);
    signalNodes(/^orderer/, "SIGSTOP");
    try {
      await clickButton(page, "Submit");
      await page.getByRole("dialog").getByText("not known yet").waitFor();
      signalNodes(new RegExp(`^${peer}$`), "SIGSTOP");
      signalNodes(/^orderer/, "SIGCONT");
      await waitForCommit(page);
    } finally {
      signalNodes(/./, "SIGCONT");
    }
    assert.equal(await fetchBalance(peer), "100.00");
  });
}
