/** The read side of the committed ledger, as endorsement, queries and notifications see it. */
package org.wuhollow.peer.ledger;
