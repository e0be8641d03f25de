package org.wuhollow.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.BundleCompression;

/**
 * Finds amounts of money in bytes, as text or as integers, also within Base64, hexadecimal and
 * compressed bundles.
 */
final class AmountScanner {
  private static final int PREFIX_BYTES = 3;
  private static final int MAX_BUNDLE_BYTES = 1 << 16;
  private static final int PREFIX_MASK = (1 << (Byte.SIZE * PREFIX_BYTES)) - 1;

  private record Encoding(String amount, ByteBuffer bytes) {}

  private final BitSet prefixes = new BitSet();
  private final Map<Integer, List<Encoding>> encodingsByPrefix = new HashMap<>();

  /** Each amount needs about 17 digits, so that none of its encodings occurs by chance. */
  AmountScanner(List<String> amounts) {
    for (String amount : amounts) {
      for (byte[] bytes : encodeAmount(amount)) {
        addEncoding(amount, bytes);
        addEncoding(amount, HexFormat.of().formatHex(bytes).getBytes(UTF_8));
        for (int offset = 0; offset < 3; offset++) {
          byte[] shifted = ByteBuffer.allocate(offset + bytes.length).put(offset, bytes).array();
          byte[] base64 = Base64.getEncoder().withoutPadding().encode(shifted);
          // The outer characters also depend on the neighbouring bytes.
          addEncoding(
              amount,
              Arrays.copyOfRange(base64, Math.ceilDiv(8 * offset, 6), 8 * shifted.length / 6));
        }
      }
    }
  }

  Set<String> scanText(String text) {
    return scanBytes(ByteBuffer.wrap(text.getBytes(UTF_8)));
  }

  Set<String> scanFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return scanBytes(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
    }
  }

  private Set<String> scanBytes(ByteBuffer bytes) {
    Set<String> amounts = new TreeSet<>();
    int prefix = 0;
    for (int index = 0; index < bytes.limit(); index++) {
      prefix = appendByte(prefix, bytes.get(index));
      expandBundle(bytes, index).ifPresent(plain -> amounts.addAll(scanBytes(plain)));
      int start = index + 1 - PREFIX_BYTES;
      if (start >= 0 && prefixes.get(prefix)) {
        for (Encoding encoding : encodingsByPrefix.get(prefix)) {
          int length = encoding.bytes().limit();
          if (length <= bytes.limit() - start
              && bytes.slice(start, length).equals(encoding.bytes())) {
            amounts.add(encoding.amount());
          }
        }
      }
    }
    return amounts;
  }

  /** Returns the plain form of a compressed bundle at {@code start}. */
  private static Optional<ByteBuffer> expandBundle(ByteBuffer bytes, int start) {
    int length = Math.min(MAX_BUNDLE_BYTES, bytes.limit() - start);
    byte count = bytes.get(start);
    // A plain_length has several bytes. The first literal repeats the count. It follows that, the
    // token and its continuation.
    if (count <= 0
        || length < 64
        || bytes.get(start + 1) != 0
        || bytes.get(start + 2) >= 0
        || IntStream.range(5, 12).noneMatch(offset -> bytes.get(start + offset) == count)) {
      return Optional.empty();
    }

    try {
      return Optional.of(
          BundleCompression.expandBundle(ByteString.copyFrom(bytes.slice(start, length)))
              .asReadOnlyByteBuffer());
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private static List<byte[]> encodeAmount(String amount) {
    long units = new BigDecimal(amount).unscaledValue().longValueExact();
    return List.of(
        amount.getBytes(UTF_8),
        amount.getBytes(StandardCharsets.UTF_16LE),
        String.format(Locale.ROOT, "%,d", new BigDecimal(amount).longValue()).getBytes(UTF_8),
        Long.toString(units).getBytes(UTF_8),
        new ByteWriter().writeUvarint(units).toByteArray(),
        // Zigzag, of a credit and of a debit.
        new ByteWriter().writeUvarint(2 * units).toByteArray(),
        new ByteWriter().writeUvarint(2 * units - 1).toByteArray(),
        Longs.toByteArray(units),
        Longs.toByteArray(-units),
        Longs.toByteArray(Long.reverseBytes(units)),
        Longs.toByteArray(Long.reverseBytes(-units)));
  }

  private void addEncoding(String amount, byte[] bytes) {
    int prefix = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      prefix = appendByte(prefix, bytes[index]);
    }
    prefixes.set(prefix);
    encodingsByPrefix
        .computeIfAbsent(prefix, _ -> new ArrayList<>())
        .add(new Encoding(amount, ByteBuffer.wrap(bytes)));
  }

  private static int appendByte(int prefix, byte value) {
    return ((prefix << Byte.SIZE) | Byte.toUnsignedInt(value)) & PREFIX_MASK;
  }
}
