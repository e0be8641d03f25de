package org.wuhollow.system.faulty;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ArgumentOpening;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.SignedQuery;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.Transport;

/** Builds and sends, with one member's keys, messages that the SDK never sends. Thread-safe. */
final class MemberClient implements AutoCloseable {
  static final String ENDORSED_MESSAGE = "Another member has endorsed a proposal";

  private static final int ITEMS_PER_REQUEST = 200;
  private static final int LARGE_RECORD_ROLE_COUNT = 31_000;
  private static final Duration SIGNING_INTERVAL = Duration.ofSeconds(2);

  private static final ByteString VALUE_KEY =
      ByteString.copyFrom(new byte[Opening.VALUE_KEY_BYTES]);

  private record EncodedCall(ByteString proposal, List<ArgumentOpening> openings) {}

  private final NetworkConfiguration configuration;
  private final int organizationId;
  private final int peerId;
  private final SigningKey adminKey;
  private final SigningKey peerKey;
  private final Transport clientTransport;
  private final Transport nodeTransport;
  private final Supplier<EndorseRequest> proposals;
  private final Supplier<EndorseRequest> largeIdentityProposals;
  private final AtomicInteger largeIdentityCount = new AtomicInteger();
  private final AtomicBoolean hasEndorsement = new AtomicBoolean();
  private volatile long height;

  /** An empty {@code call} stands for the enrollment of an identity. */
  MemberClient(Path organizationPath, Path peerPath, String call) throws IOException {
    OrganizationDirectory organization = OrganizationDirectory.load(organizationPath);
    var peer = new NodeDirectory(peerPath);
    configuration = organization.loadGenesisConfiguration();
    organizationId = organization.getOrganizationId(configuration);
    adminKey = organization.loadAdminKey();
    peerKey = peer.loadSigningKey();
    peerId = peer.loadSettings().nodeId();
    clientTransport = organization.openTransport(() -> configuration);
    nodeTransport = new Transport(peer.getCredentialFile(), () -> configuration, Clock.systemUTC());
    String enrollment = "enroll name=unused public_key=" + adminKey.getVerifyingKey().toHex();
    proposals =
        cacheRequest(
            index ->
                call.isEmpty()
                    ? encodeCall("admin", "identity", enrollment, "")
                    : encodeCall("admin", "grain", call, "claim" + index));
    largeIdentityProposals =
        cacheRequest(index -> encodeCall("large" + index, "identity", enrollment, ""));
  }

  NetworkConfiguration getConfiguration() {
    return configuration;
  }

  int getOrganizationId() {
    return organizationId;
  }

  ManagedChannel createClientChannel(NodeDefinition node) {
    return clientTransport.createChannel(node.getId());
  }

  ManagedChannel createNodeChannel(NodeDefinition node) {
    return nodeTransport.createChannel(node.getId());
  }

  /** Returns valid proposals, which are never submitted. */
  EndorseRequest getProposals() {
    return proposals.get();
  }

  /** Sends {@code count} copies of {@code request} at once, and then reads their responses. */
  void sendRequests(NodeDefinition peer, SessionRequest.Builder request, int count)
      throws StatusException, InterruptedException {
    SessionRequest message = request.build();
    var session =
        SessionServiceGrpc.newBlockingV2Stub(clientTransport.getChannel(peer.getId()))
            .openSession();
    try {
      for (int index = 0; index < count; index++) {
        var _ = session.write(message);
      }
      for (int index = 0; index < count && session.hasNext(); index++) {
        SessionResponse response = session.read();
        height = Math.max(height, response.getHeight());
        if (response.getEndorse().hasRootSignature() && !hasEndorsement.getAndSet(true)) {
          System.out.println(ENDORSED_MESSAGE);
        }
      }
    } finally {
      session.cancel("the round has ended", null);
    }
  }

  QueryRequest signQueries() {
    ByteString query =
        encodeCall("admin", "grain", "list_receipts warehouse=warehouse1 limit=1000", "")
            .proposal();
    SignedQuery signed =
        SignedQuery.newBuilder()
            .setQuery(query)
            .setSignature(
                ReaderCredential.sign(configuration.getNetworkId(), "admin", adminKey).signature())
            .build();
    return QueryRequest.newBuilder()
        .addAllQueries(Collections.nCopies(ITEMS_PER_REQUEST, signed))
        .build();
  }

  /** Commits one more identity record of 250 KB, and returns a proposal of each such identity. */
  EndorseRequest signAsLargeIdentities() throws StatusException, InterruptedException {
    int index = largeIdentityCount.getAndIncrement();
    if (index < ITEMS_PER_REQUEST) {
      int ordererId = configuration.getOrderers().getFirst().getId();
      var call =
          OrderingServiceGrpc.newBlockingV2Stub(clientTransport.getChannel(ordererId)).submit();
      try {
        ByteString bundle = forgeLargeIdentity("large" + index).encode();
        var _ = call.write(SubmitRequest.newBuilder().setRequestId(1).setBundle(bundle).build());
        var _ = call.read();
      } finally {
        call.cancel("the bundle is sent", null);
      }
    }
    return largeIdentityProposals.get();
  }

