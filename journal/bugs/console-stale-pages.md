# Open pages kept old facts

Found by a tester (a model). Holdings exported an old holder, "Approve change" kept an old amendment number,
Governance showed a suspended member as active, and nodes stayed `ready` without a gateway.

**Cause.** A refresh was discarded if its DOM was equal, although listeners hold rows and form values too.
Governance never refreshed. A failed poll cleared only the tiles, and a read had no timeout in the browser.

**Fix.** A refresh always replaces the page, and restores scroll positions and focus. A page says so while its
refresh is delayed. Governance polls the members and rereads an open proposal. A failed poll removes the
nodes, and reads time out.

**Cost.** An open Governance page sends a request every 3 s.

**Test.** `console-answers.test.ts`, which `ConsoleTest` runs in Chromium: "holdings follow a change beyond
the visible rows"; "an action follows a change that its row does not show"; "governance follows a suspension
that another member submits"; "the nodes are not shown as ready without a gateway".
