package org.wuhollow.grain.model;

import java.util.List;
import org.wuhollow.contract.GuardRule;

/**
 * Who holds a title and who controls it.
 *
 * @param bankId the controlling bank while pledged or presented, and otherwise 0
 * @param agreement the bank's loan or credit, or empty for a plain pledge
 */
public record Holding(int holderId, TitleStatus status, int bankId, String agreement) {
  public Holding {
    if (status.isControlledByBank() != (bankId != 0)) {
      throw new IllegalArgumentException("status " + status + " does not fit bankId " + bankId);
    }
  }

  public static Holding ofHolder(int holderId) {
    return new Holding(holderId, TitleStatus.LIVE, 0, "");
  }

  public static Holding ofPledge(int holderId, int bankId) {
    return new Holding(holderId, TitleStatus.PLEDGED, bankId, "");
  }

  /** Returns the holding of a title that is live or final. */
  public Holding withStatus(TitleStatus newStatus) {
    return new Holding(holderId, newStatus, 0, "");
  }

  /**
   * Returns the title's stored guards in ascending order. The issuer is a guard through the key.
   * Those of collateral are overridable, or its borrower could block the enforcement.
   */
  public List<Integer> getGuards() {
    if (bankId == 0 || bankId == holderId) {
      return List.of(holderId);
    }
    return listPartyGuards(status == TitleStatus.PLEDGED && !agreement.isEmpty());
  }

  private List<Integer> listPartyGuards(boolean isOverridable) {
    int lowId = Math.min(holderId, bankId);
    int highId = Math.max(holderId, bankId);
    return isOverridable ? List.of(lowId, highId, GuardRule.MAJORITY_ID) : List.of(lowId, highId);
  }

  /**
   * Returns whether a record with these stored guards can have this holding. An issuer and any two
   * members can create a title that names anyone, but only its guard has consented to it. Before
   * contract version 3, a controlling bank was always the only stored guard.
   */
  public boolean isGuardedBy(List<Integer> storedGuards) {
    return storedGuards.size() == 1
        ? storedGuards.getFirst() == (bankId == 0 ? holderId : bankId)
        : storedGuards.equals(getGuards())
            || (status == TitleStatus.PLEDGED && storedGuards.equals(listPartyGuards(true)));
  }

  void write(ValueWriter writer) {
    writer.writeNumber(holderId);
    writer.writeEnum(status);
    if (status.isControlledByBank()) {
      writer.writeNumber(bankId);
      writer.writeText(agreement);
    }
  }

  static Holding read(ValueReader reader) {
    int holderId = reader.readInt();
    TitleStatus status = reader.readEnum(TitleStatus.VALUES);
    return status.isControlledByBank()
        ? new Holding(holderId, status, reader.readInt(), reader.readText())
        : new Holding(holderId, status, 0, "");
  }
}
