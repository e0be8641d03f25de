package org.wuhollow.contract.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.SecretStep;
import org.wuhollow.contract.spi.SecretVault;

/** The child's end of the peer's vault. {@link RequestServer} answers each request. */
final class VaultProxy implements SecretVault, SecretReader {
  private final CallChannel channel;

  VaultProxy(CallChannel channel) {
    this.channel = channel;
  }

  @Override
  public SecretReader getReader() {
    return this;
  }

  @Override
  public byte[] encodeAmount(SecretAmount amount) {
    return channel.exchangeMessages(
        MessageKind.ENCODE_AMOUNT,
        writer -> VaultCodec.writeAmount(amount, writer),
        MessageReader::readBytes);
  }

  @Override
  public byte[] encryptArgument(int index, List<Integer> readerIds) {
    return channel.exchangeMessages(
        MessageKind.ENCRYPT_ARGUMENT,
        writer -> {
          writer.writeInt(index);
          writer.writeList(readerIds, writer::writeInt);
        },
        MessageReader::readBytes);
  }

  @Override
  public int verifySteps(List<SecretStep> steps) {
    return channel.exchangeMessages(
        MessageKind.VERIFY_STEPS,
        writer -> writer.writeList(steps, step -> VaultCodec.writeStep(step, writer)),
        MessageReader::readInt);
  }

  @Override
  public Optional<BigInteger> findAmount(SecretAmount amount) {
    return channel
        .exchangeMessages(
            MessageKind.FIND_AMOUNT,
            writer -> VaultCodec.writeAmount(amount, writer),
            MessageReader::readOptionalText)
        .map(BigInteger::new);
  }

  @Override
  public OptionalLong findUnits(byte[] encrypted) {
    return findAmount(new SecretAmount.Stored(encrypted)).stream()
        .mapToLong(BigInteger::longValueExact)
        .findFirst();
  }

  @Override
  public Optional<String> findText(byte[] encrypted) {
    return requestText(MessageKind.FIND_TEXT, encrypted);
  }

  @Override
  public Optional<BigInteger> findBalance(String accountKey) {
    return requestText(MessageKind.FIND_BALANCE, accountKey.getBytes(UTF_8)).map(BigInteger::new);
  }

  private Optional<String> requestText(MessageKind kind, byte[] subject) {
    return channel.exchangeMessages(
        kind, writer -> writer.writeBytes(subject), MessageReader::readOptionalText);
  }
}
