import assert from "node:assert/strict";
import {
  createGatewayClient,
  expectSuccess,
  submitBatch,
  synchronizeGateways,
  type UserName,
} from "./gateways.js";

export const GOODS = {
  site: "ames",
  owner: "trader1",
  commodity: "corn",
  grade: "2",
  gross: "56000",
};

export async function commitCalls(
  name: UserName,
  transaction: string,
  ...calls: Record<string, string>[]
) {
  const results = await submitBatch(name, transaction, calls);
  assert.deepEqual(
    results.filter(({ status }) => status !== 200),
    [],
  );
  await synchronizeGateways();
  return String(Math.max(...results.map(({ body }) => Number(body.height))));
}

export function registerSite(site: string, unit = "lb") {
  return commitCalls("warehouse1", "register_site", { site, unit, location: "Iowa", license: "L" });
}

export function issueReceipts(serials: number[], values: Record<string, string> = {}) {
  const calls = serials.map((serial) => ({
    ...GOODS,
    serial: `${serial}`,
    ticket: `T${serial}`,
    ...values,
  }));
  return commitCalls("warehouse1", "issue_receipt", ...calls);
}

export async function fetchBalance(account: string) {
  await synchronizeGateways();
  const params = { query: { bank: "bank1", owner: "trader1", account } };
  const path = "/v1/contracts/grain/queries/get_account";
  return (await expectSuccess(createGatewayClient("bank1").GET(path, { params }))).result.balance;
}

export async function openAccount(
  bank: UserName,
  account: Record<string, string>,
  amount?: string,
) {
  await commitCalls(bank, "open_account", account);
  if (amount) {
    await commitCalls(bank, "deposit_cash", { ...account, amount });
  }
}

/** trader1 asks bank1. */
export function requestLoan(loan: string, serial: number, values: Record<string, string> = {}) {
  return commitCalls("trader1", "request_loan", {
    bank: "bank1",
    loan,
    receipts: `warehouse1/${serial}`,
    principal: "10",
    maturity: "2099-01-01T00:00:00Z",
    account: "main",
    ...values,
  });
}
