package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.protocol.Attestation;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.Statement;

/** Collects the attestations of one statement from several organizations. */
final class ProofExporter {
  /** After enough organizations have signed, the others get this long to add their signatures. */
  private static final long EXTRA_WAIT_MS = 500;

  private record SignedStatement(ByteString statement, NodeSignature signature) {}

  private final PeerCaller caller;
  private final NetworkConfiguration configuration;
  private final ByteString genesis;
  private final Duration timeout;

  ProofExporter(PeerCaller caller, ByteString genesis, Duration timeout) {
    this.caller = caller;
    this.configuration = caller.refreshConfiguration();
    this.genesis = genesis;
    this.timeout = timeout;
  }

  byte[] exportProof(AttestationRequest.Builder subject) {
    return exportProof(subject, RevealedSecrets.NONE, Set.of());
  }

  /** Discloses those of a transaction's {@code readable} secrets that {@code names} select. */
  byte[] exportProof(
      AttestationRequest.Builder subject, RevealedSecrets readable, Set<String> names) {
    AttestationRequest request = subject.setConfigurationNumber(configuration.getNumber()).build();
    // The own organization's statement is the one to prove, and its refusal is final.
    SignedStatement own = requestAttestation(caller.getOrganizationId(), request);
    caller.recordHeight(request.getHeight());
    RevealedSecrets disclosed =
        names.isEmpty()
            ? RevealedSecrets.NONE
            : new Disclosures(configuration, parseTransaction(own.statement()), readable)
                .selectSecrets(names);
    byte[] file =
        new ProofFile(
                genesis,
                fetchUpdates(),
                own.statement(),
                collectSignatures(request, own),
                disclosed)
            .encode();
    ProofVerifier.verifyProof(file, configuration.getNetworkId());
    return file;
  }

  private static Statement.ValidTransaction parseTransaction(ByteString statement) {
    try {
      return Statement.parseFrom(statement).getTransaction();
    } catch (InvalidProtocolBufferException e) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE, "the peer's statement is malformed: " + e.getMessage());
    }
  }

  private List<NodeSignature> collectSignatures(AttestationRequest request, SignedStatement own) {
    List<NodeSignature> signatures = new ArrayList<>(List.of(own.signature()));
    List<String> failures = new ArrayList<>();
    int requiredCount = ProofVerifier.getRequiredSignerCount(configuration);
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      CompletionService<NodeSignature> completions = new ExecutorCompletionService<>(executor);
      configuration.getOrganizations().stream()
          .filter(member -> member.getId() != caller.getOrganizationId())
          .forEach(
              member -> {
                var unused =
                    completions.submit(
                        () -> requestSignature(member.getId(), request, own.statement()));
              });
      for (int i = 1; i < configuration.getOrganizations().size(); i++) {
        Future<NodeSignature> result =
            ProofVerifier.countActiveSigners(configuration, signatures) < requiredCount
                ? completions.take()
                : completions.poll(EXTRA_WAIT_MS, TimeUnit.MILLISECONDS);
        if (result == null) {
          break;
        }
        try {
          signatures.add(PeerCaller.awaitResult(result));
        } catch (LedgerException e) {
          failures.add(String.valueOf(e.getMessage()));
        }
      }
    } catch (InterruptedException e) {
      throw PeerCaller.handleInterrupt();
    } finally {
      executor.shutdownNow();
    }
    if (ProofVerifier.countActiveSigners(configuration, signatures) < requiredCount) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          String.format(
              Locale.ROOT,
              "%d of the %d required organizations signed: %s",
              ProofVerifier.countActiveSigners(configuration, signatures),
              requiredCount,
              String.join("; ", failures)));
    }
    signatures.sort(Comparator.comparingInt(NodeSignature::getNodeId));
    return signatures;
  }

  private NodeSignature requestSignature(
      int organizationId, AttestationRequest request, ByteString expectedStatement) {
    SignedStatement signed = requestAttestation(organizationId, request);
    if (!signed.statement().equals(expectedStatement)) {
      throw new LedgerException(
          ErrorCode.CONFLICT,
          configuration.getOrganizationName(organizationId) + " signed a different statement");
    }
    return signed.signature();
  }

  private SignedStatement requestAttestation(int organizationId, AttestationRequest request) {
    return caller.callHistoryPeer(
        organizationId,
        timeout,
        ignored -> {},
        (peer, channel, attemptTimeout) -> {
          Attestation attestation =
              PeerCaller.createStub(channel, attemptTimeout)
                  .attest(
                      request.toBuilder()
                          .setSignerId(
                              organizationId == caller.getOrganizationId() ? 0 : peer.getId())
                          .build());
          if (configuration.findPeer(peer.getId()) == null
              || !configuration
                  .getNodeKey(peer.getId())
                  .verify(
                      SignatureDomain.ATTESTATION,
                      configuration.getNetworkId(),
                      attestation.getStatement(),
                      attestation.getSignature())) {
            throw Status.DATA_LOSS.withDescription("its signature is wrong").asRuntimeException();
          }
          return new SignedStatement(
              attestation.getStatement(),
              NodeSignature.newBuilder()
                  .setNodeId(peer.getId())
                  .setSignature(attestation.getSignature())
                  .build());
        });
  }

  private List<ByteString> fetchUpdates() {
    List<ByteString> updates = new ArrayList<>();
    while (updates.size() < configuration.getNumber()) {
      ConfigurationRequest request =
          ConfigurationRequest.newBuilder().setKnownNumber(updates.size()).build();
      updates.addAll(
          caller.callOwnPeer(
              timeout,
              (unusedPeer, channel, attemptTimeout) -> {
                List<ByteString> page =
                    PeerCaller.createStub(channel, attemptTimeout)
                        .listConfigurationUpdates(request)
                        .getUpdatesList();
                if (page.isEmpty()) {
                  throw Status.UNAVAILABLE
                      .withDescription("it lacks configuration " + configuration.getNumber())
                      .asRuntimeException();
                }
                return page;
              }));
    }
    return updates.subList(0, (int) configuration.getNumber());
  }
}
