package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The confidential part of a result, from rules version 4.
 *
 * @param requestTag replaces the request hash in the reference index, unless it is empty
 */
public record Secrets(List<Value> values, List<Payment> payments, ByteString requestTag) {
  public static final int MIN_RULES_VERSION = 4;
  public static final Secrets NONE = new Secrets(List.of(), List.of(), ByteString.EMPTY);

  private static final int REQUEST_TAG_BYTES = 8;
  private static final ByteString DEBIT_SUFFIX = ByteString.copyFromUtf8("-debit");

  /** A secret with the index of its argument, or with -1. */
  public record Value(int argumentIndex, SecretValue secret) {}

  /** One amount, and the accounts that it debits and credits. */
  public record Payment(Amount amount, List<Leg> legs) {}

  /** {@code accountKey} is relative to the contract, and is never the account's debit key. */
  public record Leg(int keyIndex, ByteString accountKey, boolean isDebit) {}

  public Optional<SecretValue> findArgument(int argumentIndex) {
    for (Value value : values) {
      if (argumentIndex >= 0 && value.argumentIndex == argumentIndex) {
        return Optional.of(value.secret);
      }
    }
    return Optional.empty();
  }

  static Secrets decode(Decoder decoder, Proposal proposal, List<Result.KeyEntry> keys) {
    List<Value> values = decoder.readList(item -> readValue(item, proposal.rawArguments()));
    // A leg takes one byte, so legs with the same key share one copy of it.
    Map<Integer, Leg> legsByCode = new HashMap<>();
    Function<Decoder, Leg> legReader =
        item -> legsByCode.computeIfAbsent(item.readInt(), code -> decodeLeg(code, keys));
    List<Payment> payments = decoder.readList(item -> readPayment(item, values, legReader));
    var secrets = new Secrets(values, payments, ByteString.copyFrom(decoder.readBytes()));
    require(
        secrets.requestTag.isEmpty() || secrets.requestTag.size() == REQUEST_TAG_BYTES,
        "request_tag has neither 0 nor 8 bytes");
    require(!secrets.equals(NONE), "the section of secrets is empty");
    return secrets;
  }

  private static Value readValue(Decoder decoder, List<ByteString> arguments) {
    int index = decoder.readInt() - 1;
    require(
        index < 0
            || (index < arguments.size() && SecretValue.isSecretArgument(arguments.get(index))),
        "a value's argument_index names no secret argument");
    ByteString commitment =
        index < 0
            ? ByteString.copyFrom(decoder.readRaw(Digest.BYTES))
            : arguments.get(index).substring(1);
    var envelope = new Decoder(decoder.readBytes());
    SecretValue secret = SecretValue.readEnvelope(commitment, envelope);
    envelope.requireEnd();
    return new Value(index, secret);
  }

  private static Payment readPayment(
      Decoder decoder, List<Value> values, Function<Decoder, Leg> legReader) {
    int index = decoder.readInt() - 1;
    require(
        index < 0 || (index < values.size() && values.get(index).secret.isAmount()),
        "a payment's value_index names no amount");
    Amount amount = index < 0 ? new Amount.Public(decoder.readUvarint()) : values.get(index).secret;
    List<Leg> legs = decoder.readList(legReader);
    require(!legs.isEmpty(), "a payment has no leg");
    return new Payment(amount, legs);
  }

  private static boolean isBlindEmptyWrite(Result.KeyEntry entry) {
    return entry.readVersion() == Result.NOT_READ
        && entry.readBounds() == null
        && entry.change() instanceof Result.Write write
        && write.guards() == null
        && write.value().length == 0;
  }

  private static Leg decodeLeg(int code, List<Result.KeyEntry> keys) {
    require(code / 2 < keys.size(), "a leg's key_index is out of range");
    Result.KeyEntry entry = keys.get(code / 2);
    require(
        entry.change() instanceof Result.Write || entry.change() instanceof Result.Add,
        "a leg's key is unchanged or deleted");
    ByteString key = ByteString.copyFrom(entry.key());
    int typeLength = 0;
    while (typeLength < key.size() && key.byteAt(typeLength) != '/') {
      typeLength++;
    }
    int suffixOffset = typeLength - DEBIT_SUFFIX.size();
    boolean isDebit = suffixOffset > 0 && key.substring(suffixOffset).startsWith(DEBIT_SUFFIX);
    require(isDebit == (code % 2 == 1), "a leg's is_debit does not fit its key");
    require(!isDebit || isBlindEmptyWrite(entry), "a debit key is read, or gets a value or guards");
    return new Leg(
        code / 2,
        isDebit ? key.substring(0, suffixOffset).concat(key.substring(typeLength)) : key,
        isDebit);
  }
}
