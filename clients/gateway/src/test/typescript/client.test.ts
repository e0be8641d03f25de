import assert from "node:assert/strict";
import { test } from "node:test";
import { createGatewayClient, expectSuccess, gateways, sendBatch } from "./gateways.js";

const client = createGatewayClient("shipper1");

test("a repeated request is applied once, and its key fits no other request", async () => {
  const account = { owner: "shipper1", account: "large" };
  await expectSuccess(
    client.POST("/v1/contracts/grain/transactions/open_account", { body: account }),
  );
  // 2^53 + 1 cents, which a JSON number cannot hold.
  const amount = "90071992547409.93";
  const key = "deposit/2030 #1";
  const depositCash = (body: { amount: string }) =>
    client.POST("/v1/contracts/grain/transactions/deposit_cash", {
      params: { header: { "Idempotency-Key": key } },
      body: { ...account, ...body },
    });

  const commits = await Promise.all(
    Array.from({ length: 8 }, () => expectSuccess(depositCash({ amount }))),
  );
  const [first, ...others] = commits.filter((commit) => !commit.replayed);
  assert.ok(first);
  assert.deepEqual(others, []);
  assert.ok(commits.every((commit) => commit.transaction_id === first.transaction_id));
  assert.equal((await depositCash({ amount: "1" })).error?.code, "idempotency_key_reused");

  const answer = await expectSuccess(
    client.GET("/v1/contracts/grain/queries/get_account", {
      params: { query: { bank: "shipper1", ...account } },
    }),
  );
  assert.equal(answer.result.balance, amount);
  const position = await expectSuccess(
    client.GET("/v1/references", { params: { query: { key } } }),
  );
  assert.equal(position.transaction_id, first.transaction_id);
  const params = { path: { id: first.transaction_id } };
  const transaction = await expectSuccess(client.GET("/v1/transactions/{id}", { params }));
  assert.equal(transaction.content?.changes[0]?.amount, "9007199254740993");
  assert.equal(transaction.content?.changes[0]?.value?.delta, amount);
  const status = await expectSuccess(client.GET("/v1/transactions/{id}/status", { params }));
  assert.deepEqual(status, {
    state: "decided",
    flag: "VALID",
    height: first.height,
    index: first.index,
  });
});

test("a replay returns the first result, and a report is paged at one height", async () => {
  await expectSuccess(
    client.POST("/v1/contracts/grain/transactions/register_site", {
      body: { site: "quay", location: "Québec 🌾", license: "Q-1" },
    }),
  );
  const site = await expectSuccess(
    client.GET("/v1/contracts/grain/queries/get_site", {
      params: { query: { warehouse: "shipper1", site: "quay" } },
    }),
  );
  assert.equal(site.result.location, "Québec 🌾");
  const issueReceipt = (serial: string) =>
    expectSuccess(
      client.POST("/v1/contracts/grain/transactions/issue_receipt", {
        body: {
          site: "quay",
          ticket: `Q${serial}`,
          serial,
          owner: "shipper1",
          commodity: "oats",
          grade: "1",
          gross: "100",
        },
      }),
    );
  await issueReceipt("900");
  const splitReceipt = () =>
    expectSuccess(
      client.POST("/v1/contracts/grain/transactions/split_receipt", {
        params: { header: { "Idempotency-Key": "split-900" } },
        body: { warehouse: "shipper1", serial: "900", quantities: "10,20,30" },
      }),
    );
  const split = await splitReceipt();
  assert.equal(split.result?.serials.length, 4);
  assert.deepEqual(await splitReceipt(), { ...split, replayed: true, attempts: 0 });

  const fetchPage = (cursor?: string) =>
    expectSuccess(
      client.GET("/v1/contracts/grain/reports/holdings", {
        params: { query: { commodity: "oats", limit: 3, cursor } },
      }),
    );
  const firstPage = await fetchPage();
  await issueReceipt("901");
  const secondPage = await fetchPage(firstPage.next_cursor);
  assert.equal(secondPage.height, firstPage.height);
  assert.deepEqual(
    [...firstPage.rows, ...secondPage.rows].map((row) => row.serial).sort(),
    split.result?.serials.toSorted(),
  );
});

test("the gateway refuses what the types refuse", async () => {
  const path = "/v1/contracts/grain/transactions/withdraw_cash";
  // @ts-expect-error: amount is required.
  const missing = await client.POST(path, { body: { bank: "bank1", account: "main" } });
  assert.match(missing.error?.detail ?? "", /amount/);
  // @ts-expect-error: amount is a string.
  const numeric = await client.POST(path, { body: { bank: "bank1", account: "main", amount: 1 } });
  assert.equal(numeric.error?.code, "invalid_request");
});

