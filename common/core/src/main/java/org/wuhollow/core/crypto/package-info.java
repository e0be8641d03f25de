/** Domain-separated hashes, Ed25519 signatures and Merkle trees. */
package org.wuhollow.core.crypto;
