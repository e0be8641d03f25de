package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SignedProposal;

/** Computes the result of one authenticated proposal, or the record of its rejection. */
final class ProposalRun {
  /**
   * A result, and what the creator's client gets with it.
   *
   * @param forwardedValues what the other endorsers need to compute the result
   * @param rejectionMessage empty unless the result holds that message encrypted
   */
  record EncodedResult(
      TransactionResult result,
      ByteString bytes,
      ByteString forwardedValues,
      String rejectionMessage) {}

  private final FunctionRunner runner;
  private final SignedProposal signed;
  private final CallBatch.Call call;
  private final Proposal proposal;
  private final NetworkConfiguration configuration;
  private final Hash id;
  private final Credential creator;
  private final EncryptionSource values;
  private List<Reservations.Outflow> outflows = List.of();

  /** {@code isOwn} says that this peer belongs to the creator's organization. */
  ProposalRun(
      FunctionRunner runner,
      SignedProposal signed,
      CallBatch.Call call,
      Hash id,
      Credential creator,
      boolean isOwn) {
    this.runner = runner;
    this.signed = signed;
    this.call = call;
    this.id = id;
    this.creator = creator;
    proposal = call.proposal();
    configuration = call.snapshot().getConfiguration();
    Keyring keyring = runner.getMemberSecrets().keyring();
    values =
        isOwn
            ? new ValueWriter(keyring, configuration, proposal, signed, id, creator)
            : new ForwardedValues(keyring, configuration, proposal, signed.getSecrets());
  }

  /** Returns the proposal with the texts of the secret arguments that this peer has. */
  Proposal getPlainProposal() {
    return values instanceof ValueWriter writer ? writer.getPlainProposal() : proposal;
  }

