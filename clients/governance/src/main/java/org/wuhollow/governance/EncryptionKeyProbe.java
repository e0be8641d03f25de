package org.wuhollow.governance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.EncryptionKeysRequest;
import org.wuhollow.protocol.EncryptionKeysResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SecretServiceGrpc;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.NodeRelease;
import org.wuhollow.transport.Transport;

/** Asks peers whether they hold the private encryption keys that an update makes current. */
final class EncryptionKeyProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private EncryptionKeyProbe() {}

  /**
   * Throws if a running peer lacks its organization's new key. A stopped peer does not block the
   * update; after its start it is not ready until it has the key. A silent one can be running.
   */
  static void checkPeers(Member member, NetworkConfiguration current, NetworkConfiguration next)
      throws IOException, InterruptedException {
    List<NodeDefinition> peers =
        current.getPeers().stream()
            .filter(peer -> next.findPeer(peer.getId()) != null)
            .filter(
                peer ->
                    !next.getEncryptionKeys(peer.getOrganizationId())
                        .equals(current.getEncryptionKeys(peer.getOrganizationId())))
            // With its TLS roots replaced, a peer is cut off until its owner gives it new files.
            .filter(
                peer ->
                    !Collections.disjoint(
                        UpdateSubmitter.getOwner(current, peer).getTlsRootsList(),
                        UpdateSubmitter.getOwner(next, peer).getTlsRootsList()))
            .toList();
    if (peers.isEmpty()) {
      return;
    }
    try (Transport transport = member.organization().openTransport(() -> current)) {
      List<String> names = listPeersWithoutKey(transport, peers, next);
      if (!names.isEmpty()) {
        throw new IOException(
            "the peers %s lack the private encryption key that this update lists; their owner must first copy %s from its directory to theirs, and stop or remove a peer that does not answer"
                .formatted(names, EncryptionKeyFiles.SUBDIRECTORY));
      }
    }
  }

  private static List<String> listPeersWithoutKey(
      Transport transport, List<NodeDefinition> peers, NetworkConfiguration next)
      throws InterruptedException {
    Map<NodeDefinition, Future<EncryptionKeysResponse>> responses = new LinkedHashMap<>();
    for (NodeDefinition peer : peers) {
      responses.put(
          peer,
          SecretServiceGrpc.newFutureStub(transport.getChannel(peer.getId()))
              .withDeadlineAfter(TIMEOUT)
              .listEncryptionKeys(EncryptionKeysRequest.getDefaultInstance()));
    }
    List<String> names = new ArrayList<>();
    for (var response : responses.entrySet()) {
      NodeDefinition peer = response.getKey();
      try {
        if (!response
            .getValue()
            .get()
            .getPublicKeysList()
            .contains(next.getEncryptionKeys(peer.getOrganizationId()).getLast())) {
          names.add(peer.getName());
        }
      } catch (ExecutionException e) {
        if (!NodeRelease.isStopped(transport, peer, e, TIMEOUT)) {
          names.add(peer.getName() + " (no answer)");
        }
      }
    }
    return names;
  }
}
