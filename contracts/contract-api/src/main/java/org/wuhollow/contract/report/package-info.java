/** Reports: paged reads that can use a peer's local indexes and the history of keys. */
package org.wuhollow.contract.report;
