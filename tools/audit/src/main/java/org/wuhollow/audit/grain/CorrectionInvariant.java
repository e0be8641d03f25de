package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.ConsentStatus;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.state.StateValue;

/** A correction or a reversal applies once, as its issuer requested it, on its owner's approval. */
final class CorrectionInvariant {
  private CorrectionInvariant() {}

  static void check(Effects effects) {
    effects.titleChanges.forEach(change -> checkMark(effects, change));
    effects.findChange("deposit").ifPresent(change -> checkDeposit(effects, change));
    findApproval(effects, "correction", "approve_correction")
        .ifPresent(change -> checkCorrection(effects, change));
    if (effects.isFunction("request_reversal")) {
      effects.findChange("reversal").ifPresent(change -> checkRequestedAmount(effects, change));
    }
    findApproval(effects, "reversal", "approve_reversal")
        .ifPresent(change -> checkReversal(effects, change));
  }

  private static Optional<Effects.Change> findApproval(
      Effects effects, String keyType, String function) {
    Optional<Effects.Change> approval =
        effects
            .findChange(keyType)
            .filter(change -> checkRequest(effects, change) == ConsentStatus.APPROVED);
    if (approval.isPresent() != effects.isFunction(function)) {
      throw new BadDataException("exactly " + function + " approves a " + keyType);
    }
    return approval;
  }

  /** Returns the request's new status. */
  private static ConsentStatus checkRequest(Effects effects, Effects.Change change) {
    ConsentStatus status = GrainRecords.decodeConsentStatus(change.after());
    // The warehouse repeats the holder's cancellation to remove the receipt's mark.
    boolean isRepeatable =
        effects.isFunction("cancel_correction")
            && !effects.titleChanges.isEmpty()
            && status == ConsentStatus.CANCELLED;
    ConsentStatus previous =
        change.before() == null ? null : GrainRecords.decodeConsentStatus(change.before());
    require(
        previous == null
            ? status == ConsentStatus.REQUESTED
            : (previous == ConsentStatus.REQUESTED || (isRepeatable && previous == status))
                && change.changesOnlyStatus(),
        "a request is changed, or is decided without being pending");
    boolean isByIssuer = effects.proposal.organizationId() == change.getOrganizationId(1);
    boolean isByOwner = effects.proposal.organizationId() == change.getOrganizationId(2);
    require(
        switch (status) {
          case REQUESTED -> isByIssuer;
          case APPROVED -> isByOwner;
          case CANCELLED -> isByIssuer || isByOwner;
        },
        "the caller is not entitled to change the request");
    return status;
  }

  /** From version 4, a receipt names its requested correction, so that a buyer knows of it. */
  private static void checkMark(Effects effects, Effects.TitleChange title) {
    StateValue before = title.change().before();
    if (!title.isReceipt() || before == null || effects.isFunction("approve_correction")) {
      return;
    }
    String mark = GrainRecords.decodeReceipt(before).correction();
    String expectedMark =
        switch (effects.function.getName()) {
          case "request_correction" -> effects.findArgument("correction").orElse("");
          case "cancel_correction" -> "";
          default -> mark;
        };
    require(
        GrainRecords.decodeReceipt(title.change().after()).correction().equals(expectedMark),
        "a receipt does not name its requested correction");
    require(
        mark.isEmpty()
            || !effects.isFunction("settle_trade")
            || effects.findArgument("despite_correction").orElse("").equals(mark),
        "the buyer does not name the receipt's requested correction");
  }

  /** A deposit's record holds what reversals can still take back. */
  private static void checkDeposit(Effects effects, Effects.Change deposit) {
    Amount remainder = GrainRecords.decodeDepositRemainder(deposit.after()).amount();
    Integer[] partyIds = {deposit.getOrganizationId(1), deposit.getOrganizationId(2)};
    if (deposit.before() == null) {
      effects.requireLeg(
          AccountName.parseSegments(deposit.segments().subList(0, deposit.segments().size() - 1)),
          1);
      require(
          effects.isFunction("deposit_cash")
              && effects.findSecretArgument("amount", partyIds).equals(Optional.of(remainder)),
          "it records a deposit that it does not make");
      return;
    }
    if (effects.isFunction("deposit_cash")
        && deposit.before().version() == deposit.after().version()) {
      // An earlier operation of the same transaction deposited into this account too.
      requireSum(
          effects,
          GrainRecords.decodeDepositRemainder(deposit.before()).amount(),
          effects
              .findSecretArgument("amount", partyIds)
              .orElseThrow(() -> new BadDataException("its amount is not secret")),
          remainder,
          "the deposit's record does not rise by the further deposit");
      return;
    }
    Effects.Change request =
        effects
            .findChange("reversal")
            .filter(_ -> effects.isFunction("approve_reversal"))
            .orElseThrow(() -> new BadDataException("it changes a deposit without a reversal"));
    requireSum(
        effects,
        remainder,
        GrainRecords.decodeReversal(request.after()).amount().amount(),
        GrainRecords.decodeDepositRemainder(deposit.before()).amount(),
        "the deposit's remainder does not fall by the reversal");
  }

  /** Checks nothing without the key of a reader. */
  private static void requireSum(
      Effects effects, Amount left, Amount right, Amount sum, String message) {
    List<Long> units =
        Stream.of(left, right, sum)
            .flatMap(amount -> effects.opener.findUnits(amount).stream())
            .toList();
    require(units.size() < 3 || units.get(2) - units.get(1) == units.get(0), message);
  }

  private static void checkCorrection(Effects effects, Effects.Change request) {
    GrainRecords.Correction correction = GrainRecords.decodeCorrection(request.after());
    require(
        effects.titleChanges.size() == (correction.replacement() == null ? 1 : 2),
        "it changes the wrong number of receipts");
    for (Effects.TitleChange change : effects.titleChanges) {
      boolean isNew = change.before() == null;
      String expectedKey =
          new GrainRecords.Collateral(
                  request.getOrganizationId(1),
                  isNew ? correction.newSerial() : correction.serial())
              .buildKey();
      require(
          change.change().key().equals(expectedKey)
              && (isNew
                  ? change.after().equals(correction.replacement())
                  : change.after().status() == TitleStatus.VOIDED
                      && change.after().quantity() == correction.quantity()),
          "the receipts do not change as the warehouse requested");
    }
  }

  private static void checkReversal(Effects effects, Effects.Change request) {
    GrainRecords.Reversal reversal = GrainRecords.decodeReversal(request.after());
    int bankId = request.getOrganizationId(1);
    var owner = new Party(request.getOrganizationId(2), reversal.customer());
    require(effects.actsFor(owner), "the reversal is for another customer");
    effects.requireExternalPayment(
        bankId, owner, reversal.amount(), -1, "the account does not fall by the requested amount");
    effects.requireLeg(
        new AccountName(bankId, owner, reversal.amount().currency(), reversal.account()), -1);
  }

  private static void checkRequestedAmount(Effects effects, Effects.Change request) {
    GrainRecords.SecretMoney stored = GrainRecords.decodeReversal(request.after()).amount();
    CashInvariant.requireScale(stored);
    effects
        .findSecretArgument("amount", request.getOrganizationId(1), request.getOrganizationId(2))
        .ifPresent(
            argument ->
                require(
                    argument.equals(stored.amount()),
                    "the request does not hold the argument amount"));
  }
}
