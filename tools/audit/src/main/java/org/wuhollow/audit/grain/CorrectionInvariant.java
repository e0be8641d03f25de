package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.Map;
import java.util.Optional;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.ConsentStatus;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;

/** A correction or a reversal applies once, as its issuer requested it, on its owner's approval. */
final class CorrectionInvariant {
  private CorrectionInvariant() {}

  static void check(Effects effects) {
    findApproval(effects, "correction", "approve_correction")
        .ifPresent(change -> checkCorrection(effects, change));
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
    require(
        change.before() == null
            ? status == ConsentStatus.REQUESTED
            : GrainRecords.decodeConsentStatus(change.before()) == ConsentStatus.REQUESTED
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
    GrainRecords.Money amount = GrainRecords.decodeReversalAmount(request.after());
    var position =
        new Effects.CashPosition(
            request.getOrganizationId(1), request.getOrganizationId(2), amount.currency());
    require(
        effects.cashDeltas.equals(Map.of(position, -amount.minorUnits())),
        "the account does not fall by the requested amount");
  }
}
