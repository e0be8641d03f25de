package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.testsupport.ByteMutator;

/**
 * Mutates one part of a committed transaction, and drops its conditions so that it can be valid.
 */
final class TransactionMutator {
  record Mutation(Proposal proposal, ByteString result) {}

  private enum Part {
    FUNCTION,
    ARGUMENT,
    KEY,
    VALUE,
    EVENT,
    RETURN_VALUE,
    ENCODED_RESULT
  }

  private final NetworkConfiguration configuration;
  private final Random random;
  private final ByteMutator bytes;

  TransactionMutator(NetworkConfiguration configuration, Random random) {
    this.configuration = configuration;
    this.random = random;
    bytes = new ByteMutator(random);
  }

  Mutation mutateTransaction(BundleEntry.Transaction entry) {
    Proposal proposal = Proposal.decode(entry.proposal());
    TransactionResult result = TransactionResult.decode(proposal, entry.result());
    // Most readers' code decodes values.
    Part part =
        random.nextBoolean() ? Part.VALUE : Part.values()[random.nextInt(Part.values().length)];
    ByteString encoded =
        new TransactionResult(
                result.contractVersion(),
                result.identityVersion(),
                result.requiredOrganizations(),
                mutateItem(
                    result.keys().stream().map(TransactionMutator::dropConditions).toList(),
                    key -> mutateKeyEntry(key, part)),
                List.of(),
                mutateItem(
                    result.events(),
                    event ->
                        new Event(event.name(), mutateIf(part == Part.EVENT, event.payload()))),
                mutateIf(part == Part.RETURN_VALUE, result.returnValue()),
                result.kind(),
                TimeBounds.UNBOUNDED,
                result.membersVersion(),
                result.secrets(),
                result.overridableOrganizations(),
                result.composition())
            .encode();
    return new Mutation(
        mutateProposal(proposal, part), mutateIf(part == Part.ENCODED_RESULT, encoded));
  }

  private Proposal mutateProposal(Proposal proposal, Part part) {
    List<Optional<ByteString>> arguments =
        mutateItem(
            proposal.arguments(),
            argument -> argument.map(text -> mutateIf(part == Part.ARGUMENT, text)));
    return new Proposal(
        proposal.organizationId(),
        proposal.identity(),
        proposal.contractId(),
        part == Part.FUNCTION ? random.nextInt(100) : proposal.functionId(),
        arguments,
        ByteString.EMPTY,
        System.currentTimeMillis(),
        configuration.getLimits().getExpiryWindowBlocks());
  }

  private KeyEntry mutateKeyEntry(KeyEntry key, Part part) {
    ByteString contractKey = mutateIf(part == Part.KEY, StateKeys.getContractKey(key.stateKey()));
    return new KeyEntry(
        StateKeys.create(StateKeys.getContractId(key.stateKey()), contractKey),
        key.readVersion(),
        key.change() instanceof Change.Write write
            ? new Change.Write(mutateIf(part == Part.VALUE, write.value()), write.guards())
            : key.change());
  }

  /** A key without a change keeps its index, as a read of an absent key next to it. */
  private static KeyEntry dropConditions(KeyEntry key) {
    return key.change() != null
        ? new KeyEntry(key.stateKey(), KeyEntry.NOT_READ, key.change())
        : new KeyEntry(StateKeys.createSuccessor(key.stateKey()), 0, null);
  }

  private <T> List<T> mutateItem(List<T> items, UnaryOperator<T> mutator) {
    return mutateItem(items, mutator, random);
  }

  static <T> List<T> mutateItem(List<T> items, UnaryOperator<T> mutator, Random random) {
    List<T> mutated = new ArrayList<>(items);
    if (!items.isEmpty()) {
      int index = random.nextInt(items.size());
      mutated.set(index, mutator.apply(items.get(index)));
    }
    return mutated;
  }

  private ByteString mutateIf(boolean condition, ByteString input) {
    return condition ? bytes.mutateBytes(input) : input;
  }
}