test("a rejection and a cancellation are final, and a cancellation yields to a commit", async () => {
  const body = { owner: "shipper1", account: "final" };
  const depositCash = (key?: string) =>
    client.POST("/v1/contracts/grain/transactions/deposit_cash", {
      params: { header: { "Idempotency-Key": key } },
      body: { ...body, amount: "1" },
    });
  const cancelKey = async (key: string) =>
    (await expectSuccess(client.POST("/v1/references/cancel", { params: { query: { key } } })))
      .outcome;
  const findKey = (key: string) => client.GET("/v1/references", { params: { query: { key } } });

  assert.equal((await depositCash("rejected")).error?.code, "rejected");
  assert.equal((await findKey("cancelled")).error?.code, "not_found");
  assert.equal(await cancelKey("cancelled"), "cancelled");
  await expectSuccess(client.POST("/v1/contracts/grain/transactions/open_account", { body }));
  for (const key of ["rejected", "cancelled"]) {
    for (const { error } of [await depositCash(key), await findKey(key)]) {
      assert.deepEqual([error?.status, error?.code, error?.settled], [422, key, true]);
    }
    assert.equal(await cancelKey(key), key);
  }
  const { idempotency_key, transaction_id } = await expectSuccess(depositCash());
  assert.equal(await cancelKey(idempotency_key), "committed");
  assert.equal((await expectSuccess(depositCash(idempotency_key))).transaction_id, transaction_id);
});

test("the items of a batch have their own tokens and outcomes", async () => {
  const opening = {
    contract: "grain",
    transaction: "open_account",
    arguments: { owner: "trader1", account: "batch" },
    idempotency_key: "batch-1",
  };
  const query = { contract: "identity", query: "list_identities" };
  const results = await sendBatch("bank1", [
    opening,
    opening,
    { ...opening, token: gateways.auditor.token },
    { ...query, token: gateways.auditor.token },
    { ...query, token: gateways.trader1.token },
    { contract: "grain", transaction: "unknown" },
  ]);
  assert.deepEqual(
    results.map(({ status }) => status),
    [200, 200, 403, 200, 401, 400],
  );
  const { error } = await createGatewayClient("bank1").POST("/v1/batch", {
    body: [opening, { ...opening, idempotency_key: "" }],
    parseAs: "text",
  });
  assert.equal(error?.status, 400);
  assert.match(error.detail, /item 1: Idempotency-Key/);
});

test("a member pays its customer, whose bank freezes the account and confirms a withdrawal", async () => {
  const grain = "/v1/contracts/grain/transactions";
  const own = { owner: "shipper1", account: "payer" };
  const held = { owner: "shipper1", customer: "F1", account: "main" };
  await expectSuccess(client.POST(`${grain}/open_account`, { body: own }));
  await expectSuccess(client.POST(`${grain}/open_account`, { body: held }));
  await expectSuccess(client.POST(`${grain}/deposit_cash`, { body: { ...own, amount: "100" } }));
  const payee = { to: "shipper1", to_customer: "F1", to_account: "main" };
  await expectSuccess(
    client.POST(`${grain}/transfer_cash`, {
      body: { bank: "shipper1", account: "payer", amount: "40.25", ...payee },
    }),
  );
  const request = { bank: "shipper1", customer: "F1", account: "main", withdrawal: "W1" };
  await expectSuccess(
    client.POST(`${grain}/request_withdrawal`, { body: { ...request, amount: "0.25" } }),
  );
  const confirmWithdrawal = () =>
    client.POST(`${grain}/confirm_withdrawal`, { body: { owner: "shipper1", withdrawal: "W1" } });
  const fetchAccount = async () => {
    const params = { query: { bank: "shipper1", ...held } };
    const path = "/v1/contracts/grain/queries/get_account";
    return (await expectSuccess(client.GET(path, { params }))).result;
  };

  await expectSuccess(client.POST(`${grain}/freeze_account`, { body: held }));
  assert.equal((await fetchAccount()).frozen, true);
  assert.equal((await confirmWithdrawal()).error?.code, "rejected");
  await expectSuccess(client.POST(`${grain}/unfreeze_account`, { body: held }));
  await expectSuccess(confirmWithdrawal());

  const account = await fetchAccount();
  assert.deepEqual([account.customer, account.balance], ["F1", "40.00"]);
});

test("an atomic transaction applies nothing if an operation is rejected, and otherwise all", async () => {
  const account = { bank: "shipper1", owner: "shipper1", account: "atomic" };
  const createCall = (name: string, values: Record<string, string>) => ({
    contract: "grain",
    function: name,
    arguments: { account: "atomic", ...values },
  });
  const createBody = (amount: string) => ({
    operations: [
      createCall("open_account", { owner: "shipper1" }),
      createCall("deposit_cash", { owner: "shipper1", amount: "10" }),
      createCall("withdraw_cash", { bank: "shipper1", amount }),
    ],
  });

  const { error } = await client.POST("/v1/transactions", { body: createBody("10.01") });
  assert.equal(error?.operation_index, 2);
  const commit = await expectSuccess(client.POST("/v1/transactions", { body: createBody("4") }));
  assert.equal(commit.results.length, 3);

  const statement = await expectSuccess(
    client.GET("/v1/contracts/grain/reports/account_statement", { params: { query: account } }),
  );
  assert.deepEqual(
    statement.rows.map(({ balance }) => balance),
    ["10.00", "6.00"],
  );
});
