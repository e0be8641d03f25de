/** The grain contract's invariants, with decoders written from docs/grain.md. */
package org.wuhollow.audit.grain;
