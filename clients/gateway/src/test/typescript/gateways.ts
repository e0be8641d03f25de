import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { paths } from "../../../target/api.js";

export type UserName =
  | "warehouse1"
  | "trader1"
  | "trader2"
  | "bank1"
  | "bank2"
  | "shipper1"
  | "shipper2"
  | "auditor"
  | "unused";

/** The gateways that the system test has started. Nothing calls "unused" before its peers stop, and "shipper2" is expelled. */
export const gateways: Record<UserName, { url: string; token: string; governanceToken?: string }> =
  JSON.parse(
    process.env.WUHOLLOW_GATEWAYS ?? assert.fail("run this through WebClientsTest or ConsoleTest"),
  );

export function createGatewayClient(name: UserName) {
  const { url, token } = gateways[name];
  return createClient<paths>({
    baseUrl: url,
    headers: { Authorization: `Bearer ${token}`, "Timeout-Seconds": "240" },
  });
}

export async function expectSuccess<Data>(call: Promise<{ data?: Data; error?: unknown }>) {
  const { data, error } = await call;
  assert.ok(data, JSON.stringify(error));
  return data;
}

/** Returns the results in the order of `items`. */
export async function sendBatch(name: UserName, items: Schemas["BatchItem"][]) {
  const text = await expectSuccess(
    createGatewayClient(name).POST("/v1/batch", { body: items, parseAs: "text" }),
  );
  const results: Schemas["BatchResult"][] = text
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line));
  results.sort((first, second) => first.item - second.item);
  assert.deepEqual(
    results.map(({ item }) => item),
    [...items.keys()],
  );
  return results;
}

export function submitBatch(name: UserName, transaction: string, calls: Record<string, string>[]) {
  return sendBatch(
    name,
    calls.map((call) => ({ contract: "grain", transaction, arguments: call })),
  );
}

/** Returns the height, once every gateway has seen the commits through the others. */
export async function synchronizeGateways() {
  const names = (Object.keys(gateways) as UserName[]).filter(
    (name) => !["unused", "shipper2"].includes(name),
  );
  const heights = await Promise.all(names.map((name) => fetchHeight(name, 0)));
  await Promise.all(names.map((name) => fetchHeight(name, Math.max(...heights))));
  return String(Math.max(...heights));
}

async function fetchHeight(name: UserName, minHeight: number) {
  const params = { header: { "Min-Height": String(minHeight) } };
  const path = "/v1/contracts/identity/queries/list_identities";
  return Number((await expectSuccess(createGatewayClient(name).GET(path, { params }))).height);
}
