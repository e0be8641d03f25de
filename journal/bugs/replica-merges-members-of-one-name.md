# A replica gave a former member's rows to a newcomer of its name

**Found by** a tester, which is a model.

**Symptom.** `WHERE holder = 'shipper1'` had the former member's receipt, while `state` showed its ID.

**Cause.** Rows hold names, and only a contract's change made the replica read them again.

**Fix.** The replica stores each member's name. When one changes, it updates the member columns of records, postings and transactions, and loads the types without a sum again, for names in text and JSON.
Events show the former member's ID as the caller too.

**Cost.** A load of most tables at each reuse of a name. A replica that release 0.4.0 wrote is loaded again, and its postings and transactions are separated at the height of the later member's admission,
at its first start with an upgraded peer. The first version of the fix left those merged, as a tester showed.

**Tests.** `ReplicatorTest.rowsOfTwoMembersWithOneNameStayApart`, `ScriptedNodeReaderTest.filterMatchesAMemberThatWasRemovedLater`.
