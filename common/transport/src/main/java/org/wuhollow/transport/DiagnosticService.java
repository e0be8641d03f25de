package org.wuhollow.transport;

import io.grpc.stub.StreamObserver;
import java.time.Clock;
import org.wuhollow.core.config.Release;
import org.wuhollow.protocol.DescribeNodeRequest;
import org.wuhollow.protocol.DiagnosticServiceGrpc;
import org.wuhollow.protocol.NodeDescription;

/** Tells a member this node's release, genesis hash, time and certificate expiry. */
final class DiagnosticService extends DiagnosticServiceGrpc.DiagnosticServiceImplBase {
  private final CertificateVerifier verifier;
  private final ReloadingKeyManager keyManager;
  private final Clock clock;

  DiagnosticService(CertificateVerifier verifier, ReloadingKeyManager keyManager, Clock clock) {
    this.verifier = verifier;
    this.keyManager = keyManager;
    this.clock = clock;
  }

  @Override
  public void describeNode(DescribeNodeRequest request, StreamObserver<NodeDescription> observer) {
    observer.onNext(
        NodeDescription.newBuilder()
            .setNetworkId(verifier.getConfiguration().getNetworkId().toByteString())
            .setRelease(Release.CURRENT.name())
            .setMinRulesVersion(Release.CURRENT.minRulesVersion())
            .setMaxRulesVersion(Release.CURRENT.maxRulesVersion())
            .setTimeMs(clock.millis())
            .setCertificateExpiryMs(
                keyManager
                    .reloadCredential()
                    .certificate()
                    .getNotAfter()
                    .toInstant()
                    .toEpochMilli())
            .build());
    observer.onCompleted();
  }
}
