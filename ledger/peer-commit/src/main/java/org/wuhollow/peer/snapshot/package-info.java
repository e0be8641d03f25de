/** Serves snapshots, the initial state and stored blocks to peers that recover. */
package org.wuhollow.peer.snapshot;
