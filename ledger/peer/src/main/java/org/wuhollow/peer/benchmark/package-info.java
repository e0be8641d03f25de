/** Times one ledger on the stored blocks of a peer, without a network. */
package org.wuhollow.peer.benchmark;
