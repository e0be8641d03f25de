/**
 * Stores and recovers the indexes that only one organization's peers hold, as sorted runs that each
 * cover a span of heights. No validity flag depends on them, and no snapshot contains them.
 */
package org.wuhollow.peer.run;
