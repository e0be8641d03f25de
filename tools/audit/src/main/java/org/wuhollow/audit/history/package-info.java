/** Checks what clients sent and received, as the benchmark recorded it, against the ledger. */
package org.wuhollow.audit.history;
