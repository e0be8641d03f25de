import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, afterEach } from "node:test";
import { chromium, type Page } from "playwright-core";
import { gateways, synchronizeGateways, type UserName } from "./gateways.js";

export const VIEWPORT = { width: 1280, height: 800 };
export const TIMEOUT_MS = Number(process.env.WUHOLLOW_BROWSER_TIMEOUT_MS ?? 90_000);
const browser = await chromium.launch({
  executablePath: process.env.WUHOLLOW_CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
});
/** Set if a proxy with a self-signed certificate stands before each gateway. */
const proxyUrls: Record<string, string> = JSON.parse(process.env.WUHOLLOW_PROXY_URLS ?? "{}");
const browserErrors: string[] = [];
after(() => browser.close());
afterEach(() => assert.deepEqual(browserErrors.splice(0), []));

/** Opens a tab in a new browser profile, or in that of `otherTab`. */
export async function signIn(name: UserName, token = gateways[name].token, otherTab?: Page) {
  const context =
    otherTab?.context() ??
    (await browser.newContext({ viewport: VIEWPORT, timezoneId: "UTC", ignoreHTTPSErrors: true }));
  const page = await context.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => {
    // Chromium also logs every response with an error status. Policy violations remain.
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      browserErrors.push(message.text());
    }
  });
  const response = await page.goto(proxyUrls[name] ?? gateways[name].url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'/);
  await page.getByLabel("Token").fill(token);
  await clickButton(page, "Sign in");
  return page;
}

export function closeAllPages() {
  return Promise.all(browser.contexts().map((context) => context.close()));
}

export function findMemberRow(page: Page, member: string) {
  return page.locator(`main tr:has(td:first-child:text-is("${member}"))`);
}

export function findRow(page: Page, text: string) {
  return page.getByRole("main").getByRole("row").filter({ hasText: text });
}

export function clickButton(page: Page, name: string, rowText?: string) {
  return (rowText ? findRow(page, rowText) : page)
    .getByRole("button", { name, exact: true })
    .click();
}

export async function openPage(page: Page, label: string) {
  await synchronizeGateways();
  await page.getByRole("navigation").getByRole("link", { name: label }).click();
  await page.getByRole("heading", { level: 1, name: label }).waitFor();
}

export async function fillFields(page: Page, selector: string, values: Record<string, string>) {
  for (const [name, value] of Object.entries(values)) {
    const control = page.locator(`${selector} [name=${name}]`);
    const isSelect = await control.evaluate((element) => element.tagName === "SELECT");
    await (isSelect ? control.selectOption(value) : control.fill(value));
  }
}

/** Returns the preview, or the reason why there is none. */
export async function reviewForm(page: Page, values: Record<string, string> = {}) {
  await fillFields(page, "dialog", values);
  await clickButton(page, "Review");
  await page.locator("dialog .messages > :not(.empty)").first().waitFor();
  return page.locator("dialog .messages").innerText();
}

export function findSubmissions(page: Page) {
  return page.getByRole("region", { name: "Earlier submissions" });
}

/** Waits for a confirmation, and dismisses its submission if that was late enough to stay listed. */
export async function dismissConfirmedSubmission(page: Page) {
  const hasText = (await page.locator(".confirmation a").textContent()) ?? "";
  const button = findSubmissions(page).getByRole("row").filter({ hasText }).getByRole("button");
  if (await button.isVisible()) {
    await button.click();
  }
}

export async function confirmForm(page: Page) {
  assert.deepEqual(await page.locator("dialog .alert").allTextContents(), []);
  await clickButton(page, "Submit");
  await page.locator("body:not(:has(dialog)) .confirmation, dialog .alert").waitFor();
  assert.deepEqual(await page.locator("dialog .alert").allTextContents(), []);
  await dismissConfirmedSubmission(page);
  await page.locator("h1").waitFor();
}

/** Returns the preview. */
export async function submitForm(page: Page, values: Record<string, string> = {}) {
  const preview = await reviewForm(page, values);
  await confirmForm(page);
  return preview;
}

/** Clicks a button of a page or of one of its rows, and submits its form. Returns the preview. */
export async function runAction(
  page: Page,
  [label, button, rowText]: [string, string, string?],
  values: Record<string, string> = {},
) {
  await openPage(page, label);
  await clickButton(page, button, rowText);
  return submitForm(page, values);
}

export function runOperation(page: Page, summary: string, values: Record<string, string>) {
  return runAction(page, ["Operations", summary], values);
}

export async function applyFilters(page: Page, values: Record<string, string>) {
  await fillFields(page, ".filters", values);
  await clickButton(page, "Apply");
}

export function waitForText(page: Page, text: string, rowText?: string) {
  return (rowText ? findRow(page, rowText) : page.getByRole("main"))
    .getByText(text)
    .filter({ visible: true })
    .first()
    .waitFor();
}

export async function searchFor(page: Page, text: string) {
  await synchronizeGateways();
  await page.getByLabel("Search").fill(text);
  await page.keyboard.press("Enter");
}

/** Also asserts that no table hides columns behind a scroll bar. */
export async function saveScreenshot(page: Page, name: string) {
  await page.screenshot({ path: `target/screenshots/${name}.png` });
  const overflows = await page
    .locator(".scroll:has(table)")
    .evaluateAll((tables) => tables.some((table) => table.scrollWidth > table.clientWidth));
  assert.ok(!overflows, `a table of ${name} is wider than the page`);
}

export function signalNodes(namePattern: RegExp, signal: NodeJS.Signals) {
  const pids: Record<string, number> = JSON.parse(process.env.WUHOLLOW_NODE_PIDS ?? "");
  for (const [name, pid] of Object.entries(pids)) {
    if (namePattern.test(name)) {
      process.kill(pid, signal);
    }
  }
}

/** Returns the file in the form that a file input takes. */
export async function downloadFile(page: Page, button: string) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, button)]);
  const buffer = await readFile(await download.path());
  return { name: download.suggestedFilename(), mimeType: "application/octet-stream", buffer };
}

export async function openConsole(name: UserName, label: string, otherTab?: Page) {
  const page = await signIn(name, undefined, otherTab);
  await openPage(page, label);
  return page;
}

export async function exportCsv(page: Page) {
  return (await downloadFile(page, "Export CSV")).buffer.toString();
}
