package org.wuhollow.audit.history;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.model.ContractModel;
import org.wuhollow.protocol.HistoryEvent.Result;

/**
 * Two 64-bit hashes of a JSON answer that ignore spacing, the order of fields and the model's
 * display field. They detect faults, and are not collision-resistant against a forger.
 *
 * @param publicHash covers, of the model's secret fields, only whether each is null
 * @param secretHash covers the texts of those fields; {@link #UNKNOWN} if one of them is unknown
 */
record AnswerDigest(long publicHash, long secretHash) {
  private static final long UNKNOWN = -1;
  static final AnswerDigest REJECTION = new AnswerDigest(0, 0);
  static final AnswerDigest NOT_JSON = new AnswerDigest(1, 0);

  private static final JsonFactory JSON = new JsonFactory();

  static AnswerDigest digestResult(Result result, ContractModel model) {
    if (result.getKind() != Result.Kind.ANSWERED) {
      return REJECTION;
    }
    try (JsonParser parser =
        result.getIsCompressed()
            ? JSON.createParser(new InflaterInputStream(result.getValue().newInput()))
            : JSON.createParser(result.getValue().toByteArray())) {
      return new Hasher(parser, model).digestDocument();
    } catch (IOException _) {
      return NOT_JSON;
    }
  }

  /** A null answer stands for a rejection. */
  static AnswerDigest digestAnswer(@Nullable JsonNode answer, ContractModel model) {
    try {
      return answer == null ? REJECTION : new Hasher(answer.traverse(), model).digestDocument();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** This digest must be that of the expected answer. */
  boolean matchesDigest(AnswerDigest recorded) {
    return publicHash == recorded.publicHash
        && (secretHash == UNKNOWN || secretHash == recorded.secretHash);
  }

  private static final class Hasher {
    private final JsonParser parser;
    private final ContractModel model;
    private long secretHash;

    Hasher(JsonParser parser, ContractModel model) {
      this.parser = parser;
      this.model = model;
    }

    AnswerDigest digestDocument() throws IOException {
      if (parser.nextToken() == null) {
        return NOT_JSON;
      }
      long publicHash = digestValue();
      return parser.nextToken() == null ? new AnswerDigest(publicHash, secretHash) : NOT_JSON;
    }

    /** Consumes the value that starts at the current token. */
    private long digestValue() throws IOException {
      long digest = mixBits(parser.currentTokenId());
      switch (parser.currentToken()) {
        case START_OBJECT -> {
          for (String name; (name = parser.nextFieldName()) != null; ) {
            digest += digestField(name);
          }
        }
        case START_ARRAY -> {
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            digest = mixBits(digest) + digestValue();
          }
        }
        default -> digest = digestText(digest, parser.getText());
      }
      return mixBits(digest);
    }

    private long digestField(String name) throws IOException {
      if (parser.nextToken() == JsonToken.VALUE_STRING && model.listSecretFields().contains(name)) {
        boolean isUnknown =
            secretHash == UNKNOWN || parser.getText().equals(CallModel.UNKNOWN_AMOUNT);
        secretHash = isUnknown ? UNKNOWN : digestText(secretHash, parser.getText());
        return digestText(0, name);
      }
      long digest = digestText(digestValue(), name);
      return name.equals(model.getDisplayField()) ? 0 : digest;
    }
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
