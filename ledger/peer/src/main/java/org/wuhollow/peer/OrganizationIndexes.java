package org.wuhollow.peer;

import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.peer.balance.BalanceIndex;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.reference.OrganizationReferences;
import org.wuhollow.peer.run.HeightSpan;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.RunIndex;
import org.wuhollow.peer.run.RunService;

/** The reference index and the balance index of a peer, and what they lack. */
final class OrganizationIndexes {
  private final OrganizationReferences references;
  private final BalanceIndex balances;
  private final RunService service;
  private final List<RunIndex<?>> indexes;

  /** Call it on the commit thread, or while no block is being committed. */
  OrganizationIndexes(
      NodeContext context, IndexFactory factory, Ledger ledger, ResourceStack resources) {
    Keyring keyring = context.getKeyring(factory.organizationId());
    references = new OrganizationReferences(factory, ledger, keyring);
    resources.push(references);
    balances = new BalanceIndex(factory, ledger, keyring);
    resources.push(balances);
    service = new RunService(references.getIndex(), balances.getIndex(), ledger);
    resources.push(service);
    indexes = List.of(references.getIndex(), balances.getIndex());
    MeterRegistry meters = context.getMeterRegistry();
    Gauge.builder("wuhollow.reference.index.entries", references.getIndex()::countFlushedEntries)
        .register(meters);
    Gauge.builder("wuhollow.balance.index.entries", balances.getIndex()::countFlushedEntries)
        .register(meters);
    Gauge.builder(
            "wuhollow.payments.undecrypted",
            () -> balances.getIndex().findIncompleteSpan().isPresent() ? 1 : 0)
        .register(meters);
  }

  OrganizationReferences getReferences() {
    return references;
  }

  BalanceIndex getBalances() {
    return balances;
  }

  BindableService getService() {
    return service;
  }

  boolean hasGap() {
    return indexes.stream().anyMatch(index -> index.findGap().isPresent());
  }

  /** Returns the first block of any gap or any run that awaits its repair. */
  OptionalLong findLowestNeededHeight() {
    return indexes.stream()
        .flatMap(index -> Stream.concat(index.findGap().stream(), index.findDamagedSpan().stream()))
        .mapToLong(HeightSpan::first)
        .min();
  }

  /**
   * Returns the fields of the peer's status. They are empty lists without {@code opened} indexes.
   */
  static Map<String, Object> describeIndexes(Optional<OrganizationIndexes> opened) {
    Optional<RunIndex<?>> references = opened.map(indexes -> indexes.references.getIndex());
    Optional<RunIndex<?>> balances = opened.map(indexes -> indexes.balances.getIndex());
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("missing_reference_heights", listBounds(references.flatMap(RunIndex::findGap)));
    fields.put(
        "damaged_reference_heights", listBounds(references.flatMap(RunIndex::findDamagedSpan)));
    fields.put("missing_balance_heights", listBounds(balances.flatMap(RunIndex::findGap)));
    fields.put("damaged_balance_heights", listBounds(balances.flatMap(RunIndex::findDamagedSpan)));
    fields.put(
        "undecrypted_payment_heights", listBounds(balances.flatMap(RunIndex::findIncompleteSpan)));
    opened
        .flatMap(indexes -> indexes.balances.findLastRefusal())
        .ifPresent(cause -> fields.put("last_balance_refusal", cause));
    return fields;
  }

  private static List<Long> listBounds(Optional<HeightSpan> span) {
    return span.map(bounds -> List.of(bounds.first(), bounds.last())).orElse(List.of());
  }
}
