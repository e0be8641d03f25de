package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.wuhollow.client.Approvals;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.IdentityAdministration;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.transaction.IdentityLimits;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.OrganizationDirectory;

/**
 * Changes an authority through {@code other}, after {@code client} has relied on it. The clerk of
 * {@link IdentityLimitsTest} keeps its limits, and no payment may commit.
 */
record AuthorityRaces(OrganizationDirectory trader, LedgerClient client, LedgerClient other) {
  /** Runs {@code change} between the first endorsement of an operation and its ordering. */
  private static final class OvertakenListener implements AttemptListener {
    final List<ValidityFlag> flags = new CopyOnWriteArrayList<>();
    private final AtomicBoolean hasRun = new AtomicBoolean();
    private final String tokenId;
    private final Runnable change;

    OvertakenListener(String tokenId, Runnable change) {
      this.tokenId = tokenId;
      this.change = change;
    }

    @Override
    public String getTokenId() {
      return tokenId;
    }

    @Override
    public boolean acceptsResult(TransactionResult result) {
      if (!hasRun.getAndSet(true)) {
        change.run();
      }
      return true;
    }

    @Override
    public void onStatus(TransactionStatus status) {
      if (status.getState() == TransactionStatus.State.DECIDED) {
        flags.add(status.getFlag());
      }
    }
  }

  void assertChangeInvalidatesApproval() throws IOException {
    ClientIdentity clerk = loadIdentity("clerk");
    ClientIdentity admin = loadIdentity("admin");
    String id = fileRequest(createPayment(clerk, "200").withReference("overtaken"));
    var listener =
        new OvertakenListener("", () -> changeLimits(other, admin, clerk, limits -> limits));

    Outcome outcome =
        client
            .submit(
                new Approvals(client, admin)
                    .getRequest(id)
                    .join()
                    .createApproval(admin)
                    .withListener(listener))
            .join();

    assertFailure(outcome, ErrorCode.NOT_PERMITTED, "void");
    assertThat(listener.flags).containsOnly(ValidityFlag.IDENTITY_CHANGED);
  }

  /**
   * The second amount needs an approval, so the revocation overtakes the storing of its request.
   */
  void assertRevocationStopsToken() throws IOException {
    ClientIdentity clerk = loadIdentity("clerk");
    ClientIdentity admin = loadIdentity("admin");
    var listener = new OvertakenListener("1", () -> revokeToken(admin, "1"));
    assertFailure(
        client
            .submit(createPayment(clerk, "5").withGeneratedReference().withListener(listener))
            .join(),
        ErrorCode.UNAUTHORIZED,
        "token is revoked");
    assertThat(listener.flags).containsOnly(ValidityFlag.IDENTITY_CHANGED);

    AttemptListener filingListener =
        new AttemptListener() {
          @Override
          public String getTokenId() {
            return "2";
          }

          @Override
          public boolean isAuthorized() {
            revokeToken(admin, "2");
            return true;
          }
        };
    assertFailure(
        client
            .submit(
                createPayment(clerk, "200").withGeneratedReference().withListener(filingListener))
            .join(),
        ErrorCode.UNAUTHORIZED,
        "token is revoked");
    assertThat(new Approvals(client, admin).listPendingRequests().join()).isEmpty();
  }

  void assertConcurrentChangeOfLimitsIsKept() throws IOException {
    ClientIdentity manager = loadIdentity("manager");
    ClientIdentity admin = loadIdentity("admin");
    var hasRun = new AtomicBoolean();

    changeLimits(
        client,
        admin,
        manager,
        limits -> {
          if (!hasRun.getAndSet(true)) {
            changeLimits(other, admin, manager, read -> read.withAmountLimit(new BigDecimal(900)));
          }
          return limits.withApprovalAbove(new BigDecimal(90));
        });

    assertThat(new IdentityAdministration(client, admin).getLimits("manager").join().formatText())
        .isEqualTo("amount_limit=900 approval_above=90");
  }

  void assertLargeRequestIsStored() throws IOException {
    Operation payment = createPayment(loadIdentity("clerk"), "2");
    String id =
        fileRequest(Operation.ofAll(Collections.nCopies(100, payment)).withReference("large-deal"));

    var approvals = new Approvals(client, loadIdentity("admin"));
    assertThat(approvals.getRequest(id).join().parts()).hasSize(100);
    assertThat(approvals.declineRequest(id).join()).isInstanceOf(Outcome.Rejected.class);
  }

  private String fileRequest(Operation operation) {
    Outcome outcome = client.submit(operation).join();
    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    return ((Outcome.Refused) outcome).findApprovalId().orElseThrow();
  }

  private void revokeToken(ClientIdentity admin, String tokenId) {
    assertThat(other.cancel(admin, TokenRevocations.formatReference(tokenId)).join())
        .isInstanceOf(Outcome.Rejected.class);
  }

  private static void changeLimits(
      LedgerClient sender,
      ClientIdentity admin,
      ClientIdentity identity,
      UnaryOperator<IdentityLimits> change) {
    assertThat(
            new IdentityAdministration(sender, admin)
                .withLimitsChange(change)
                .enrollIdentity(
                    identity.name(), identity.signingKey().getVerifyingKey(), List.of("trader"))
                .join())
        .isInstanceOf(Outcome.Committed.class);
  }

  private ClientIdentity loadIdentity(String name) throws IOException {
    return ClientIdentity.load(trader, name);
  }

  private static Operation createPayment(ClientIdentity payer, String amount) {
    return Operation.of(
        payer,
        "grain",
        "transfer_cash",
        Map.of(
            "bank", "bank1",
            "account", "main",
            "to", "warehouse1",
            "to_account", "main",
            "amount", amount));
  }

  private static void assertFailure(Outcome outcome, ErrorCode code, String expectedText) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> {
              assertThat(failed.message()).contains(expectedText);
              assertThat(failed.code()).isEqualTo(code);
            });
  }
}
