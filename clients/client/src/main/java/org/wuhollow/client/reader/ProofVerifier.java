package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.Statement;

/** Verifies proof files offline. */
public final class ProofVerifier {
  public static final int MAX_FILE_BYTES = 256 << 20;

  private ProofVerifier() {}

  /**
   * Returns what {@code bytes} proves about the network with {@code genesisHash}.
   *
   * @throws LedgerException with {@code REJECTED} if it proves nothing
   */
  public static VerifiedProof verifyProof(byte[] bytes, Hash genesisHash) {
    try {
      return verifyFile(ProofFile.decode(bytes), genesisHash);
    } catch (MalformedDataException
        | ConfigurationException
        | UnsupportedVersionException
        | InvalidProtocolBufferException e) {
      throw new LedgerException(ErrorCode.REJECTED, "the proof is invalid: " + e.getMessage());
    }
  }

  /** Returns the least count that is more than a third of the active members, and at least 2. */
  static int getRequiredSignerCount(NetworkConfiguration configuration) {
    return Math.max(2, configuration.getActiveOrganizationIds().size() / 3 + 1);
  }

  /** A suspended member does not count, because its successor may hold its keys. */
  static long countActiveSigners(
      NetworkConfiguration configuration, List<NodeSignature> signatures) {
    return signatures.stream()
        .map(
            signature ->
                Objects.requireNonNull(configuration.findPeer(signature.getNodeId()))
                    .getOrganizationId())
        .filter(configuration.getActiveOrganizationIds()::contains)
        .count();
  }

  private static VerifiedProof verifyFile(ProofFile file, Hash genesisHash)
      throws InvalidProtocolBufferException {
    Hash actualHash = Hash.compute(HashDomain.GENESIS, file.genesis());
    if (!actualHash.equals(genesisHash)) {
      throw new MalformedDataException(
          "its genesis has the hash " + actualHash.toHex() + ", not " + genesisHash.toHex());
    }
    NetworkConfiguration configuration = NetworkConfiguration.fromGenesis(file.genesis());
    List<NetworkConfiguration> configurations = new ArrayList<>(List.of(configuration));
    for (ByteString update : file.configurationUpdates()) {
      configuration = configuration.applyUpdate(update);
      configurations.add(configuration);
    }
    List<String> signers = verifySignatures(file, configuration);
    Statement statement = Statement.parseFrom(file.statement());
    if (!statement.getConfigurationHash().equals(configuration.getHash().toByteString())) {
      throw new MalformedDataException(
          "the statement is not of configuration "
              + configuration.getNumber()
              + ", the last one in the file");
    }
    if (statement.hasReport() && !statement.hasHeightConfigurationNumber()) {
      LegacyStatements.checkReport(statement.getReport().getCall(), configurations);
      statement = LegacyStatements.renameUnattributedMemos(statement, configurations);
    }
    List<NetworkConfiguration> configurationsAtHeight =
        selectConfigurations(statement, configurations);
    return new VerifiedProof(
        configuration.getGenesis().getNetworkName(),
        genesisHash,
        configuration.getNumber(),
        signers,
        configuration.getOrganizations().size(),
        statement.getHeight(),
        Hash.fromBytes(statement.getBlockHash()),
        statement.getBlockTimeMs(),
        decodeClaim(statement, configurationsAtHeight, file.disclosedSecrets()));
  }

  /**
   * Returns the configurations up to the statement's height, or all if it does not name the last.
   */
  private static List<NetworkConfiguration> selectConfigurations(
      Statement statement, List<NetworkConfiguration> configurations) {
    if (!statement.hasHeightConfigurationNumber()) {
      return configurations;
    }
    long number = statement.getHeightConfigurationNumber();
    if (number < 0 || number >= configurations.size()) {
      throw new MalformedDataException(
          "the file lacks configuration "
              + Long.toUnsignedString(number)
              + " of the statement's height");
    }
    return configurations.subList(0, (int) number + 1);
  }

