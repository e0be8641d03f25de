package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.testsupport.ByteMutator;

/**
 * Mutates the calls, secrets or payments of a transaction so that it still decodes, which a
 * mutation of its bytes rarely does. Its result then requires only {@code signerIds}, so a correct
 * member can be a reader that has never endorsed it.
 */
final class CompositionMutator {
  private final OrganizationSet signerIds;
  private final Random random;
  private final ByteMutator bytes;

  CompositionMutator(OrganizationSet signerIds, Random random) {
    this.signerIds = signerIds;
    this.random = random;
    bytes = new ByteMutator(random);
  }

  BundleEntry.Transaction mutateTransaction(BundleEntry.Transaction entry) {
    Proposal proposal = Proposal.decode(entry.proposal());
    TransactionResult result = TransactionResult.decode(proposal, entry.result());
    while (true) {
      try {
        ByteString encoded = mutateResult(result).encode();
        var _ = TransactionResult.decode(proposal, encoded);
        return new BundleEntry.Transaction(
            entry.salt(), entry.proposal(), entry.authorization(), encoded);
      } catch (MalformedDataException _) {
        // The mutation of an empty list changes nothing, so some draw decodes.
      }
    }
  }

  private TransactionResult mutateResult(TransactionResult result) {
    List<ResultSecrets.Value> values = result.secrets().values();
    List<Payment> payments = result.secrets().payments();
    List<ExecutedCall> calls = result.composition().calls();
    switch (random.nextInt(5)) {
      case 0 -> values = mutateItem(values, this::mutateValue);
      case 1 -> payments = mutateItem(payments, payment -> mutatePayment(payment, result));
      case 2 -> calls = mutateItem(calls, call -> mutateInterimValues(call, result));
      case 3 -> calls = moveEffectsToNestedCall(calls);
      default -> {}
    }
    return new TransactionResult(
        result.contractVersion(),
        result.identityVersion(),
        signerIds,
        result.keys(),
        result.ranges(),
        result.events(),
        result.returnValue(),
        result.kind(),
        result.timeBounds(),
        result.membersVersion(),
        // Only a proposal with a reference has a request tag.
        new ResultSecrets(values, payments, ByteString.EMPTY),
        result.overridableOrganizations(),
        new Composition(result.composition().parts(), calls));
  }

  private ResultSecrets.Value mutateValue(ResultSecrets.Value value) {
    SecretValue secret = value.secret();
    return new ResultSecrets.Value(
        value.argumentIndex(),
        SecretValue.fromEnvelope(secret.commitment(), bytes.mutateBytes(secret.envelope())));
  }

  private Payment mutatePayment(Payment payment, TransactionResult result) {
    return switch (random.nextInt(3)) {
      case 0 -> new Payment(Payment.PUBLIC, Long.MAX_VALUE >> random.nextInt(64), payment.legs());
      case 1 ->
          new Payment(random.nextInt(-1, result.secrets().values().size()), 0, payment.legs());
      default ->
          new Payment(
              payment.valueIndex(),
              payment.publicUnits(),
              List.of(new Payment.Leg(random.nextInt(result.keys().size()), false)));
    };
  }

  /** Gives a changed key another value, or none, between this call and the next. */
  private ExecutedCall mutateInterimValues(ExecutedCall call, TransactionResult result) {
    if (call.keyIndexes().isEmpty()) {
      return call;
    }
    int keyIndex = call.keyIndexes().get(random.nextInt(call.keyIndexes().size()));
    Change.Write write =
        result.keys().get(keyIndex).change() instanceof Change.Write last && random.nextInt(4) > 0
            ? new Change.Write(bytes.mutateBytes(last.value()), signerIds)
            : null;
    return new ExecutedCall(
        call.function(),
        call.operationIndex(),
        call.isNested(),
        call.keyIndexes(),
        call.paymentCount(),
        call.eventCount(),
        List.of(new ExecutedCall.InterimValue(keyIndex, write)),
        call.nestedReturnValue());
  }

  /** The nested call has another function, or mutated arguments. */
  private List<ExecutedCall> moveEffectsToNestedCall(List<ExecutedCall> calls) {
    if (calls.isEmpty()) {
      return calls;
    }
    int index = random.nextInt(calls.size());
    ExecutedCall call = calls.get(index);
    FunctionCall function = call.function();
    var nestedFunction =
        new FunctionCall(
            function.contractId(),
            random.nextBoolean() ? function.functionId() : random.nextInt(100),
            random.nextBoolean() ? function.firstArgumentIndex() : random.nextInt(40),
            mutateItem(function.arguments(), argument -> argument.map(bytes::mutateBytes)),
            false);
    List<ExecutedCall> mutated = new ArrayList<>(calls);
    mutated.set(index, ExecutedCall.ofOperation(function, call.operationIndex(), List.of(), 0, 0));
    mutated.add(
        index,
        new ExecutedCall(
            nestedFunction,
            call.operationIndex(),
            true,
            call.keyIndexes(),
            call.paymentCount(),
            call.eventCount(),
            call.interimValues(),
            bytes.mutateBytes(ByteString.copyFromUtf8("{\"serials\":[\"1\"]}"))));
    return mutated;
  }

  private <T> List<T> mutateItem(List<T> items, UnaryOperator<T> mutator) {
    return TransactionMutator.mutateItem(items, mutator, random);
  }
}
