/**
 * Sign-in through a company's OpenID provider: its settings, its keys, and the mapping of claims.
 */
package org.wuhollow.gateway.oidc;
