package org.wuhollow.grain;

import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Party;

/** What one member needs to show a record: the organizations' names, and its own secrets. */
interface MemberView extends OrganizationNames {
  /** For a confined caller, it reveals nothing. */
  SecretReader getSecretReader();

  /** Returns the reader for secrets of these parties, which serves a confined caller among them. */
  default SecretReader getSecretReader(Party... parties) {
    SecretReader reader = getSecretReader();
    for (Party party : parties) {
      reader = reader.forCustomer(party.memberId(), party.customer());
    }
    return reader;
  }

  default String describeParty(Party party) {
    return (party.customer().isEmpty() ? "" : "customer " + party.customer() + " of ")
        + getName(party.memberId());
  }

  default String describeAccount(Account account) {
    return "account "
        + account.name()
        + " ("
        + account.currency()
        + ") of "
        + describeParty(account.getOwner())
        + " at "
        + getName(account.bankId());
  }
}
