package org.wuhollow.testsupport;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/**
 * Well-formed results in which many small elements name one large or repeated one. A consumer that
 * visits the large element for each small one takes quadratic time or memory.
 */
public enum FaultyShape {
  /** One payment whose legs all name one long key, with a sum far beyond 64 bits. */
  REPEATED_LEGS,
  /** Payments to one long key that alternate between a public amount and an unreadable one. */
  ALTERNATING_PAYMENTS,
  /** Payments of one amount that has thousands of readers. */
  SHARED_AMOUNT,
  /** Nested calls that each pay one amount that has thousands of readers. */
  CALLS_OF_SHARED_AMOUNT,
  /** Nested calls that all name the secret value of the proposal's argument. */
  CALLS_OF_SHARED_ARGUMENT,
  /** Nested calls that each change a key of their own and a common one, and emit an event. */
  CALLS_AND_KEYS,
  /** Many keys, and a long return value. */
  KEYS_AND_RETURN_VALUE,
  /** Nested calls and events of the last of 255 parts, whose contracts do not exist. */
  CALLS_AND_PARTS;

  /** Opens the secret value of each shape. */
  public static final ByteString VALUE_KEY = ByteString.copyFrom(new byte[Opening.VALUE_KEY_BYTES]);

  public boolean hasComposition() {
    return name().startsWith("CALLS_");
  }

  /** Builds results of 60 to 250 KB, whose proportions depend on the seed. */
  public static final class Builder {
    private static final long UNITS = 1;
    private static final int ARGUMENT_INDEX = 1;

    private final int contractId;
    private final int contractVersion;
    private final String keyPrefix;
    private final OrganizationSet required;
    private final Random random;
    private final SecretValue sharedAmount;

    /** The guard rule of {@code keyPrefix} must derive no guard outside {@code required}. */
    public Builder(
        int contractId,
        int contractVersion,
        String keyPrefix,
        OrganizationSet required,
        long seed) {
      this.contractId = contractId;
      this.contractVersion = contractVersion;
      this.keyPrefix = keyPrefix;
      this.required = required;
      random = new Random(seed);
      sharedAmount = createAmount(random.nextInt(3_000, 6_000));
    }

    /** Returns the arguments of the proposal, which must be of function 0. */
    public List<Optional<ByteString>> listArguments() {
      return List.of(
          Optional.empty(), Optional.of(SecretValue.encodeArgument(sharedAmount.commitment())));
    }

    public TransactionResult buildResult(FaultyShape shape) {
      int byteCount = random.nextInt(60_000, 120_000);
      var leg = new Payment.Leg(0, false);
      var hugePayment = new Payment(Payment.PUBLIC, Long.MAX_VALUE, List.of(leg));
      var secretPayment = new Payment(0, 0, List.of(leg));
      return switch (shape) {
        case REPEATED_LEGS ->
            createPayments(
                List.of(
                    new Payment(
                        Payment.PUBLIC, Long.MAX_VALUE, Collections.nCopies(2 * byteCount, leg))));
        case ALTERNATING_PAYMENTS ->
            createPayments(
                IntStream.range(0, byteCount / 8)
                    .mapToObj(index -> index % 2 == 0 ? hugePayment : secretPayment)
                    .toList());
        case SHARED_AMOUNT -> createPayments(Collections.nCopies(byteCount / 3, secretPayment));
        case CALLS_OF_SHARED_AMOUNT ->
            addCalls(
                createPayments(Collections.nCopies(byteCount / 15, secretPayment)),
                Collections.nCopies(byteCount / 15, createCall(List.of(), List.of(0), 1, 0)));
        case CALLS_OF_SHARED_ARGUMENT ->
            addCalls(
                createResult(List.of(), 0, 0).withSecrets(createSecrets(ARGUMENT_INDEX, List.of())),
                Collections.nCopies(byteCount / 45, createCall(listArguments(), List.of(), 0, 0)));
        case CALLS_AND_KEYS -> createCallsAndKeys(byteCount / 25);
        case KEYS_AND_RETURN_VALUE -> createResult(createKeys(byteCount / 35), 0, byteCount);
        case CALLS_AND_PARTS -> createParts(byteCount / 10, byteCount / 2);
      };
    }

