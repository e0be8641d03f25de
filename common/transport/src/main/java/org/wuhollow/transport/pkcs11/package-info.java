/** Generates and uses signing keys that stay in a PKCS #11 device. */
package org.wuhollow.transport.pkcs11;
