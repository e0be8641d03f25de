package org.wuhollow.audit.format;

/** An amount of a payment or a record. */
public sealed interface Amount permits Amount.Public, SecretValue {
  /** An amount that every member can read. */
  record Public(long units) implements Amount {}
}