    private TransactionResult createPayments(List<Payment> payments) {
      String key = keyPrefix + "\1".repeat(StateKeys.MAX_KEY_BYTES - keyPrefix.length());
      return createResult(List.of(createWrite(key)), 0, 0)
          .withSecrets(createSecrets(ResultSecrets.Value.NO_ARGUMENT, payments));
    }

    private ResultSecrets createSecrets(int argumentIndex, List<Payment> payments) {
      boolean needsValue =
          argumentIndex == ARGUMENT_INDEX || !payments.stream().allMatch(Payment::isPublic);
      return new ResultSecrets(
          needsValue ? List.of(new ResultSecrets.Value(argumentIndex, sharedAmount)) : List.of(),
          payments,
          ByteString.EMPTY);
    }

    private TransactionResult createCallsAndKeys(int count) {
      return addCalls(
          createResult(createKeys(count), count, 0),
          IntStream.range(0, count)
              .mapToObj(index -> createCall(List.of(), List.of(0, index), 0, 1))
              .toList());
    }

    private TransactionResult createParts(int callCount, int eventCount) {
      List<Composition.Part> parts =
          IntStream.rangeClosed(1, 255)
              .mapToObj(id -> new Composition.Part(id, 1, 0, 0, id == 255 ? eventCount : 0))
              .toList();
      var function = new FunctionCall(255, 0, 0, List.of(), false);
      List<ExecutedCall> calls = new ArrayList<>();
      for (int index = 0; index < callCount; index++) {
        calls.add(
            new ExecutedCall(
                function,
                0,
                true,
                List.of(),
                0,
                index == 0 ? eventCount : 0,
                List.of(),
                ByteString.EMPTY));
      }
      calls.add(createOperation());
      return createResult(List.of(), eventCount, 0).withComposition(new Composition(parts, calls));
    }

    private TransactionResult addCalls(TransactionResult result, List<ExecutedCall> nestedCalls) {
      List<ExecutedCall> calls = new ArrayList<>(nestedCalls);
      calls.add(createOperation());
      var part =
          new Composition.Part(
              contractId, contractVersion, result.keys().size(), 0, result.events().size());
      return result.withComposition(new Composition(List.of(part), calls));
    }

    private ExecutedCall createOperation() {
      return ExecutedCall.ofOperation(
          new FunctionCall(contractId, 0, 0, List.of(), false), 0, List.of(), 0, 0);
    }

    private ExecutedCall createCall(
        List<Optional<ByteString>> arguments,
        List<Integer> keyIndexes,
        int paymentCount,
        int eventCount) {
      return new ExecutedCall(
          new FunctionCall(contractId, 0, 0, arguments, false),
          0,
          true,
          keyIndexes,
          paymentCount,
          eventCount,
          List.of(),
          ByteString.EMPTY);
    }

    private List<KeyEntry> createKeys(int count) {
      return IntStream.range(0, count)
          .mapToObj(index -> createWrite(keyPrefix + String.format(Locale.ROOT, "%05d", index)))
          .toList();
    }

    private KeyEntry createWrite(String key) {
      return new KeyEntry(
          StateKeys.create(contractId, key),
          KeyEntry.NOT_READ,
          new Change.Write(ByteString.copyFrom(new byte[Long.BYTES]), null));
    }

    private TransactionResult createResult(List<KeyEntry> keys, int eventCount, int returnBytes) {
      return new TransactionResult(
          contractVersion,
          0,
          required,
          keys,
          List.of(),
          Collections.nCopies(eventCount, new Event(ByteString.EMPTY, ByteString.EMPTY)),
          ByteString.copyFrom(new byte[returnBytes]));
    }

    /** The readers are the IDs from 1. {@link #VALUE_KEY} opens it, but no wrap holds that key. */
    private static SecretValue createAmount(int readerCount) {
      var envelope = new ByteWriter().writeByte(0).writeUvarint(readerCount);
      for (int id = 1; id <= readerCount; id++) {
        envelope.writeUvarint(id).writeUvarint(0);
      }
      ByteString header = envelope.writeUvarint(0).toByteString();
      long pad =
          new Hasher(HashDomain.SECRET_BODY).update(VALUE_KEY).update(header).finish().word0();
      envelope
          .writeLong(UNITS ^ pad)
          .writeRaw(new byte[Opening.VALUE_KEY_BYTES * (readerCount - 1)]);
      return SecretValue.fromEnvelope(
          Opening.ofAmount(VALUE_KEY, UNITS, 0).computeCommitment(), envelope.toByteString());
    }
  }
}
