package org.wuhollow.audit.history;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.HistoryEvent.Result;

/**
 * A 64-bit hash of a JSON answer that ignores spacing, the order of fields and one display field.
 * It detects faults, and is not collision-resistant against a forger.
 */
final class AnswerDigest {
  static final long REJECTION = 0;
  static final long NOT_JSON = 1;

  private static final JsonFactory JSON = new JsonFactory();

  private final String displayField;

  AnswerDigest(String displayField) {
    this.displayField = displayField;
  }

  long digestResult(Result result) {
    if (result.getKind() != Result.Kind.ANSWERED) {
      return REJECTION;
    }
    try (JsonParser parser =
        result.getIsCompressed()
            ? JSON.createParser(new InflaterInputStream(result.getValue().newInput()))
            : JSON.createParser(result.getValue().toByteArray())) {
      return digestDocument(parser);
    } catch (IOException _) {
      return NOT_JSON;
    }
  }

  /** A null answer stands for a rejection. */
  long digestAnswer(@Nullable JsonNode answer) {
    try {
      return answer == null ? REJECTION : digestDocument(answer.traverse());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long digestDocument(JsonParser parser) throws IOException {
    long digest = parser.nextToken() == null ? NOT_JSON : digestValue(parser);
    return parser.nextToken() == null ? digest : NOT_JSON;
  }

  /** Consumes the value that starts at the current token. */
  private long digestValue(JsonParser parser) throws IOException {
    long digest = mixBits(parser.currentTokenId());
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        for (String name; (name = parser.nextFieldName()) != null; ) {
          parser.nextToken();
          long fieldDigest = digestText(digestValue(parser), name);
          digest += name.equals(displayField) ? 0 : fieldDigest;
        }
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          digest = mixBits(digest) + digestValue(parser);
        }
      }
      default -> digest = digestText(digest, parser.getText());
    }
    return mixBits(digest);
  }

  private static long digestText(long seed, String text) {
    long digest = seed;
    for (int i = 0; i < text.length(); i++) {
      digest = Long.rotateLeft((digest + text.charAt(i)) * 0x9e3779b97f4a7c15L, 29);
    }
    return mixBits(digest);
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
