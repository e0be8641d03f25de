# The console's search and decoded records mistook former members

**Found by** a tester (a model). The search said that `shipper1/7001` does not exist once its warehouse had left. By reading, events
and blocks gave a former member's records the name that another member had since taken.

**Cause.** The search accepted only current members' names. The decoder used a member's last name without a check.

**Fix.** The search asks the contract about any other warehouse. Like a query, a record has the ID if a later member has the name.

**Cost.** One more query for such a search.

**Tests.** `console-answers.test.ts`: "a search finds a receipt whose warehouse is given by no member's name";
`ScriptedNodeReaderTest.filterMatchesAMemberThatWasRemovedLater`.
