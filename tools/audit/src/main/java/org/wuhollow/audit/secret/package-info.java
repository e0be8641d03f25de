/** Decrypts secrets with the keys in the audited directory, and checks payments and balances. */
package org.wuhollow.audit.secret;
