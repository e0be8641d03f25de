/** Records what clients sent and received, for the auditor. */
package org.wuhollow.bench.history;
