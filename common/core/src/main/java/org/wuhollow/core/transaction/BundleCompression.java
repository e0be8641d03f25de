package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * The compressed form of an encoded {@link Bundle}, which is an LZ4 block behind the same
 * transaction count. Orderers therefore need not know it, and it shrinks every later hop.
 */
public final class BundleCompression {
  /** Quotas and queues count compressed bytes, so this bounds the work that a byte can cause. */
  private static final int MAX_EXPANSION = 2;

  /** Stands where a plain bundle has its number of entries, which is never 0. */
  private static final int MARKER = 0;

  /** The transaction count, the marker and {@code plain_length}. */
  private static final int MAX_PREFIX_BYTES = 11;

  private static final class CompressorHolder {
    static final LZ4Compressor COMPRESSOR = LZ4Factory.safeInstance().fastCompressor();
  }

  private BundleCompression() {}

  /** Returns the shorter of the plain bundle and its compressed form. */
  public static ByteString compressBundle(ByteString plain) {
    byte[] block = CompressorHolder.COMPRESSOR.compress(plain.toByteArray());
    int paddingLength = Math.max(0, Math.ceilDiv(plain.size(), MAX_EXPANSION) - block.length);
    ByteString compressed =
        new ByteWriter(block.length + paddingLength + 16)
            .writeUvarint(Bundle.readTransactionCount(plain))
            .writeByte(MARKER)
            .writeUvarint(plain.size())
            .writeRaw(block)
            .writeRaw(new byte[paddingLength])
            .toByteString();
    return compressed.size() < plain.size() ? compressed : plain;
  }

  /**
   * Returns the number of bytes that a consumer decodes: the larger of the bundle's two forms.
   * Expands nothing. A malformed prefix, which validators refuse at once, counts as plain.
   */
  public static int readExpandedSize(ByteString bundle) {
    var reader = new ByteReader(bundle.substring(0, Math.min(bundle.size(), MAX_PREFIX_BYTES)));
    try {
      Bundle.readTransactionCount(reader);
      return reader.readByte() != MARKER
          ? bundle.size()
          : Math.clamp(reader.readInt(), bundle.size(), MAX_EXPANSION * bundle.size());
    } catch (MalformedDataException e) {
      return bundle.size();
    }
  }

  /** Returns a plain bundle as it is. Throws {@link MalformedDataException}. */
  public static ByteString expandBundle(ByteString bundle) {
    var reader = new ByteReader(bundle);
    int transactionCount = Bundle.readTransactionCount(reader);
    if (reader.readByte() != MARKER) {
      return bundle;
    }
    int plainLength = reader.readInt();
    if (plainLength > (long) MAX_EXPANSION * reader.getRemaining()) {
      throw new MalformedDataException(
          "plain_length is " + plainLength + " for " + reader.getRemaining() + " compressed bytes");
    }
    int start = reader.getArrayOffset();
    ByteString plain =
        UnsafeByteOperations.unsafeWrap(
            new Lz4Decoder(reader.getArray(), start, start + reader.getRemaining())
                .decodeBlock(plainLength));
    if (Bundle.readTransactionCount(plain) != transactionCount) {
      throw new MalformedDataException(
          "the plain bundle has another transaction_count than " + transactionCount);
    }
    return plain;
  }
}