  @Override
  public void close() {
    clientTransport.close();
    nodeTransport.close();
  }

  /** The member alone guards its identities, so its own peer's key is enough. */
  private Bundle forgeLargeIdentity(String identity) {
    ClientRecord.Builder record =
        ClientRecord.newBuilder().setPublicKey(adminKey.getVerifyingKey().getBytes());
    IntStream.range(0, LARGE_RECORD_ROLE_COUNT).forEach(role -> record.addRoles("r" + role));
    var write =
        new KeyEntry(
            StateKeys.createIdentityKey(organizationId, identity),
            KeyEntry.NOT_READ,
            new Change.Write(record.addRoles(identity).build().toByteString(), null));
    var result =
        new TransactionResult(
            configuration.findContract("identity").getVersion(),
            0,
            OrganizationSet.of(organizationId),
            List.of(write),
            List.of(),
            List.of(),
            ByteString.EMPTY);
    BundleEntry.Transaction entry =
        signEntry(encodeCall("admin", "identity", "enroll", "").proposal(), result.encode());
    return ForgedBundles.endorseEntries(
        configuration.getNetworkId(), new TreeMap<>(Map.of(peerId, peerKey)), List.of(entry));
  }

  private Supplier<EndorseRequest> cacheRequest(IntFunction<EncodedCall> proposalFactory) {
    return Suppliers.memoizeWithExpiration(
            () ->
                encryptArguments(
                    IntStream.range(0, ITEMS_PER_REQUEST)
                        .mapToObj(proposalFactory)
                        .map(this::signProposal)
                        .toList()),
            SIGNING_INTERVAL)
        ::get;
  }

  /**
   * Other members execute a call with secret arguments only with the values of the creator's peer.
   */
  private EndorseRequest encryptArguments(List<SignedProposal> signedProposals) {
    EndorseRequest.Builder request = EndorseRequest.newBuilder().addAllProposals(signedProposals);
    if (signedProposals.getFirst().getOpeningsCount() == 0) {
      return request.build();
    }
    var session =
        SessionServiceGrpc.newBlockingV2Stub(clientTransport.getChannel(peerId)).openSession();
    try {
      var _ =
          session.write(SessionRequest.newBuilder().setRequestId(1).setEndorse(request).build());
      List<ProposalOutcome> outcomes = session.read().getEndorse().getOutcomesList();
      for (int index = 0; index < outcomes.size(); index++) {
        request.getProposalsBuilder(index).setSecrets(outcomes.get(index).getSecrets());
      }
    } catch (StatusException e) {
      System.out.println("The member's own peer encrypted no argument: " + e.getStatus());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      session.cancel("the arguments are encrypted", null);
    }
    request.getProposalsBuilderList().forEach(SignedProposal.Builder::clearOpenings);
    return request.build();
  }

  private SignedProposal signProposal(EncodedCall call) {
    ByteString proposal = call.proposal();
    BundleEntry.Transaction entry = signEntry(proposal, ByteString.EMPTY);
    return SignedProposal.newBuilder()
        .setNonce(Proposal.computeNonce(entry.salt()).toByteString())
        .setProposal(proposal)
        .addAllOpenings(call.openings())
        .setSignature(((Authorization.Direct) entry.authorization()).signature())
        .build();
  }

  private BundleEntry.Transaction signEntry(ByteString proposal, ByteString result) {
    return ForgedBundles.signEntry(configuration.getNetworkId(), adminKey, proposal, result);
  }

  private EncodedCall encodeCall(
      String identity, String contractName, String call, String reference) {
    List<String> words = List.of(call.split(" ", -1));
    Map<String, ByteString> arguments = new HashMap<>();
    for (String word : words.subList(1, words.size())) {
      String[] parts = word.split("=", 2);
      arguments.put(parts[0], ByteString.copyFromUtf8(parts[1]));
    }
    ContractDefinition contract = configuration.findContract(contractName);
    int functionId =
        contract.getFunctionsList().stream()
            .map(FunctionDefinition::getName)
            .toList()
            .indexOf(words.getFirst());
    FunctionDefinition function = contract.getFunctions(functionId);
    List<ArgumentOpening> openings = new ArrayList<>();
    for (int index : function.getSecretParametersList()) {
      ByteString text = arguments.get(function.getParameterNames(index));
      if (text != null) {
        var opening = new Opening(VALUE_KEY, text);
        arguments.put(function.getParameterNames(index), opening.encodeArgument());
        openings.add(opening.toMessage());
      }
    }
    long knownHeight = height;
    var proposal =
        new Proposal(
            organizationId,
            identity,
            contract.getId(),
            functionId,
            contract.getFunctions(functionId).getParameterNamesList().stream()
                .map(name -> Optional.ofNullable(arguments.get(name)))
                .toList(),
            ByteString.copyFromUtf8(reference),
            System.currentTimeMillis(),
            knownHeight + configuration.getLimits().getExpiryWindowBlocks() / 2,
            reference.isEmpty() ? Proposal.UNCHECKED : knownHeight);
    return new EncodedCall(proposal.encode(), openings);
  }
}
