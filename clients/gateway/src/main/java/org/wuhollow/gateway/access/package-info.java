/** Bearer tokens, and the client identities for which they act. */
package org.wuhollow.gateway.access;
