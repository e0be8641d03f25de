package org.wuhollow.audit.format;

import com.google.protobuf.ByteString;

/** An amount of a payment or a record. */
public sealed interface Amount permits Amount.Public, Amount.Malformed, SecretValue {
  /** An amount that every member can read. */
  record Public(long units) implements Amount {}

  /** A stored secret that nobody can read. The other fields of its record keep their meaning. */
  record Malformed(ByteString encoded) implements Amount {}
}
