/** Decoders, hashes and signatures, as docs/reference/wire-formats.md specifies them. */
package org.wuhollow.audit.format;
