/**
 * Receives final blocks through the delivery tree, relays them, and decides when the peer is
 * current.
 */
package org.wuhollow.peer.sync;
