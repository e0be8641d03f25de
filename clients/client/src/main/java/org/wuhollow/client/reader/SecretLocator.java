package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.List;

/** Finds the encrypted values in a record, whose format only its contract knows. */
@FunctionalInterface
public interface SecretLocator {
  SecretLocator NONE = (contract, key, value) -> List.of();

  /** Must not throw, whatever {@code value} holds. */
  List<ByteString> listSecrets(String contract, String key, ByteString value);
}
