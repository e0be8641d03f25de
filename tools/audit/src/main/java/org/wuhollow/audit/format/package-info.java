/** Decoders, hashes and signatures, as docs/wire-formats.md specifies them. */
package org.wuhollow.audit.format;
