package org.wuhollow.client;

import com.google.protobuf.ByteString;

/** What a query returned from the state after block {@code height}. */
public record QueryResult(ByteString value, long height) {
  /** Decodes the value as UTF-8. The bundled contracts return JSON. */
  public String getText() {
    return value.toStringUtf8();
  }
}
