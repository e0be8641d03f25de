package org.wuhollow.grain.model;

import java.util.List;
import org.wuhollow.contract.GuardRule;

/**
 * Who holds a title and who controls it.
 *
 * @param customer for whom the holder holds it, or empty
 * @param bankId the controlling bank while pledged or presented, and otherwise 0
 * @param agreement the bank's loan or credit, or empty for a plain pledge
 */
public record Holding(
    int holderId, String customer, TitleStatus status, int bankId, String agreement) {
  /** Added to the stored status if a customer follows it. */
  private static final int HAS_CUSTOMER = 64;

  public Holding {
    if (status.isControlledByBank() != (bankId != 0)) {
      throw new IllegalArgumentException("status " + status + " does not fit bankId " + bankId);
    }
  }

  public static Holding ofHolder(int holderId) {
    return ofHolder(Party.ofMember(holderId));
  }

  public static Holding ofHolder(Party holder) {
    return new Holding(holder.memberId(), holder.customer(), TitleStatus.LIVE, 0, "");
  }

  public static Holding ofPledge(int holderId, int bankId) {
    return ofPledge(Party.ofMember(holderId), bankId);
  }

  public static Holding ofPledge(Party holder, int bankId) {
    return new Holding(holder.memberId(), holder.customer(), TitleStatus.PLEDGED, bankId, "");
  }

  public Party getHolder() {
    return new Party(holderId, customer);
  }

  /** Returns the holding of a title that is live or final. */
  public Holding withStatus(TitleStatus newStatus) {
    return new Holding(holderId, customer, newStatus, 0, "");
  }

  /**
   * Returns the title's stored guards in ascending order. The issuer is a guard through the key.
   * Those of collateral are overridable, or its borrower could block the enforcement.
   */
  public List<Integer> getGuards() {
    return listPartyGuards(status == TitleStatus.PLEDGED && !agreement.isEmpty());
  }

  /** Returns the guards of a title that a majority can give this holding without its parties. */
  public List<Integer> listOverridableGuards() {
    return listPartyGuards(true);
  }

  private List<Integer> listPartyGuards(boolean isOverridable) {
    if (bankId == 0 || bankId == holderId) {
      return isOverridable ? List.of(holderId, GuardRule.MAJORITY_ID) : List.of(holderId);
    }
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
            || ((status == TitleStatus.PLEDGED || status == TitleStatus.LIVE)
                && storedGuards.equals(listOverridableGuards()));
  }

  @SuppressWarnings("EnumOrdinal")
  void write(ValueWriter writer) {
    writer.writeNumber(holderId);
    writer.writeNumber(status.ordinal() + (customer.isEmpty() ? 0L : HAS_CUSTOMER));
    if (!customer.isEmpty()) {
      writer.writeText(customer);
    }
    if (status.isControlledByBank()) {
      writer.writeNumber(bankId);
      writer.writeText(agreement);
    }
  }

  static Holding read(ValueReader reader) {
    int holderId = reader.readInt();
    int code = reader.readInt();
    int statusIndex = code & ~HAS_CUSTOMER;
    if (statusIndex >= TitleStatus.VALUES.size()) {
      throw new IllegalArgumentException("a title has the unknown status " + statusIndex);
    }
    TitleStatus status = TitleStatus.VALUES.get(statusIndex);
    String customer = code == statusIndex ? "" : reader.readText();
    return status.isControlledByBank()
        ? new Holding(holderId, customer, status, reader.readInt(), reader.readText())
        : new Holding(holderId, customer, status, 0, "");
  }
}