  private static List<String> verifySignatures(ProofFile file, NetworkConfiguration configuration) {
    Set<String> signers = new TreeSet<>();
    for (NodeSignature signature : file.signatures()) {
      NodeDefinition peer = configuration.findPeer(signature.getNodeId());
      if (peer == null) {
        throw new MalformedDataException(
            "node "
                + signature.getNodeId()
                + " is not a peer in configuration "
                + configuration.getNumber());
      }
      if (!configuration
          .getNodeKey(peer.getId())
          .verify(
              SignatureDomain.ATTESTATION,
              configuration.getNetworkId(),
              file.statement(),
              signature.getSignature())) {
        throw new MalformedDataException("the signature of " + peer.getName() + " is wrong");
      }
      String organization = configuration.getOrganizationName(peer.getOrganizationId());
      if (!signers.add(organization)) {
        throw new MalformedDataException("it has two signatures of " + organization);
      }
    }
    long signerCount = countActiveSigners(configuration, file.signatures());
    if (signerCount < getRequiredSignerCount(configuration)) {
      throw new MalformedDataException(
          String.format(
              Locale.ROOT,
              "it has signatures of %d organizations, but needs %d",
              signerCount,
              getRequiredSignerCount(configuration)));
    }
    return List.copyOf(signers);
  }

  private static VerifiedProof.ValidTransaction decodeTransaction(
      Statement.ValidTransaction transaction,
      List<NetworkConfiguration> configurations,
      RevealedSecrets secrets)
      throws InvalidProtocolBufferException {
    NetworkConfiguration configuration = configurations.getLast();
    boolean isSignatureChecked =
        transaction.hasChain()
            && new AuthorizationVerifier(configuration.getNetworkId(), transaction, configurations)
                .verifyChain();
    Map<String, List<String>> disclosures =
        new Disclosures(configuration, transaction, secrets).verifyPlaintexts();
    TransactionContent content =
        TransactionContent.decode(
            configuration,
            transaction.getSalt(),
            transaction.getProposal(),
            transaction.getResult(),
            secrets);
    Proposal proposal = Proposal.decode(transaction.getProposal());
    TransactionResult result = TransactionResult.decode(proposal, transaction.getResult());
    boolean isIdentityCall =
        proposal.contractId() == ConfigurationDefaults.IDENTITY_CONTRACT.getId()
            && result.composition().isEmpty();
    if (isIdentityCall) {
      IdentityResultVerifier.verifyResult(proposal.organizationId(), content);
    }
    List<String> endorsers =
        result.requiredOrganizations().toList().stream()
            .map(configuration::getOrganizationName)
            .toList();
    // Release 0.1.0, whose statements have no chain, checked no result.
    boolean isResultChecked =
        isIdentityCall
            || (transaction.hasChain()
                && result.listCalls(proposal).stream()
                    .allMatch(call -> isCheckedByPeers(call.function(), configuration)));
    return new VerifiedProof.ValidTransaction(
        transaction.getIndex(),
        content,
        endorsers,
        isResultChecked,
        isSignatureChecked,
        disclosures);
  }

  /** Peers check the result of a bundled contract's transaction function before they attest it. */
  private static boolean isCheckedByPeers(FunctionCall call, NetworkConfiguration configuration) {
    ContractDefinition contract = configuration.findContract(call.contractId());
    return contract != null
        && contract.getCodeHash().isEmpty()
        && call.functionId() < contract.getFunctionsCount()
        && !contract.getFunctions(call.functionId()).getIsQuery();
  }

  private static VerifiedProof.Claim decodeClaim(
      Statement statement, List<NetworkConfiguration> configurations, RevealedSecrets secrets)
      throws InvalidProtocolBufferException {
    if (statement.hasTransaction()) {
      return decodeTransaction(statement.getTransaction(), configurations, secrets);
    }
    if (!secrets.getValueKeys().isEmpty()) {
      throw new MalformedDataException("only the proof of a transaction can disclose a value");
    }
    if (!statement.hasReport()) {
      throw new MalformedDataException(
          "the statement is of a kind that this release does not know");
    }
    ReportCall call = statement.getReport().getCall();
    Map<String, String> arguments = new LinkedHashMap<>();
    call.getArgumentsList()
        .forEach(argument -> arguments.put(argument.getName(), argument.getValue()));
    return new VerifiedProof.ReportAnswer(
        call.getContract(),
        call.getReport(),
        arguments,
        statement.getReport().getValue().toStringUtf8());
  }
}