  /** Throws {@link RequestFailure}. */
  EncodedResult computeResult() {
    try {
      EncodedResult encoded =
          proposal.isReferenceCall() ? cancelReference() : runOrRecordRejection();
      if (reproducesRejection() && encoded.result().kind() != ResultKind.REJECTION) {
        throw createMissingRejectionFailure();
      }
      return encoded;
    } catch (MissingKeyException e) {
      throw new RequestFailure(Failure.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** Returns what an endorsement of {@code result}, the computed one, must reserve at this peer. */
  List<Reservations.Outflow> listOutflows(TransactionResult result) {
    return result.kind() == ResultKind.EXECUTION ? outflows : List.of();
  }

  private EncodedResult cancelReference() {
    TransactionResult record =
        TransactionResult.createRecord(
                ResultKind.REFERENCE_CANCELLATION,
                proposal.organizationId(),
                creator.identityVersion(),
                "")
            .withMembersVersion(configuration.getMembersVersion());
    return new EncodedResult(record, record.encode(), ByteString.EMPTY, "");
  }

  private EncodedResult runOrRecordRejection() {
    boolean recordsRejection =
        signed.getRecordsRejection()
            && (values instanceof ValueWriter || signed.getIsRejectionContended());
    var reads = new ProposalReads(call.snapshot(), recordsRejection);
    TransactionCipher cipher = createCipher();
    MemberControls controls = createControls();
    LimitCheck limits = controls.limits();
    var vaults =
        new TransactionVaults(
            cipher, proposal.organizationId(), creator.findCustomer().isPresent(), limits != null);
    try {
      CallSequence.Outcome outcome = runCalls(reads, vaults, controls);
      EncodedResult encoded =
          requireFit(encodeResult(cipher, 0, () -> convertOutcome(outcome, cipher, vaults)));
      if (limits != null) {
        limits.checkResult(encoded.result(), vaults, proposal.listSecretArgumentIndexes());
      }
      return encoded;
    } catch (RequestFailure e) {
      boolean isRejection = e.getFailure().getCode() == Failure.Code.REJECTED;
      if (isRejection && limits != null) {
        limits.checkRejection(e);
      }
      if (!recordsRejection || !isRejection) {
        throw e;
      }
      TransactionCipher recordCipher = createCipher();
      return encodeResult(
          recordCipher,
          vaults.listCallPayments().size(),
          () ->
              RejectionRecords.createRecord(
                  e,
                  reads,
                  signed,
                  call,
                  creator.identityVersion(),
                  recordCipher,
                  vaults.hasReadBalance()));
    }
  }

  private MemberControls createControls() {
    boolean isIdentityCall =
        proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
            && !ProposalCalls.isAtomic(proposal);
    boolean hasLimits = LimitCheck.isNeeded(signed, creator);
    if (!(values instanceof ValueWriter) || !(isIdentityCall || hasLimits)) {
      return MemberControls.NONE;
    }
    Proposal plain = getPlainProposal();
    if (isIdentityCall) {
      LimitCheck.checkEnrollment(plain, configuration);
    }
    var requests = new ApprovalRequests(runner.getMemberSecrets().keyring(), call.snapshot());
    return new MemberControls(
        hasLimits ? new LimitCheck(requests, signed, plain, creator) : null,
        ApprovalFunctions.findTransaction(proposal, requests));
  }

  private CallSequence.Outcome runCalls(
      ProposalReads reads, TransactionVaults vaults, MemberControls controls) {
    CallSequence.Outcome outcome =
        new CallEnvironment(
                runner,
                proposal,
                creator,
                id.toByteArray(),
                reads,
                values instanceof ForwardedValues forwarded && forwarded.isRejection()
                    ? new RejectingVaults(forwarded.getPassedCallCount())
                    : vaults,
                controls)
            .runProposal(false);
    if (reproducesRejection() && !outcome.completions().isEmpty()) {
      throw createMissingRejectionFailure();
    }
    return outcome;
  }

  private boolean reproducesRejection() {
    return values instanceof ForwardedValues forwarded && forwarded.isRejection();
  }

  private static RequestFailure createMissingRejectionFailure() {
    return new RequestFailure(Failure.Code.RESULT_MISMATCH, "the calls do not reject at this peer");
  }

  private TransactionResult convertOutcome(
      CallSequence.Outcome outcome, TransactionCipher cipher, TransactionVaults vaults) {
    TransactionResult result =
        ResultConverter.convertResult(outcome, proposal, creator.identityVersion(), configuration);
    List<KeyEntry> keys = result.keys();
    outflows =
        vaults.selectArbitratedOutflows(
            keys, runner.getMemberSecrets().keyring().getOrganizationId(), configuration);
    result = result.withSecrets(cipher.buildSecrets(vaults.listCallPayments(), keys));
    return outcome.completions().isEmpty()
        ? result
        : result.withComposition(
            new Composition(
                CompositionBuilder.listParts(outcome.results(), keys, configuration),
                CompositionBuilder.listCalls(
                    outcome.completions(), vaults.listCallPayments(), keys, proposal)));
  }

  /** An installed contract can bypass the checks in its own process, and send any result. */
  private EncodedResult encodeResult(
      TransactionCipher cipher, int passedCallCount, Supplier<TransactionResult> converter) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    try {
      TransactionResult result = converter.get();
      ByteString bytes = result.encode(proposal.arguments());
      if (!Objects.requireNonNull(contract).getCodeHash().isEmpty()
          || !result.composition().isEmpty()) {
        result = TransactionResult.decode(proposal, bytes, configuration.getRulesVersion());
      }
      ByteString forwardedValues =
          values instanceof ValueWriter
              ? cipher.encodeForwardedValues(result, passedCallCount)
              : ByteString.EMPTY;
      return new EncodedResult(result, bytes, forwardedValues, cipher.getSealedMessage());
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.CONTRACT_FAILED, "the contract's result is malformed: " + e.getMessage());
    }
  }

  private EncodedResult requireFit(EncodedResult encoded) {
    int transactionBytes = signed.getProposal().size() + encoded.bytes().size();
    int maxBytes = configuration.getLimits().getMaxTransactionBytes();
    if (transactionBytes > maxBytes) {
      throw new RequestFailure(
          Failure.Code.REJECTED,
          "the proposal and its result have "
              + transactionBytes
              + " bytes; max_transaction_bytes is "
              + maxBytes);
    }
    long rowCount = encoded.result().sumRowLimits();
    if (rowCount > configuration.getLimits().getMaxRangeRows()) {
      throw new RequestFailure(
          Failure.Code.REJECTED,
          "scans ask for "
              + rowCount
              + " rows, but the limit is "
              + configuration.getLimits().getMaxRangeRows());
    }
    return encoded;
  }

  private TransactionCipher createCipher() {
    return new TransactionCipher(runner.getMemberSecrets(), call.snapshot(), proposal, values);
  }
}
