/** Authenticates and executes proposals and queries against a snapshot, and signs the results. */
package org.wuhollow.peer.endorse;
