package org.wuhollow.peer.report;

import static org.wuhollow.peer.report.CallerKind.CONFINED_IDENTITY;
import static org.wuhollow.peer.report.CallerKind.FOREIGN_CLIENT;
import static org.wuhollow.peer.report.CallerKind.FOREIGN_PEER;
import static org.wuhollow.peer.report.CallerKind.ORDERER;
import static org.wuhollow.peer.report.CallerKind.OWN_CLIENT;
import static org.wuhollow.peer.report.CallerKind.OWN_PEER;
import static org.wuhollow.peer.report.CallerKind.REMOVED_NODE;
import static org.wuhollow.peer.report.CallerKind.UNCONFINED_IDENTITY;

import io.grpc.MethodDescriptor;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.ReferenceServiceGrpc;
import org.wuhollow.protocol.SecretServiceGrpc;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;

/**
 * Which kinds of caller may use each method of a peer. A method that is not listed serves nobody,
 * so that a new one cannot leak an amount by omission. A method that is open to a confined identity
 * returns only public data, or enforces the confinement itself.
 */
final class MethodPermissions {
  private static final Map<String, Set<CallerKind>> KINDS_BY_METHOD = new HashMap<>();

  static {
    // No ledger content. With these, a removed node learns of its removal.
    permitMethods(
        EnumSet.allOf(CallerKind.class),
        DeliveryServiceGrpc.getGetHeadMethod(),
        InspectionServiceGrpc.getListConfigurationUpdatesMethod());
    permitMethods(
        EnumSet.of(REMOVED_NODE, FOREIGN_PEER, OWN_PEER),
        RecoveryServiceGrpc.getDescribeLedgerMethod());
    permitMethods(
        EnumSet.complementOf(EnumSet.of(REMOVED_NODE)),
        SecretServiceGrpc.getListEncryptionKeysMethod());
    permitMethods(EnumSet.of(ORDERER), MarkerServiceGrpc.getExchangeMarkerMethod());
    permitMethods(
        EnumSet.of(OWN_PEER, OWN_CLIENT),
        ContractServiceGrpc.getGetApiAnnotationsMethod(),
        ContractServiceGrpc.getGetRecordTypesMethod(),
        ContractServiceGrpc.getFormatRecordsMethod());

    // The ledger as every member sees it, with encrypted amounts.
    permitMethods(
        EnumSet.of(ORDERER, FOREIGN_PEER, OWN_PEER, CONFINED_IDENTITY, UNCONFINED_IDENTITY),
        DeliveryServiceGrpc.getDeliverMethod(),
        DeliveryServiceGrpc.getDeliverCommittedMethod());
    permitMethods(
        EnumSet.of(FOREIGN_PEER, OWN_PEER),
        RecoveryServiceGrpc.getPrepareSnapshotMethod(),
        RecoveryServiceGrpc.getListHashedChunksMethod(),
        RecoveryServiceGrpc.getReadChunkMethod(),
        RecoveryServiceGrpc.getListInitialStateChunksMethod(),
        RecoveryServiceGrpc.getSummarizeBlocksMethod(),
        RecoveryServiceGrpc.getReadBlocksMethod());
    permitMethods(
        EnumSet.of(FOREIGN_PEER, OWN_PEER, UNCONFINED_IDENTITY),
        InspectionServiceGrpc.getAttestMethod());
    permitMethods(
        EnumSet.of(CONFINED_IDENTITY, UNCONFINED_IDENTITY),
        InspectionServiceGrpc.getFindReferenceMethod(),
        InspectionServiceGrpc.getFindReplacedValuesMethod());

    // A session authenticates each proposal and query, and a peer's collector opens one too. An
    // orderer sees signed proposals, which it must not be able to have executed again.
    permitMethods(
        EnumSet.of(FOREIGN_PEER, OWN_PEER, FOREIGN_CLIENT, OWN_CLIENT),
        SessionServiceGrpc.getOpenSessionMethod());

    // Plain amounts.
    permitMethods(
        EnumSet.of(CONFINED_IDENTITY, UNCONFINED_IDENTITY),
        InspectionServiceGrpc.getRunReportMethod(),
        SecretServiceGrpc.getRevealSecretsMethod());
    permitMethods(EnumSet.of(UNCONFINED_IDENTITY), InspectionServiceGrpc.getScanStateMethod());
    permitMethods(EnumSet.of(OWN_PEER), ReferenceServiceGrpc.getReadReferencePagesMethod());
  }

  private MethodPermissions() {}

  static boolean isPermitted(String fullMethodName, CallerKind kind) {
    return KINDS_BY_METHOD.getOrDefault(fullMethodName, Set.of()).contains(kind);
  }

  private static void permitMethods(Set<CallerKind> kinds, MethodDescriptor<?, ?>... methods) {
    for (MethodDescriptor<?, ?> method : methods) {
      KINDS_BY_METHOD.put(method.getFullMethodName(), kinds);
    }
  }
}
