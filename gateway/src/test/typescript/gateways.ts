import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { paths } from "../../../target/api.js";

export type UserName = "warehouse1" | "trader1" | "bank1" | "shipper1" | "auditor";

/** The gateways that WebClientsTest has started. */
export const gateways: Record<UserName, { url: string; token: string }> = JSON.parse(
  process.env.WUHOLLOW_GATEWAYS ?? assert.fail("run this through WebClientsTest"),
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
