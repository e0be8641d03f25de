package org.wuhollow.grain;

import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Deposit;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.SecretMoney;

/** Takes back a mistaken deposit, on the bank's request and the owner's approval. */
final class ReversalOperations {
  private ReversalOperations() {}

  static void requestReversal(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int bankId = request.requireRole(Roles.BANK);
    var account =
        new Account(
            bankId,
            arguments.getOrganizationId("owner"),
            arguments.getCurrency(),
            arguments.getIdentifier("account"));
    String name = arguments.getIdentifier("reversal");
    var reversal =
        new Reversal(
            ConsentStatus.REQUESTED,
            CashOperations.getAmount(request, account).toStorable(request.context().getSecrets()),
            account.name(),
            arguments.getText("reason", GrainArguments.MAX_TEXT_BYTES),
            arguments.getOptionalHash("deposit"));
    state.requireAccount(bankId, account.ownerId(), account.currency(), account.name());
    if (!reversal.depositId().isEmpty()
        && findCoveringDeposit(request, account, reversal).isEmpty()) {
      throw new ContractRejection(
          "transaction "
              + reversal.depositId()
              + " is no recorded deposit into "
              + state.describeAccount(account)
              + "; omit the argument deposit for one from before contract version 4");
    }
    state.createRecord(
        GrainKeys.buildReversalKey(bankId, account.ownerId(), name),
        reversal.encode(),
        () -> state.describeRecord("reversal", bankId, name));
  }

  static void approveReversal(Request request) {
    int ownerId = request.requireOwnerRole();
    int bankId = request.arguments().getOrganizationId("bank");
    Reversal reversal = closeReversal(request, bankId, ownerId, ConsentStatus.APPROVED);
    var account = new Account(bankId, ownerId, reversal.amount().currency(), reversal.account());
    Deposit deposit = findCoveringDeposit(request, account, reversal).orElse(null);
    if (deposit != null) {
      SecretMoney remainder =
          deposit
              .remainder()
              .withAmount(deposit.remainder().amount().subtract(reversal.amount().amount()));
      request
          .context()
          .put(
              GrainKeys.buildDepositKey(bankId, ownerId, reversal.depositId()),
              new Deposit(remainder.toStorable(request.context().getSecrets()), account.name())
                  .encode());
    }
    request.state().withdrawCash(account, reversal.amount());
  }

  static void cancelReversal(Request request) {
    int bankId = request.arguments().getOrganizationId("bank");
    int ownerId = request.arguments().getOrganizationId("owner");
    Roles.requireIssuerOrOwner(request.context().getCaller(), bankId, Roles.BANK, ownerId);
    var _ = closeReversal(request, bankId, ownerId, ConsentStatus.CANCELLED);
  }

  /** Returns the recorded deposit that the reversal names, and rejects if less of it remains. */
  private static Optional<Deposit> findCoveringDeposit(
      Request request, Account account, Reversal reversal) {
    if (reversal.depositId().isEmpty()) {
      return Optional.empty();
    }
    Optional<Deposit> found =
        request
            .state()
            .findRecord(
                GrainKeys.buildDepositKey(
                    account.bankId(), account.ownerId(), reversal.depositId()),
                Deposit::decode)
            .filter(
                deposit ->
                    deposit.account().equals(account.name())
                        && deposit.remainder().currency().equals(account.currency()));
    found.ifPresent(
        deposit ->
            request
                .context()
                .getSecrets()
                .requireAtLeast(
                    deposit.remainder().amount(),
                    reversal.amount().amount(),
                    reader ->
                        "the reversal of "
                            + reversal.amount().describe(reader)
                            + " exceeds the "
                            + deposit.remainder().describe(reader)
                            + " that remain of deposit "
                            + reversal.depositId()));
    return found;
  }

  private static Reversal closeReversal(
      Request request, int bankId, int ownerId, ConsentStatus newStatus) {
    String key =
        GrainKeys.buildReversalKey(bankId, ownerId, request.arguments().getIdentifier("reversal"));
    Reversal reversal =
        CorrectionOperations.getPendingRequest(
            request.state(), key, Reversal::decode, Reversal::status);
    request.context().put(key, reversal.withStatus(newStatus).encode());
    return reversal;
  }
}
