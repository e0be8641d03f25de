package org.wuhollow.gateway.api;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.wuhollow.client.reader.RevealedSecrets;
import org.wuhollow.contract.SecretReader;

/**
 * Gives a contract's formatter the secrets that a peer has revealed.
 *
 * @param observer gets each encrypted value that the formatter asks for
 */
record RecordSecretReader(RevealedSecrets secrets, Consumer<ByteString> observer)
    implements SecretReader {
  @Override
  public OptionalLong findUnits(byte[] encrypted) {
    return secrets.findUnits(observeSecret(encrypted));
  }

  @Override
  public Optional<String> findText(byte[] encrypted) {
    return secrets.findText(observeSecret(encrypted));
  }

  private ByteString observeSecret(byte[] encrypted) {
    ByteString secret = ByteString.copyFrom(encrypted);
    observer.accept(secret);
    return secret;
  }
}
