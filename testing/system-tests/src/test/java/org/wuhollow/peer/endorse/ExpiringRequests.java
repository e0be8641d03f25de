package org.wuhollow.peer.endorse;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.internal.submission.ContractCall;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.transport.EncryptionKeyFiles;

/** Issues approval requests with a member's keys, as its peers do, but with any lifetime. */
public final class ExpiringRequests {
  private ExpiringRequests() {}

  /** {@code operation} stores the request. */
  public record Filing(String requestId, Operation operation) {}

  public static Filing createFiling(
      Path memberDirectory, LedgerClient client, Operation requested, String amount, Instant expiry)
      throws IOException {
    long identityVersion = client.simulate(requested).join().result().identityVersion();
    NetworkConfiguration configuration = client.getConfiguration();
    int memberId = client.getOrganizationId();
    var requests =
        new ApprovalRequests(
            new Keyring(memberId, EncryptionKeyFiles.readKeys(memberDirectory)),
            Reflection.newProxy(LedgerSnapshot.class, (_, _, _) -> configuration));
    var request =
        new ApprovalRequest(
            ContractCall.resolve(configuration, requested).createProposal(memberId, 0, 0, 0),
            identityVersion,
            new BigDecimal(amount),
            expiry.toEpochMilli(),
            "");
    byte[] encrypted = requests.encryptRequest(request, List.of()).toByteArray();
    return new Filing(
        requests.computeId(request),
        Operation.of(
            requested.identity(),
            "identity",
            "request_approval",
            Map.of("request", Base64.getEncoder().encodeToString(encrypted))));
  }
}
