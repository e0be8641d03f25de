import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium, type Page } from "playwright-core";
import { API_AUDIENCE, TestProvider } from "./provider.js";

const TIMEOUT_MS = 120_000;
/** The console's URL is that of a proxy, which alternates between the two gateways. */
const urls: { issuer: string; console: string; gateways: string[] } = JSON.parse(
  process.env.WUHOLLOW_SIGN_IN_URLS ?? assert.fail("run this through SignInTest"),
);
const provider = new TestProvider(urls.issuer, urls.console);
const browser = await chromium.launch({
  executablePath: process.env.WUHOLLOW_CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => {
  provider.stop();
  return browser.close();
});

async function openConsole(suffix = "") {
  const page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(urls.console + suffix);
  return page;
}

async function signInAs(user: string) {
  const page = await openConsole();
  await page.getByRole("button", { name: "Use your company account" }).click();
  await page.locator("[name=login]").fill(user);
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  await page.locator(".top-bar, .alert").first().waitFor();
  return page;
}

async function readToken(page: Page) {
  return (await page.evaluate(() => sessionStorage.getItem("wuhollow-token"))) ?? "";
}

function sendRequest(url: string, token: string, body?: object) {
  return fetch(url, {
    headers: {
      Authorization: `Bearer ${token}`,
      "Content-Type": "application/json",
      "Timeout-Seconds": "120",
    },
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
}

function openAccount(token: string, account: string) {
  const url = `${urls.gateways[0]}/v1/contracts/grain/transactions/open_account`;
  return sendRequest(url, token, { owner: "trader1", account });
}

/** Waits until every gateway answers `path` with `status`. */
async function waitForStatus(path: string, token: string, status: number) {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  for (const url of urls.gateways) {
    let response = await sendRequest(url + path, token);
    while (response.status !== status) {
      assert.ok(Date.now() < deadlineMs, await response.text());
      await setTimeout(200);
      response = await sendRequest(url + path, token);
    }
  }
}

test("the gateways start before their provider, and say so", async () => {
  const page = await openConsole();
  assert.match(await page.locator(".alert").innerText(), /OpenID provider is unavailable/);
  await provider.start();
  await waitForStatus("/sign-in", "", 200);
});

test("a user acts as its own identity, and signing out ends its token at both gateways", async () => {
  const page = await signInAs("clerk");
  assert.match(await page.locator(".top-bar").innerText(), /clerk of bank1/);
  assert.equal(new URL(page.url()).search, "");
  const token = await readToken(page);
  assert.equal((await openAccount(token, "by-clerk")).status, 200);
  await waitForStatus("/v1/blocks", token, 200);
  const stream = await sendRequest(`${urls.gateways[1]}/v1/events`, token);

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByRole("button", { name: "Yes, sign me out" }).click();

  await page.getByRole("button", { name: "Use your company account" }).waitFor();
  await waitForStatus("/v1/blocks", token, 401);
  assert.match(await stream.text(), /unauthenticated/);
});

test("the rules give a shared read-only identity, or nothing", async () => {
  const page = await signInAs("reader");
  assert.match(await page.locator(".top-bar").innerText(), /reader as clerk of bank1\s+read-only/);
  assert.equal((await openAccount(await readToken(page), "by-reader")).status, 403);
  for (const [user, cause] of [
    ["outsider", /no rule/i],
    ["admin", /identity: admin/],
    ["unenrolled", /has no key/],
    ["faulty", /log names the cause/],
  ] as const) {
    assert.match(await (await signInAs(user)).locator(".alert").innerText(), cause);
  }
});

test("the console renews a token before it expires", async () => {
  provider.tokenLifetimeS = 20;
  const page = await signInAs("clerk");
  const firstToken = await readToken(page);
  provider.tokenLifetimeS = 600;

  await waitForStatus("/v1/session", firstToken, 401);
  await page.reload();

  await page.locator(".top-bar").waitFor();
  assert.ok(provider.refreshCount > 0);
});

test("a tab accepts no code that it has not asked for", async () => {
  const page = await openConsole("?code=other&state=other");
  assert.match(await page.locator(".alert").innerText(), /did not start/);
});

test("a program's token needs the API's audience and the provider's signature", async () => {
  const token = await provider.fetchAccessToken(API_AUDIENCE);
  const otherToken = await provider.fetchAccessToken("urn:other");
  const [header, claims] = token.split(".");
  const unsignedHeader = Buffer.from('{"alg":"none"}').toString("base64url");

  assert.equal((await openAccount(token, "by-program")).status, 200);
  for (const invalid of [
    otherToken,
    `${header}.${claims}.${otherToken.split(".")[2]}`,
    `${unsignedHeader}.${claims}.`,
  ]) {
    assert.equal((await openAccount(invalid, "never")).status, 401);
  }
});

test("the gateways follow a rotation of the provider's key, and outlast the provider", async () => {
  provider.rotateKey();
  const token = await provider.fetchAccessToken(API_AUDIENCE);
  const unusedToken = await provider.fetchAccessToken(API_AUDIENCE);
  await waitForStatus("/v1/blocks", token, 200);

  provider.stop();

  assert.equal((await openAccount(unusedToken, "during-outage")).status, 200);
});
