package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An event, with the encoding that its streams share. Thread-safe. */
final class SharedEvent {
  private record Encoding(Function<LedgerEvent, ByteString> encoder, ByteString bytes) {}

  private final LedgerEvent event;
  private final boolean hasUnrevealedSecret;
  private volatile @Nullable Encoding encoding;

  SharedEvent(LedgerEvent event, boolean hasUnrevealedSecret) {
    this.event = event;
    this.hasUnrevealedSecret = hasUnrevealedSecret;
  }

  boolean hasUnrevealedSecret() {
    return hasUnrevealedSecret;
  }

  LedgerEvent getEvent() {
    return event;
  }

  ByteString encodeEvent(Function<LedgerEvent, ByteString> encoder) {
    Encoding known = encoding;
    return known != null && known.encoder().equals(encoder) ? known.bytes() : encodeOnce(encoder);
  }

  private synchronized ByteString encodeOnce(Function<LedgerEvent, ByteString> encoder) {
    Encoding known = encoding;
    if (known == null || !known.encoder().equals(encoder)) {
      known = new Encoding(encoder, encoder.apply(event));
      encoding = known;
    }
    return known.bytes();
  }
}
