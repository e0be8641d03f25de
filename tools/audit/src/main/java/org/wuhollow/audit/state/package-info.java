/** The world state during a replay: the memory-mapped initial state file plus the changes since. */
package org.wuhollow.audit.state;
