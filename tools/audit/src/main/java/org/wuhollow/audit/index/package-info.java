/** Compares the peers' report indexes with the replay. */
package org.wuhollow.audit.index;
