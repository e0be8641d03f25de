package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.Locale;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.Attestation;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.Statement;
import org.wuhollow.protocol.StoredBlock;

/** Signs statements about the committed ledger. It builds each from its own data. Thread-safe. */
final class Attester {
  private final BlockSource blocks;
  private final ReportRunner runner;
  private final AuthorizationReader authorizations;
  private final SigningKey signingKey;

  Attester(BlockSource blocks, ReportRunner runner, History history, SigningKey signingKey) {
    authorizations = new AuthorizationReader(blocks, history);
    this.blocks = blocks;
    this.runner = runner;
    this.signingKey = signingKey;
  }

  Attestation signStatement(LedgerSnapshot snapshot, AttestationRequest request) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    long height = request.getHeight();
    ReportRunner.requireHeight(snapshot, height);
    if (request.getConfigurationNumber() != configuration.getNumber()) {
      Status status =
          request.getConfigurationNumber() < configuration.getNumber()
              ? Status.FAILED_PRECONDITION
              : Status.UNAVAILABLE;
      throw status
          .withDescription(
              String.format(
                  Locale.ROOT,
                  "the peer has configuration %d, not %d; try again",
                  configuration.getNumber(),
                  request.getConfigurationNumber()))
          .asRuntimeException();
    }
    HeightContext context = HeightContext.readContext(blocks, height);
    Statement.Builder statement =
        Statement.newBuilder()
            .setConfigurationHash(configuration.getHash().toByteString())
            .setHeight(height)
            .setBlockTimeMs(context.blockTimeMs())
            .setHeightConfigurationNumber(context.configurationNumber())
            .setBlockHash(configuration.getNetworkId().toByteString());
    StoredBlock block = height == 0 ? StoredBlock.getDefaultInstance() : blocks.readBlock(height);
    if (height > 0) {
      statement.setBlockHash(
          BlockHeader.computeHash(block.getBlock().getSignedHeader().getHeader()).toByteString());
    }
    switch (request.getSubjectCase()) {
      case TRANSACTION_INDEX ->
          statement.setTransaction(describeTransaction(snapshot, block, context, request));
      case REPORT ->
          statement.setReport(
              Statement.ReportAnswer.newBuilder()
                  .setCall(copyKnownFields(request.getReport()))
                  .setValue(runner.computeAnswer(snapshot, request.getReport(), context)));
      case SUBJECT_NOT_SET ->
          throw Status.INVALID_ARGUMENT
              .withDescription("the request names no transaction and no report")
              .asRuntimeException();
    }
    ByteString bytes = statement.build().toByteString();
    return Attestation.newBuilder()
        .setStatement(bytes)
        .setSignature(
            signingKey.sign(SignatureDomain.ATTESTATION, configuration.getNetworkId(), bytes))
        .build();
  }

  private Statement.ValidTransaction describeTransaction(
      LedgerSnapshot snapshot,
      StoredBlock block,
      HeightContext context,
      AttestationRequest request) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    BundleEntry.Transaction entry =
        OriginReader.findValidEntry(block, request.getTransactionIndex());
    if (entry == null) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              String.format(
                  Locale.ROOT,
                  "block %d has no valid transaction at index %d",
                  request.getHeight(),
                  request.getTransactionIndex()))
          .asRuntimeException();
    }
    Proposal proposal = Proposal.decode(entry.proposal());
    TransactionResult result = TransactionResult.decode(proposal, entry.result());
    for (ExecutedCall call : result.listCalls(proposal)) {
      runner
          .listEffectsCheckers(
              configuration, context.configurationNumber(), call.function().contractId())
          .forEach(
              contract ->
                  EffectsVerifier.verifyEffects(
                      configuration,
                      runner.getOrganizations(snapshot, context.configurationNumber()),
                      contract,
                      proposal,
                      result,
                      call));
    }
    return Statement.ValidTransaction.newBuilder()
        .setIndex(request.getTransactionIndex())
        .setSalt(entry.salt())
        .setProposal(entry.proposal())
        .setResult(entry.result())
        .setChain(authorizations.readChain(snapshot, block, request.getTransactionIndex(), entry))
        .build();
  }

  /** A later release could give a meaning to an unknown field that the caller had signed. */
  private static ReportCall copyKnownFields(ReportCall call) {
    ReportCall.Builder copy =
        ReportCall.newBuilder().setContract(call.getContract()).setReport(call.getReport());
    call.getArgumentsList()
        .forEach(
            argument ->
                copy.addArgumentsBuilder()
                    .setName(argument.getName())
                    .setValue(argument.getValue()));
    return copy.build();
  }
}
