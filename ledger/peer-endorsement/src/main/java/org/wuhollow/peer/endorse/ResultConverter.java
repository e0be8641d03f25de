package org.wuhollow.peer.endorse;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ReadBounds;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.Failure;

/** Converts what a function did to the result that endorsers sign. */
final class ResultConverter {
  private ResultConverter() {}

  /** Returns the result without its secrets and composition. */
  static TransactionResult convertResult(
      CallSequence.Outcome outcome,
      Proposal proposal,
      long identityVersion,
      NetworkConfiguration configuration) {
    SortedMap<Integer, SimulationResult> results = outcome.results();
    List<KeyEntry> keys = convertKeys(results);
    OrganizationSet required = OrganizationSet.EMPTY;
    OrganizationSet overridable = OrganizationSet.EMPTY;
    List<Event> events = new ArrayList<>();
    int keyIndex = 0;
    for (SimulationResult simulation : results.values()) {
      required = required.union(OrganizationSet.copyOf(simulation.requiredOrganizations()));
      for (SimulationResult.KeyAccess access : simulation.keys()) {
        if (access.change() != null) {
          OrganizationSet guards = deriveGuards(configuration, keys.get(keyIndex).stateKey());
          if (access.overridableGuards() == null) {
            required = required.union(guards);
          } else {
            overridable =
                overridable.union(guards).union(OrganizationSet.copyOf(access.overridableGuards()));
          }
        }
        keyIndex += isStored(access) ? 1 : 0;
      }
      for (SimulationResult.Event event : simulation.events()) {
        events.add(new Event(ByteString.copyFromUtf8(event.name()), unsafeWrap(event.payload())));
      }
    }
    requireMembers(required, configuration);
    SimulationResult first = results.firstEntry().getValue();
    return new TransactionResult(
        Objects.requireNonNull(configuration.findContract(proposal.contractId())).getVersion(),
        identityVersion,
        required,
        keys,
        convertRanges(results),
        events,
        outcome.completions().isEmpty()
            ? unsafeWrap(first.returnValue())
            : CompositionBuilder.buildReturnValue(outcome.completions()),
        ResultKind.EXECUTION,
        convertTimeBounds(first),
        configuration.getMembersVersion(),
        ResultSecrets.NONE,
        overridable,
        Composition.NONE);
  }

  static int findChangedKey(List<KeyEntry> keys, ByteString stateKey) {
    int index =
        Collections.binarySearch(
            Lists.transform(keys, KeyEntry::stateKey), stateKey, StateKeys::compare);
    if (index < 0 || keys.get(index).change() == null) {
      throw new IllegalArgumentException(
          "key "
              + StateKeys.getContractKey(stateKey).toStringUtf8()
              + " of a payment is not changed");
    }
    return index;
  }

  private static void requireMembers(OrganizationSet required, NetworkConfiguration configuration) {
    for (int i = 0; i < required.size(); i++) {
      boolean isMajority =
          required.get(i) == NetworkConfiguration.MAJORITY_ID
              && configuration.hasFeature(RulesFeature.OVERRIDABLE_GUARDS);
      if (!isMajority && configuration.findOrganization(required.get(i)) == null) {
        throw new RequestFailure(
            Failure.Code.REJECTED,
            "the transaction needs the endorsement of organization #"
                + required.get(i)
                + ", which is not a member");
      }
    }
  }

  /** Leaves out the keys that are neither read nor changed. */
  static List<KeyEntry> convertKeys(SortedMap<Integer, SimulationResult> results) {
    List<KeyEntry> keys = new ArrayList<>();
    results.forEach((contractId, simulation) -> addKeys(simulation, contractId, keys));
    return keys;
  }

  private static void addKeys(SimulationResult simulation, int contractId, List<KeyEntry> keys) {
    for (SimulationResult.KeyAccess access : simulation.keys()) {
      SimulationResult.ReadBounds bounds = access.readBounds();
      KeyEntry entry =
          new KeyEntry(
              StateKeys.create(contractId, unsafeWrap(access.key())),
              access.readVersion(),
              convertChange(access.change()),
              bounds == null ? null : new ReadBounds(bounds.minimum(), bounds.maximum()));
      if (isStored(access)) {
        keys.add(entry);
      }
    }
  }

  private static boolean isStored(SimulationResult.KeyAccess access) {
    return access.change() != null
        || access.readVersion() != SimulationResult.NOT_READ
        || access.readBounds() != null;
  }

  static List<RangeRead> convertRanges(SortedMap<Integer, SimulationResult> results) {
    List<RangeRead> ranges = new ArrayList<>();
    results.forEach(
        (contractId, simulation) ->
            simulation.ranges().forEach(range -> ranges.add(convertRange(range, contractId))));
    return ranges;
  }

  static TimeBounds convertTimeBounds(SimulationResult simulation) {
    return new TimeBounds(
        simulation.timeBounds().notBeforeMs(), simulation.timeBounds().notAfterMs());
  }

  private static OrganizationSet deriveGuards(
      NetworkConfiguration configuration, ByteString stateKey) {
    OrganizationSet guards =
        configuration.getGuardRules(StateKeys.getContractId(stateKey)).deriveGuards(stateKey);
    if (guards == null) {
      throw new RequestFailure(
          Failure.Code.CONTRACT_FAILED,
          "key "
              + StateKeys.getContractKey(stateKey).toStringUtf8()
              + " matches no guard rule of the contract");
    }
    return guards;
  }

  private static @Nullable Change convertChange(org.wuhollow.contract.spi.@Nullable Change change) {
    return switch (change) {
      case null -> null;
      case org.wuhollow.contract.spi.Change.Write write ->
          new Change.Write(
              unsafeWrap(write.value()),
              write.guards() == null ? null : OrganizationSet.copyOf(write.guards()));
      case org.wuhollow.contract.spi.Change.Delete _ -> new Change.Delete();
      case org.wuhollow.contract.spi.Change.Add add -> convertDeltas(add);
    };
  }

  private static Change convertDeltas(org.wuhollow.contract.spi.Change.Add add) {
    List<Delta> deltas = new ArrayList<>(add.deltas().size());
    for (var delta : add.deltas()) {
      deltas.add(new Delta(delta.amount(), delta.minimum(), delta.maximum()));
    }
    return new Change.Add(deltas);
  }

  private static RangeRead convertRange(SimulationResult.RangeRead range, int contractId) {
    RangeHasher hasher = new RangeHasher();
    range
        .rows()
        .forEach(
            row ->
                hasher.addRow(StateKeys.create(contractId, unsafeWrap(row.key())), row.version()));
    return new RangeRead(
        unsafeWrap(range.startKey()),
        unsafeWrap(range.endKey()),
        range.rowLimit(),
        hasher.finish());
  }
}
