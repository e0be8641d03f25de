package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.Failure;

/** A fake peer ignores a preview's digest, as one of release 0.4.0 does. */
class PreviewedApprovalTest extends SimulatedClientTest {
  private static final Operation PREVIEWED_OPERATION =
      createIncrement("a")
          .withListener(
              new AttemptListener() {
                @Override
                public String getPreviewDigest() {
                  return "digest";
                }
              });

  @BeforeEach
  void requireApprovals() {
    network.getPeers(1).forEach(peer -> peer.scriptedFailures.add(Failure.Code.APPROVAL_REQUIRED));
  }

  @Test
  void requestThatBindsNoPreviewIsNotFiled() {
    Outcome.Refused refusal = runExpecting(Outcome.Refused.class, PREVIEWED_OPERATION);

    assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(refusal.message()).contains("upgrade");
    assertThat(network.getPeers(1)).allMatch(peer -> peer.scriptedFailures.isEmpty());
  }

  @Test
  void operationWithoutAPreviewNeedsNoUpgradedPeer() {
    assertThat(runExpecting(Outcome.Refused.class, createIncrement("a")).code())
        .isEqualTo(ErrorCode.APPROVAL_REQUIRED);
  }
}
