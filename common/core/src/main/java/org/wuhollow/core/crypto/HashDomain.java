package org.wuhollow.core.crypto;

/** First byte of every hash input, so that no input of one kind is also one of another kind. */
public enum HashDomain {
  SUBSET(0x00),
  MERKLE_INNER(0x01),
  NONCE(0x02),
  TRANSACTION_ID(0x03),
  TRANSACTION_LEAF(0x04),
  PAYLOAD(0x05),
  BLOCK(0x06),
  GENESIS(0x07),
  CONFIGURATION(0x08),
  RANGE(0x09),
  COMMIT(0x0a),
  STATE_CHUNK(0x0b),
  STATE_FILE(0x0c),
  CONSENSUS(0x0d),
  BLOCK_SUMMARY(0x10),
  SESSION_IDS(0x11),
  SESSION(0x12),
  SESSION_SUBSET(0x13),
  DELEGATED_LEAF(0x14),
  REQUEST(0x15),
  REFERENCE(0x16),
  COMMITMENT(0x22),
  SECRET_BODY(0x23),
  RESERVED_SUBSET(0x25),
  SECRET_TEXT_TAG(0x26),
  ACCOUNT(0x2f),
  APPROVAL_REQUEST(0x30),
  CUSTOMER_REFERENCE(0x38),
  CUSTOMER_REQUEST(0x39),
  SHARED_LEAF(0x33);

  final byte code;

  HashDomain(int code) {
    this.code = (byte) code;
  }
}
