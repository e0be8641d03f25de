# The console's member fields hid the value that applied

**Found by** a tester (a model), in a browser on a real cluster.

| Symptom | Cause | Fix |
|---|---|---|
| After a warehouse gave up its role, "Load out" had an empty, required Warehouse that did not offer it, although the contract accepts the call. | A selection listed only the members with the role, and dropped any other prefilled value. Filters and former members had the same fault. | It also lists the other members and the prefilled value, under "Others". |
| With Bank cleared, Collateral said "No titles match" for a receipt pledged to another bank. | The report defaults to the caller, but the empty filter read as "any". So did Buyer in Offers, and Warehouse and the time zone in Stock. | The filter shows the default that the report applied. |

**Tests.** In `console-answers.test.ts`: "a form keeps and offers a member that has lost its role", and the three cases of
"the cleared filter ... shows the member that the report applies".
