package org.wuhollow.core.secret;

import org.wuhollow.core.codec.ByteWriter;

/**
 * One encryption key of a member.
 *
 * @param keyNumber an index of the member's {@code encryption_keys}
 */
public record ReaderKey(int organizationId, int keyNumber) {
  void encode(ByteWriter writer) {
    writer.writeUvarint(organizationId).writeUvarint(keyNumber);
  }
}
