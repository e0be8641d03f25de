/** Reports and attestations, from the peer's history. */
package org.wuhollow.peer.report;
