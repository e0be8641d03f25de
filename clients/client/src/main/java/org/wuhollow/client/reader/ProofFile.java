package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.protocol.NodeSignature;

/** The content of a proof file. docs/reference/proofs.md gives the format. */
record ProofFile(
    ByteString genesis,
    List<ByteString> configurationUpdates,
    ByteString statement,
    List<NodeSignature> signatures,
    RevealedSecrets disclosedSecrets) {
  private static final ByteString MAGIC = ByteString.copyFromUtf8("WHPF");
  private static final int FORMAT_VERSION = 2;

  /** A proof that discloses nothing keeps this version, which earlier releases can verify. */
  private static final int PUBLIC_FORMAT_VERSION = 1;

  private static final int HEADER_BYTES = 8;

  ProofFile(
      ByteString genesis,
      List<ByteString> configurationUpdates,
      ByteString statement,
      List<NodeSignature> signatures) {
    this(genesis, configurationUpdates, statement, signatures, RevealedSecrets.NONE);
  }

  byte[] encode() {
    List<Map.Entry<ByteString, ByteString>> valueKeys =
        List.copyOf(disclosedSecrets.getValueKeys().entrySet());
    int version = valueKeys.isEmpty() ? PUBLIC_FORMAT_VERSION : FORMAT_VERSION;
    ByteWriter writer =
        new ByteWriter()
            .writeRaw(MAGIC)
            .writeRaw(ByteBuffer.allocate(Integer.BYTES).putInt(version).array())
            .writeBytes(genesis)
            .writeList(configurationUpdates, (update, output) -> output.writeBytes(update))
            .writeBytes(statement)
            .writeList(
                signatures,
                (signature, output) ->
                    output.writeUvarint(signature.getNodeId()).writeRaw(signature.getSignature()));
    if (!valueKeys.isEmpty()) {
      writer.writeList(
          valueKeys,
          (entry, output) -> output.writeBytes(entry.getKey()).writeRaw(entry.getValue()));
    }
    return writer
        .writeRaw(
            ByteBuffer.allocate(Integer.BYTES)
                .putInt(Checksums.computeCrc32c(writer.asByteBuffer()))
                .array())
        .toByteArray();
  }

  /** Throws {@link MalformedDataException}. */
  static ProofFile decode(byte[] bytes) {
    int checksumOffset = bytes.length - Integer.BYTES;
    if (checksumOffset < HEADER_BYTES
        || !ByteString.copyFrom(bytes, 0, MAGIC.size()).equals(MAGIC)) {
      throw new MalformedDataException("the file is not a proof: it does not start with WHPF");
    }
    int version = ByteBuffer.wrap(bytes).getInt(MAGIC.size());
    if (version != FORMAT_VERSION && version != PUBLIC_FORMAT_VERSION) {
      throw new MalformedDataException(
          "the format version is " + version + ", but this release reads 1 to " + FORMAT_VERSION);
    }
    if (ByteBuffer.wrap(bytes).getInt(checksumOffset)
        != Checksums.computeCrc32c(ByteBuffer.wrap(bytes, 0, checksumOffset))) {
      throw new MalformedDataException("the checksum is wrong: the file was changed or truncated");
    }
    ByteReader reader =
        new ByteReader(ByteString.copyFrom(bytes, HEADER_BYTES, checksumOffset - HEADER_BYTES));
    ProofFile file =
        new ProofFile(
            reader.readBytes(),
            reader.readList(ByteReader::readBytes),
            reader.readBytes(),
            reader.readList(
                item ->
                    NodeSignature.newBuilder()
                        .setNodeId(item.readInt())
                        .setSignature(item.readRaw(VerifyingKey.SIGNATURE_BYTES))
                        .build()),
            version == PUBLIC_FORMAT_VERSION ? RevealedSecrets.NONE : readValueKeys(reader));
    reader.requireEnd();
    return file;
  }

  private static RevealedSecrets readValueKeys(ByteReader reader) {
    Map<ByteString, ByteString> valueKeys =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    reader
        .readList(item -> Map.entry(item.readBytes(), item.readRaw(Opening.VALUE_KEY_BYTES)))
        .forEach(entry -> valueKeys.put(entry.getKey(), entry.getValue()));
    return new RevealedSecrets(valueKeys);
  }
}
