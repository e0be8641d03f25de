/**
 * The indexes of reports: local, derived from the state and the block log, and built on first use.
 */
package org.wuhollow.peer.index;
