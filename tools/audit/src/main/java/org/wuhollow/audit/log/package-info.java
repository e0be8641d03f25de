/** Read-only access to peers' directories and block logs, whether the peers run or not. */
package org.wuhollow.audit.log;
