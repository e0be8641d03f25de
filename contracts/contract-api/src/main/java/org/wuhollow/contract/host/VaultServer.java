package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.math.BigInteger;
import java.util.Optional;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.SecretVault;

/** The peer's end of a child's {@link VaultProxy}. */
public final class VaultServer {
  private VaultServer() {}

  /** Reads the rest of a request whose {@code kind} has been read, and sends the response. */
  public static void serveRequest(
      MessageKind kind, SecretVault vault, MessageReader reader, MessageWriter writer)
      throws IOException {
    SecretReader secrets = vault.getReader();
    switch (kind) {
      case ENCODE_AMOUNT -> writer.writeBytes(vault.encodeAmount(VaultCodec.readAmount(reader)));
      case ENCRYPT_ARGUMENT ->
          writer.writeBytes(
              vault.encryptArgument(reader.readInt(), reader.readList(reader::readInt)));
      case VERIFY_STEPS ->
          writer.writeInt(vault.verifySteps(reader.readList(() -> VaultCodec.readStep(reader))));
      case FIND_AMOUNT -> writeNumber(secrets.findAmount(VaultCodec.readAmount(reader)), writer);
      case FIND_TEXT -> writer.writeOptionalText(secrets.findText(reader.readBytes()).orElse(null));
      case FIND_BALANCE -> writeNumber(secrets.findBalance(reader.readText()), writer);
      default -> throw new StreamCorruptedException("message kind " + kind + " is unexpected");
    }
    writer.finishMessage();
  }

  private static void writeNumber(Optional<BigInteger> number, MessageWriter writer)
      throws IOException {
    writer.writeOptionalText(number.map(BigInteger::toString).orElse(null));
  }
}
