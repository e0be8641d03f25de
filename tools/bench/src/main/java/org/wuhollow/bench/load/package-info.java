/** Chooses operations that the ledger's state allows and sends them on schedule. */
package org.wuhollow.bench.load;
