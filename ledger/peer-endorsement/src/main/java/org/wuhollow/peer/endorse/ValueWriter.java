package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.transaction.IdentityLimits;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SignedProposal;

/** Encrypts the values of a proposal of this peer's own member. */
final class ValueWriter implements EncryptionSource {
  private final Keyring keyring;
  private final NetworkConfiguration configuration;
  private final Proposal proposal;
  private final Hash transactionId;
  private final Credential creator;
  private final Map<Integer, Opening> openingsByArgumentIndex = new HashMap<>();

  /** Throws {@link RequestFailure} unless {@code signed} opens every secret argument. */
  ValueWriter(
      Keyring keyring,
      NetworkConfiguration configuration,
      Proposal proposal,
      SignedProposal signed,
      Hash transactionId,
      Credential creator) {
    this.creator = creator;
    this.keyring = keyring;
    this.configuration = configuration;
    this.proposal = proposal;
    this.transactionId = transactionId;
    List<Integer> indexes = proposal.listSecretArgumentIndexes();
    for (int i = 0; i < indexes.size(); i++) {
      int index = indexes.get(i);
      Opening opening =
          i < signed.getOpeningsCount()
                  && signed.getOpenings(i).getValueKey().size() == Opening.VALUE_KEY_BYTES
              ? Opening.fromMessage(signed.getOpenings(i))
              : null;
      if (opening == null
          || !opening.text().isValidUtf8()
          || !opening.encodeArgument().equals(proposal.arguments().get(index).orElseThrow())) {
        throw new RequestFailure(
            Failure.Code.INVALID_REQUEST,
            "secret argument "
                + index
                + " lacks an opening with UTF-8 text that matches its commitment");
      }
      openingsByArgumentIndex.put(index, opening);
    }
  }

  /** Returns the proposal with the texts of its secret arguments. */
  Proposal getPlainProposal() {
    if (openingsByArgumentIndex.isEmpty()) {
      return proposal;
    }
    List<Optional<ByteString>> arguments = new ArrayList<>(proposal.arguments());
    openingsByArgumentIndex.forEach(
        (index, opening) -> arguments.set(index, Optional.of(opening.text())));
    return proposal.withArguments(arguments);
  }

  Opening getOpening(int argumentIndex) {
    return Objects.requireNonNull(
        openingsByArgumentIndex.get(argumentIndex), "the argument is not secret");
  }

  @Override
  public SealedValue sealArgument(int valueIndex, SecretHeader header, int argumentIndex) {
    // The identity contract's only secret is an identity's limits, whose length would reveal them.
    boolean isLimits =
        proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
            && !ProposalCalls.isAtomic(proposal);
    return sealOpening(
        header, getOpening(argumentIndex), isLimits ? IdentityLimits.MAX_TEXT_BYTES : 0);
  }

  @Override
  public SealedValue sealText(
      int valueIndex, SecretHeader header, ByteString text, int paddedLength) {
    ByteString valueKey =
        keyring.deriveValueKey(configuration, transactionId, valueIndex, header, text);
    return sealOpening(header, new Opening(valueKey, text), paddedLength);
  }

  @Override
  public ByteString getRequestTag() {
    int keyNumber = configuration.getEncryptionKeys(proposal.organizationId()).size() - 1;
    Proposal plain = getPlainProposal();
    Hash requestHash =
        creator
            .findCustomer()
            .filter(_ -> configuration.hasFeature(RulesFeature.CUSTOMER_REFERENCES))
            .map(plain::computeRequestHash)
            .orElseGet(plain::computeRequestHash);
    return keyring.computeRequestTag(configuration, keyNumber, proposal.reference(), requestHash);
  }

  private SealedValue sealOpening(SecretHeader header, Opening opening, int paddedLength) {
    return new SealedValue(
        keyring.sealValue(configuration, header, opening, paddedLength),
        () -> OptionalLong.of(opening.getUnits(header.type())));
  }
}
