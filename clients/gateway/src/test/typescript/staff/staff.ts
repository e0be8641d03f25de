import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { clickButton, openPage, reviewForm, signIn } from "../browser.js";

// The files of this directory share one network, whose identities are enrolled as in the guide.

const MEMBERS_BY_IDENTITY = {
  weighmaster: "warehouse1",
  manager: "trader1",
  clerk: "trader1",
  "farmer-1042": "trader1",
} as const;
type Identity = keyof typeof MEMBERS_BY_IDENTITY;

export const TOKENS: Record<Identity, string> = JSON.parse(
  process.env.WUHOLLOW_STAFF_TOKENS ?? assert.fail("run this through ConsoleTest"),
);

/** Opens a tab in a new browser profile, or in that of `otherTab`. */
export async function openAs(identity: Identity, label: string, otherTab?: Page) {
  const page = await signIn(MEMBERS_BY_IDENTITY[identity], TOKENS[identity], otherTab);
  await openPage(page, label);
  return page;
}

export async function switchIdentity(page: Page, identity: Identity) {
  await clickButton(page, "Sign out");
  await page.getByLabel("Token").fill(TOKENS[identity]);
  await clickButton(page, "Sign in");
  await page.getByText(`${identity} of`).waitFor();
}

/** On the clerk's Accounts page, submits a payment that needs an approval. */
export async function requestPayment(page: Page, account: string, values: Record<string, string>) {
  await clickButton(page, "Pay", account);
  await reviewForm(page, values);
  await clickButton(page, "Submit");
  await page.getByRole("dialog").getByText("Waits for approval").waitFor();
  await page.keyboard.press("Escape");
}

/** Records the URL of each later request that matches `pattern`. */
export function recordRequests(page: Page, pattern: RegExp) {
  const urls: string[] = [];
  page.on("request", (request) => pattern.test(request.url()) && urls.push(request.url()));
  return urls;
}
