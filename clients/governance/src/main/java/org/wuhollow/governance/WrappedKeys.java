package org.wuhollow.governance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.transport.PublicFiles;

/**
 * The file that holds a member's private encryption keys, encrypted for one recipient.
 *
 * @param recipientKey a hexadecimal X25519 public key
 * @param ciphertext in Base64
 */
record WrappedKeys(
    int formatVersion, String member, String recipient, String recipientKey, String ciphertext) {
  private static final int FORMAT_VERSION = 1;

  static WrappedKeys wrapKeys(
      String member, List<EncryptionKey> keys, String recipient, ByteString recipientKey) {
    return new WrappedKeys(
        FORMAT_VERSION,
        member,
        recipient,
        formatKey(recipientKey),
        Base64.getEncoder()
            .encodeToString(EncryptionKey.wrapKeys(keys, recipientKey, buildInfo(member))));
  }

  static List<EncryptionKey> unwrapFile(Path file, List<EncryptionKey> ownKeys) throws IOException {
    try {
      WrappedKeys wrapped = MemberBundle.JSON.readValue(file.toFile(), WrappedKeys.class);
      if (wrapped.formatVersion != FORMAT_VERSION) {
        throw new IOException(
            file + " has format_version " + wrapped.formatVersion + ", not " + FORMAT_VERSION);
      }
      for (EncryptionKey key : ownKeys) {
        if (formatKey(key.getPublicKey()).equals(wrapped.recipientKey)) {
          return key.unwrapKeys(
              Base64.getDecoder().decode(wrapped.ciphertext), buildInfo(wrapped.member));
        }
      }
      throw new IOException(
          "%s is wrapped for the encryption key %s of %s, which --dir lacks"
              .formatted(file, wrapped.recipientKey, wrapped.recipient));
    } catch (JsonProcessingException | IllegalArgumentException | MalformedDataException e) {
      throw new IOException(file + " is not a valid file of wrapped keys: " + e.getMessage(), e);
    }
  }

  void writeFile(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new IOException(file + " already exists; choose a new file");
    }
    String json = MemberBundle.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this);
    PublicFiles.writeFile(file, (json + "\n").getBytes(UTF_8));
  }

  private static byte[] buildInfo(String member) {
    return ("wuhollow encryption keys of " + member).getBytes(UTF_8);
  }

  private static String formatKey(ByteString key) {
    return HexFormat.of().formatHex(key.toByteArray());
  }
}
