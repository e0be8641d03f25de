/**
 * The sums of the payments of the accounts that this peer's organization guards. They are
 * plaintext, so only its own peers and backups get them. No validity flag depends on them.
 */
package org.wuhollow.peer.balance;
