package org.wuhollow.grain;

import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Deposit;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.SecretMoney;

/** Takes back a mistaken deposit, on the bank's request and the owner's approval. */
final class ReversalOperations {
  private ReversalOperations() {}

  static void requestReversal(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int bankId = request.requireRole(Roles.BANK);
    Account account = arguments.getAccount(bankId);
    String name = arguments.getIdentifier("reversal");
    var reversal =
        new Reversal(
            ConsentStatus.REQUESTED,
            CashOperations.getAmount(request, account).toStorable(request.context().getSecrets()),
            account.name(),
            arguments.getText("reason", GrainArguments.MAX_TEXT_BYTES),
            arguments.getOptionalHash("deposit"),
            account.customer());
    state.countMoney(reversal.amount());
    state.requireAccount(account);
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
    Party owner = request.requireOwner();
    int bankId = request.arguments().getOrganizationId("bank");
    Reversal reversal = closeReversal(request, bankId, owner.memberId(), ConsentStatus.APPROVED);
    requireCustomer(request, bankId, owner, reversal);
    Account account = reversal.toAccount(bankId, owner.memberId());
    Deposit deposit = findCoveringDeposit(request, account, reversal).orElse(null);
    if (deposit != null) {
      SecretMoney remainder =
          deposit
              .remainder()
              .withAmount(deposit.remainder().amount().subtract(reversal.amount().amount()));
      request
          .context()
          .put(
              account.buildDepositKey(reversal.depositId()),
              new Deposit(remainder.toStorable(request.context().getSecrets())).encode());
    }
    request.state().withdrawCashDespiteFreeze(account, reversal.amount());
  }

  static void cancelReversal(Request request) {
    int bankId = request.arguments().getOrganizationId("bank");
    int ownerId = request.arguments().getOrganizationId("owner");
    Optional<Party> owner =
        Roles.requireIssuerOrOwner(request.context(), bankId, Roles.BANK, ownerId);
    Reversal reversal = closeReversal(request, bankId, ownerId, ConsentStatus.CANCELLED);
    owner.ifPresent(party -> requireCustomer(request, bankId, party, reversal));
  }

  private static void requireCustomer(Request request, int bankId, Party owner, Reversal reversal) {
    String name = request.arguments().getIdentifier("reversal");
    request
        .state()
        .requireCustomer(
            owner,
            reversal.customer(),
            () -> request.state().describeRecord("reversal", bankId, name));
  }

  /** Returns the recorded deposit that the reversal names, and rejects if less of it remains. */
  private static Optional<Deposit> findCoveringDeposit(
      Request request, Account account, Reversal reversal) {
    if (reversal.depositId().isEmpty()) {
      return Optional.empty();
    }
    Optional<Deposit> found =
        request.state().findRecord(account.buildDepositKey(reversal.depositId()), Deposit::decode);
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
                            + reversal
                                .amount()
                                .describe(GrainState.selectReader(reader, account.getOwner()))
                            + " exceeds the "
                            + deposit
                                .remainder()
                                .describe(GrainState.selectReader(reader, account.getOwner()))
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
