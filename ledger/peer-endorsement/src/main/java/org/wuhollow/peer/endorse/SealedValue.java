package org.wuhollow.peer.endorse;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.SecretValue;

/** An encrypted value of one transaction, which this endorser decrypts at most once. */
final class SealedValue implements SecretCipher.Value {
  private final SecretValue value;
  private final List<Integer> readerIds;
  private final Supplier<OptionalLong> decrypter;
  private OptionalLong units = OptionalLong.empty();

  SealedValue(SecretValue value, Supplier<OptionalLong> decrypter) {
    this.value = value;
    this.decrypter = decrypter;
    readerIds = value.header().listReaderIds();
  }

  static SealedValue ofEncrypted(
      SecretValue value, Keyring keyring, NetworkConfiguration configuration) {
    return new SealedValue(value, () -> keyring.openAmount(configuration, value));
  }

  SecretValue getValue() {
    return value;
  }

  @Override
  public List<Integer> listReaderIds() {
    return readerIds;
  }

  @Override
  public OptionalLong findUnits() {
    if (units.isEmpty() && value.header().isAmount()) {
      units = decrypter.get();
    }
    return units;
  }

  @Override
  public byte[] encode() {
    return value.encode().toByteArray();
  }
}
