# The console's filters could not select a former member

**Found by** a tester (a model), by reading. In Chromium on a real cluster, the filter Owner lacked an expelled member, whose account remained.

**Cause.** The options came from `members` of `/v1/session`, which has only the present configuration's.

**Fix.** The session also has `former_members`, as reports name them. Filters offer those under "Others". Forms do not, since transactions refuse them.

**Cost.** After each update, the gateway parses all updates once, and once more for each former member.

**Test.** `console.test.ts`: "a filter selects the expelled member, and a form does not offer it", which failed before.
