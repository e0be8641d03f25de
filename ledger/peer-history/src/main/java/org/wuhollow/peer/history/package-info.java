/**
 * Each contract's rows, terms, sums and postings at every height, built forward from the block log.
 * All of it is derived data: no commit waits for it, and a damaged store is built again.
 */
package org.wuhollow.peer.history;
