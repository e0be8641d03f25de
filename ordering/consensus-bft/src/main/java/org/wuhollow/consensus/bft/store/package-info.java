/** A replica's state on disk: the write-ahead log of its promises, and the log of decisions. */
package org.wuhollow.consensus.bft.store;
