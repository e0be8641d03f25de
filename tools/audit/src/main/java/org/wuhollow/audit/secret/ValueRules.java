package org.wuhollow.audit.secret;

import static org.wuhollow.audit.format.BadDataException.require;

import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.protocol.ContractDefinition;

/** The rules for the secret values of a valid transaction, which only its endorsers enforce. */
record ValueRules(SecretOpener opener) {
  /** Throws {@link BadDataException} at the first violation. */
  void checkValues(ContractDefinition contract, Proposal proposal, Result result) {
    if (proposal.functionId() < contract.getFunctionsCount()) {
      for (int index : contract.getFunctions(proposal.functionId()).getSecretParametersList()) {
        require(
            index >= proposal.arguments().size()
                || proposal.rawArguments().get(index).isEmpty()
                || result.secrets().findArgument(index).isPresent(),
            "the argument of a secret parameter is not encrypted");
      }
    }
    for (Secrets.Value value : result.secrets().values()) {
      checkReaders(value.secret(), proposal, result);
      // Any other value can be a stored one, from another member's transaction.
      if (value.argumentIndex() >= 0) {
        require(
            value.secret().writer().organizationId() == proposal.organizationId(),
            "the caller is not the writer of a secret argument");
        require(
            result.requiredOrganizations().containsAll(value.secret().listReaderIds()),
            "a reader of a secret argument did not have to endorse");
      }
    }
  }

  private void checkReaders(SecretValue value, Proposal proposal, Result result) {
    // This comes first, since each decryption takes time in proportion to the number of readers.
    require(
        value.readers().stream().allMatch(opener::isListed),
        "a secret names a key that no configuration lists");
    for (SecretValue.Reader reader : value.readers()) {
      if (opener.hasPrivateKey(reader) && opener.findPlaintext(value, reader).isEmpty()) {
        int readerId = reader.organizationId();
        throw new BadDataException(
            "organization "
                + readerId
                + " cannot decrypt a secret that names it as a reader, in a transaction of organization "
                + proposal.organizationId()
                + (result.requiredOrganizations().contains(readerId)
                    ? ""
                    : " that it did not have to endorse"));
      }
    }
  }
}
