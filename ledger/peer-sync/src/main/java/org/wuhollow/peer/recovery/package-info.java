/** Catch-up by snapshot, backfill, repair, archiving and backup. No single source is trusted. */
package org.wuhollow.peer.recovery;
