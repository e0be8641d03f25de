/** The grain contract's invariants, with decoders written from docs/reference/grain.md. */
package org.wuhollow.audit.grain;
