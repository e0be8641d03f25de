package org.wuhollow.peer.endorse;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ReadBounds;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;

/** Converts what a function did to the result that endorsers sign. */
final class ResultConverter {
  private ResultConverter() {}

  static TransactionResult convertResult(
      SimulationResult simulation,
      ContractDefinition contract,
      long identityVersion,
      NetworkConfiguration configuration) {
    GuardRules rules = configuration.getGuardRules(contract.getId());
    OrganizationSet required = OrganizationSet.copyOf(simulation.requiredOrganizations());
    List<KeyEntry> keys = convertKeys(simulation, contract.getId());
    OrganizationSet overridable = OrganizationSet.EMPTY;
    int keyIndex = 0;
    for (SimulationResult.KeyAccess access : simulation.keys()) {
      if (access.change() != null) {
        OrganizationSet guards = deriveGuards(rules, keys.get(keyIndex).stateKey());
        if (access.overridableGuards() == null) {
          required = required.union(guards);
        } else {
          overridable =
              overridable.union(guards).union(OrganizationSet.copyOf(access.overridableGuards()));
        }
      }
      keyIndex += isStored(access) ? 1 : 0;
    }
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

    List<Event> events = new ArrayList<>();
    simulation
        .events()
        .forEach(
            event ->
                events.add(
                    new Event(ByteString.copyFromUtf8(event.name()), unsafeWrap(event.payload()))));
    return new TransactionResult(
        contract.getVersion(),
        identityVersion,
        required,
        keys,
        convertRanges(simulation, contract.getId()),
        events,
        unsafeWrap(simulation.returnValue()),
        ResultKind.EXECUTION,
        convertTimeBounds(simulation),
        configuration.getMembersVersion(),
        ResultSecrets.NONE,
        overridable,
        Composition.NONE);
  }

  /** Leaves out the keys that are neither read nor changed. */
  static List<KeyEntry> convertKeys(SimulationResult simulation, int contractId) {
    List<KeyEntry> keys = new ArrayList<>(simulation.keys().size());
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
    return keys;
  }

  private static boolean isStored(SimulationResult.KeyAccess access) {
    return access.change() != null
        || access.readVersion() != SimulationResult.NOT_READ
        || access.readBounds() != null;
  }

  static List<RangeRead> convertRanges(SimulationResult simulation, int contractId) {
    List<RangeRead> ranges = new ArrayList<>();
    simulation.ranges().forEach(range -> ranges.add(convertRange(range, contractId)));
    return ranges;
  }

  static TimeBounds convertTimeBounds(SimulationResult simulation) {
    return new TimeBounds(
        simulation.timeBounds().notBeforeMs(), simulation.timeBounds().notAfterMs());
  }

  private static OrganizationSet deriveGuards(GuardRules rules, ByteString stateKey) {
    OrganizationSet guards = rules.deriveGuards(stateKey);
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
