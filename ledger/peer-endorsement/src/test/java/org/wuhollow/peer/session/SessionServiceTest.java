package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Timer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.peer.contract.IdentityContract;
import org.wuhollow.peer.endorse.MemberSecrets;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.SignedQuery;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/** Drives the service over mutual TLS, with the identity contract as the contract. */
class SessionServiceTest {
  private static final SigningKey CLERK_KEY = SigningKey.generate();
  private static final int ENROLL = 0;
  private static final int REVOKE = 1;
  private static final int LIST = 3;
  private static final SigningKey SESSION_KEY = SigningKey.generate();
  private static final ByteString TAKEN_REFERENCE = ByteString.copyFromUtf8("taken");
  private static final ByteString FREE_REFERENCE = ByteString.copyFromUtf8("free");
  private static final Failure HOLDER =
      Failure.newBuilder().setCode(Failure.Code.REFERENCE_COMMITTED).setMessage("holder").build();

  @TempDir Path directory;
  private final BlockingQueue<SessionResponse> responses = new LinkedBlockingQueue<>();
  private NetworkConfiguration configuration;
  private FakeLedger ledger;
  private NodeContext context;
  private SessionService service;
  private Transport transport;
  private StreamObserver<SessionRequest> requests;
  private SigningKey adminKey;
  private volatile Duration callDuration = Duration.ZERO;
  private volatile StoredBlock storedBlock = StoredBlock.getDefaultInstance();
  private final long expiryMs = System.currentTimeMillis() + 1_800_000;

  @BeforeEach
  void startPeer() throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(3)
                .setPeersPerOrganization(1)
                .setOrdererCount(1));
    configuration = cluster.loadGenesisConfiguration();
    NodeDefinition peer = configuration.getPeers(1).getFirst();
    ledger = new FakeLedger(configuration);
    context = NodeContext.open(cluster.getNode(peer.getName()));
    service =
        SessionService.start(
            context,
            1,
            ledger,
            new SessionService.Sources(
                new BundledContracts(List.of()),
                new BlockSource(() -> 1, _ -> storedBlock),
                (proposal, _) -> {
                  Uninterruptibles.sleepUninterruptibly(callDuration);
                  return proposal.reference().equals(TAKEN_REFERENCE) ? HOLDER : null;
                },
                new MemberSecrets(context.getKeyring(1), (_, _) -> Optional.empty()),
                _ -> {
                  throw new AssertionError("the request reached the collector");
                }));
    context.startServer(List.of(service));
    OrganizationDirectory organization =
        cluster.loadOrganization(configuration.getOrganizationName(1));
    adminKey = organization.loadAdminKey();
    transport = organization.openTransport(() -> configuration);
    requests =
        SessionServiceGrpc.newStub(transport.getChannel(peer.getId()))
            .withWaitForReady()
            .openSession(
                new StreamObserver<>() {
                  @Override
                  public void onNext(SessionResponse response) {
                    responses.add(response);
                  }

                  @Override
                  public void onError(Throwable error) {}

                  @Override
                  public void onCompleted() {}
                });
    putIdentity("clerk", false, 1);
    putIdentity("former", true, 1);
  }

  @AfterEach
  void stopPeer() {
    transport.close();
    service.close();
    context.close();
  }

  @Test
  void definesIdentityContractAsTheConfigurationDoes() {
    assertThat(ContractDefinitions.create(0, new IdentityContract().getDescriptor(), List.of()))
        .isEqualTo(ConfigurationDefaults.IDENTITY_CONTRACT_VERSION_2);
  }

  @Test
  void signsExactlyTheEndorsedSubset() throws Exception {
    SignedProposal accepted =
        signProposal(
            createProposal(
                1, "admin", ENROLL, 0, "new", CLERK_KEY.getVerifyingKey().toHex(), "trader"),
            adminKey);
    SignedProposal mismatched =
        signProposal(createProposal(1, "admin", REVOKE, 0, "clerk"), adminKey).toBuilder()
            .setExpectedLeafHash(new Hash(1, 1, 1, 1).toByteString())
            .build();
    EndorseResponse response = endorseProposals(mismatched, accepted);
    assertThat(response.getOutcomes(0).getFailure().getCode())
        .isEqualTo(Failure.Code.RESULT_MISMATCH);
    ByteString result = response.getOutcomes(1).getResult();
    assertThat(
            TransactionResult.decode(Proposal.decode(accepted.getProposal()), result)
                .requiredOrganizations())
        .isEqualTo(OrganizationSet.of(1));
    Hash leafHash =
        BundleEntry.computeLeafHash(
            computeId(accepted.getProposal()), accepted.getSignature(), result);
    Endorsement endorsement =
        Endorsement.fromRootSignature(response.getRootSignature(), BitSet.valueOf(new long[] {1}));
    assertThat(
            new EndorsementVerifier().verify(configuration, endorsement, null, List.of(leafHash)))
        .isTrue();
  }

  @Test
  void sendsResultsBeforeARootThatIsNotDue() throws Exception {
    EndorseRequest request =
        EndorseRequest.newBuilder()
            .setAcceptsEarlyResults(true)
            .addProposals(signProposal(createProposal(1, "admin", REVOKE, 0, "clerk"), adminKey))
            .build();
    SessionResponse response = sendEndorseRequest(request);
    assertThat(response.getIsPartial()).as("an idle signer signs at once").isFalse();
    EndorseResponse expected = response.getEndorse();

    // A request must arrive within 2 ms of the last root, which cold code does not achieve.
    for (int count = 0; count < 5_000 && !response.getIsPartial(); count++) {
      response = sendEndorseRequest(request);
    }

    assertThat(response.getEndorse()).isEqualTo(expected.toBuilder().clearRootSignature().build());
    SessionResponse finalResponse = responses.take();
    assertThat(finalResponse.getIsPartial()).isFalse();
    assertThat(finalResponse.getEndorse()).isEqualTo(expected.toBuilder().clearOutcomes().build());
  }

  @Test
  void endorsementOfADelegatedProposalCoversTheSession() throws Exception {
    Authorization delegation = signDelegation("clerk", CLERK_KEY, 1, expiryMs);
    EndorseRequest request = createDelegatedRequest("clerk", delegation, SESSION_KEY);
    EndorseResponse response = sendEndorseRequest(request).getEndorse();

    Hash id = computeId(request.getProposals(0).getProposal());
    SessionSignature session = SessionSignature.decode(1, request.getSession());
    Hash digest =
        Endorsement.computeSubsetDigest(
            session.computeSessionDigest(session.computeIdsDigest(List.of(id))),
            List.of(
                BundleEntry.computeLeafHash(id, delegation, response.getOutcomes(0).getResult())));
    assertThat(
            context
                .getSigningKey()
                .getVerifyingKey()
                .verify(
                    SignatureDomain.ENDORSEMENT_ROOT,
                    configuration.getNetworkId(),
                    digest,
                    response.getRootSignature().getSignature()))
        .isTrue();
  }

  @Test
  void wrongSessionOfOneRunFailsOnlyThatRun() throws Exception {
    Authorization delegation = signDelegation("clerk", CLERK_KEY, 1, expiryMs);
    EndorseRequest single = createDelegatedRequest("clerk", delegation, SESSION_KEY);
    SignedProposal valid =
        single.getProposals(0).toBuilder().setSession(single.getSession()).build();
    SignedProposal unsigned =
        valid.toBuilder().setProposal(createReferenceCall("clerk", TAKEN_REFERENCE)).build();

    EndorseResponse response = endorseProposals(unsigned, valid);

    assertThat(response.getOutcomes(0).getFailure().getCode()).isEqualTo(Failure.Code.UNAUTHORIZED);
    Hash id = computeId(valid.getProposal());
    SessionSignature session = SessionSignature.decode(1, single.getSession());
    Hash leafHash =
        BundleEntry.computeLeafHash(
            id,
            delegation,
            response.getOutcomes(1).getResult(),
            session.computeSessionDigest(session.computeIdsDigest(List.of(id))));
    Endorsement endorsement =
        Endorsement.fromRootSignature(response.getRootSignature(), BitSet.valueOf(new long[] {1}));
    assertThat(
            new EndorsementVerifier().verify(configuration, endorsement, null, List.of(leafHash)))
        .isTrue();
    assertThat(
            sendEndorseRequest(single.toBuilder().addProposals(valid).build())
                .getFailure()
                .getCode())
        .isEqualTo(Failure.Code.INVALID_REQUEST);
  }

  @Test
  void refusesEveryBrokenLinkOfADelegation() throws Exception {
    Authorization valid = signDelegation("clerk", CLERK_KEY, 1, expiryMs);
    assertThat(getRefusal("clerk", valid, SESSION_KEY)).isEmpty();
    assertThat(getRefusal("clerk", valid, SigningKey.generate())).contains("did not delegate");
    assertThat(getRefusal("clerk", signDelegation("clerk", adminKey, 1, expiryMs), SESSION_KEY))
        .contains("did not delegate");
    assertThat(getRefusal("admin", signDelegation("admin", adminKey, 0, expiryMs), SESSION_KEY))
        .contains("cannot delegate");
    for (long offsetMs : List.of(-1_860_000L, 1_920_000L)) {
      assertThat(
              getRefusal(
                  "clerk", signDelegation("clerk", CLERK_KEY, 1, expiryMs + offsetMs), SESSION_KEY))
          .contains("valid only in the hour");
    }
    putIdentity("twin", false, 1);
    assertThat(getRefusal("twin", valid, SESSION_KEY)).contains("did not delegate");
    putIdentity("clerk", false, 2);
    assertThat(getRefusal("clerk", valid, SESSION_KEY)).contains("did not delegate");
    putIdentity("clerk", true, 3);
    assertThat(getRefusal("clerk", valid, SESSION_KEY)).contains("revoked");
  }

  @Test
  void revocationOverridesTheCacheBeforeAndAfterItsBlockIsAnnounced() throws Exception {
    Authorization delegation = signDelegation("clerk", CLERK_KEY, 1, expiryMs);
    ledger.commitBlock();
    assertThat(getRefusal("clerk", delegation, SESSION_KEY)).isEmpty();
    putIdentity("clerk", true, 2);
    ledger.publishHeight(2);
    assertThat(getRefusal("clerk", delegation, SESSION_KEY)).contains("revoked");

    var revocation = ProposalView.parse(createProposal(1, "admin", REVOKE, 0, "clerk"));
    ledger.announceBlock(
        2,
        new CommittedTransaction(
            new Hash(1, 0, 0, 0),
            0,
            ValidityFlag.VALID,
            0,
            revocation,
            null,
            /* hasPayments= */ false,
            /* inlineDelegation= */ null));
    ledger.commitBlock();
    assertThat(getRefusal("clerk", delegation, SESSION_KEY)).contains("revoked");
  }

  @Test
  void refusesAProposalThatTheSessionDidNotSign() throws Exception {
    EndorseRequest.Builder request =
        createDelegatedRequest(
            "clerk", signDelegation("clerk", CLERK_KEY, 1, expiryMs), SESSION_KEY)
            .toBuilder();
    request.getProposalsBuilder(0).setProposal(createProposal(1, "clerk", REVOKE, 0, "clerk"));
    assertThat(sendEndorseRequest(request.build()).getFailure().getCode())
        .isEqualTo(Failure.Code.UNAUTHORIZED);
    assertThat(sendEndorseRequest(request.clearSession().build()).getFailure().getCode())
        .isEqualTo(Failure.Code.INVALID_REQUEST);
  }

  @Test
  void resolvesARecordedDelegationOnlyFromADecidedEntry() throws Exception {
    var entry =
        new BundleEntry.Transaction(
            ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
            createReferenceCall("clerk", FREE_REFERENCE),
            signDelegation("clerk", CLERK_KEY, 1, expiryMs),
            ByteString.EMPTY);
    var bundle =
        new Bundle(
            List.of(entry),
            List.of(),
            SessionSignature.sign(SESSION_KEY, configuration.getNetworkId(), List.of()));
    StoredBlock.Builder block = StoredBlock.newBuilder();
    block.getBlockBuilder().addPayloads(Batches.encode(List.of(bundle.encode())));
    var recorded = new Authorization.RecordedDelegation(Versions.of(1, 0));
    ledger.commitBlock();

    storedBlock =
        block.setFlags(ByteString.copyFrom(new byte[] {ValidityFlag.DUPLICATE_VALUE})).build();
    assertThat(getRefusal("clerk", recorded, SESSION_KEY)).contains("no decided entry");
    storedBlock =
        block.setFlags(ByteString.copyFrom(new byte[] {ValidityFlag.VALID_VALUE})).build();
    assertThat(getRefusal("clerk", recorded, SESSION_KEY)).isEmpty();
    for (long position : List.of(0L, Versions.of(1, 1), Versions.of(2, 0))) {
      assertThat(getRefusal("clerk", new Authorization.RecordedDelegation(position), SESSION_KEY))
          .contains("no decided entry");
    }
  }

  @Test
  void resolvesADelegationThatItHasCommittedWithoutReadingTheBlock() throws Exception {
    var inline = (Authorization.InlineDelegation) signDelegation("clerk", CLERK_KEY, 1, expiryMs);
    var forged = (Authorization.InlineDelegation) signDelegation("clerk", SESSION_KEY, 1, expiryMs);
    announceDelegation(1, inline, ValidityFlag.DUPLICATE);
    announceDelegation(2, inline, ValidityFlag.VALID);
    announceDelegation(3, forged, ValidityFlag.VALID);

    // The block source returns only empty blocks.
    assertThat(
            getRefusal(
                "clerk", new Authorization.RecordedDelegation(Versions.of(1, 5)), SESSION_KEY))
        .contains("no decided entry");
    var recorded = new Authorization.RecordedDelegation(Versions.of(2, 5));
    assertThat(getRefusal("clerk", recorded, SESSION_KEY)).isEmpty();
    assertThat(getRefusal("clerk", recorded, SigningKey.generate())).contains("did not delegate");
    assertThat(
            getRefusal(
                "clerk", new Authorization.RecordedDelegation(Versions.of(3, 5)), SESSION_KEY))
        .contains("did not delegate");
  }

  private void announceDelegation(
      long height, Authorization.InlineDelegation inline, ValidityFlag flag) {
    ledger.publishHeight(height);
    ledger.announceBlock(
        height,
        new CommittedTransaction(
            new Hash(height, 0, 0, 0),
            5,
            flag,
            0,
            ProposalView.parse(createReferenceCall("clerk", FREE_REFERENCE)),
            null,
            /* hasPayments= */ false,
            inline));
  }

  @Test
  void endorsesTheRecordOfARejectionOnlyOnRequest() throws Exception {
    var proposal =
        new Proposal(
            1, "clerk", 0, REVOKE, List.of(), FREE_REFERENCE, System.currentTimeMillis(), 10, 0);
    SignedProposal signed = signProposal(proposal.encode(), CLERK_KEY);
    assertRefused(signed, Failure.Code.REJECTED, "admin");

    EndorseResponse response =
        endorseProposals(signed.toBuilder().setRecordsRejection(true).build());
    TransactionResult result =
        TransactionResult.decode(proposal, response.getOutcomes(0).getResult());
    assertThat(result.kind()).isEqualTo(ResultKind.REJECTION);
    assertThat(result.returnValue().toStringUtf8()).doesNotContain("admin");
    assertThat(
            context
                .getKeyring(1)
                .openValue(configuration, SecretValue.decode(result.returnValue()))
                .orElseThrow()
                .text()
                .toStringUtf8())
        .contains("admin");
    assertThat(response.hasRootSignature()).isTrue();
  }

  @Test
  void cancelsOnlyAFreeReferenceOfAnEnrolledIdentity() throws Exception {
    assertRefused(
        signProposal(createReferenceCall("clerk", TAKEN_REFERENCE), CLERK_KEY),
        Failure.Code.REFERENCE_COMMITTED,
        "holder");
    assertRefused(
        signProposal(createReferenceCall("former", TAKEN_REFERENCE), CLERK_KEY),
        Failure.Code.UNAUTHORIZED,
        "revoked");
    ByteString call = createReferenceCall("clerk", FREE_REFERENCE);
    ByteString result = endorseProposals(signProposal(call, CLERK_KEY)).getOutcomes(0).getResult();
    assertThat(TransactionResult.decode(Proposal.decode(call), result).kind())
        .isEqualTo(ResultKind.REFERENCE_CANCELLATION);
  }

  @Test
  void startsNoCallThatCouldEndAfterTheClientsRequestTimeout() throws Exception {
    callDuration = Duration.ofMillis(4_100);
    SignedProposal proposal =
        signProposal(createProposal(1, "admin", REVOKE, 0, "clerk"), adminKey);

    assertThat(endorseProposals(proposal, proposal).getOutcomes(1).getFailure().getCode())
        .isEqualTo(Failure.Code.UNAVAILABLE);
  }

  @Test
  void cancelsAnIdOnlyWithTheSignatureOfItsEnrolledCreator() throws Exception {
    assertRefused(signCancellation("admin", CLERK_KEY), Failure.Code.UNAUTHORIZED, "did not sign");
    assertRefused(signCancellation("former", CLERK_KEY), Failure.Code.UNAUTHORIZED, "revoked");
    assertThat(endorseProposals(signCancellation("clerk", CLERK_KEY)).hasRootSignature()).isTrue();
  }

  @Test
  void simulationReturnsAResultWithoutASignature() throws Exception {
    EndorseResponse response =
        endorseProposals(
            signProposal(createProposal(1, "admin", REVOKE, 0, "clerk"), adminKey).toBuilder()
                .setIsSimulation(true)
                .build());
    assertThat(response.getOutcomes(0).getResult()).isNotEmpty();
    assertThat(response.hasRootSignature()).isFalse();
  }

  @Test
  void refusesBackdatedAndPostdatedProposals() throws Exception {
    long skewMs = Duration.ofHours(1).toMillis();
    assertRefused(
        signProposal(createProposal(1, "admin", REVOKE, -skewMs, "clerk"), adminKey),
        Failure.Code.CLOCK_SKEW,
        "timestamp");
    assertRefused(
        signProposal(createProposal(1, "admin", REVOKE, skewMs, "clerk"), adminKey),
        Failure.Code.CLOCK_SKEW,
        "timestamp");
  }

  @Test
  void refusesUnauthorizedAndMalformedProposals() throws Exception {
    assertRefused(
        signProposal(createProposal(2, "admin", REVOKE, 0, "clerk"), adminKey),
        Failure.Code.UNAUTHORIZED,
        "connection");
    assertRefused(
        signProposal(createProposal(1, "admin", REVOKE, 0, "clerk"), CLERK_KEY),
        Failure.Code.UNAUTHORIZED,
        "did not sign");
    assertRefused(
        signProposal(createProposal(1, "former", REVOKE, 0, "clerk"), CLERK_KEY),
        Failure.Code.UNAUTHORIZED,
        "revoked");
    assertRefused(
        signProposal(createProposal(1, "stranger", REVOKE, 0, "clerk"), CLERK_KEY),
        Failure.Code.UNAUTHORIZED,
        "not enrolled");
    assertRefused(
        signProposal(createProposal(1, "clerk", REVOKE, 0, "clerk"), CLERK_KEY),
        Failure.Code.REJECTED,
        "admin");
    assertRefused(
        signProposal(createProposal(1, "admin", LIST, 0), adminKey),
        Failure.Code.INVALID_REQUEST,
        "is a query");
    assertRefused(
        signProposal(createProposal(1, "admin", ENROLL, 0, "new", "00".repeat(32)), adminKey),
        Failure.Code.REJECTED,
        "prime order");
    assertRefused(
        signProposal(createProposal(1, "admin", REVOKE, 0, "x".repeat(300_000)), adminKey),
        Failure.Code.INVALID_REQUEST,
        "max_transaction_bytes");
    assertRefused(SignedProposal.getDefaultInstance(), Failure.Code.INVALID_REQUEST, "malformed");
  }

  @Test
  void querySessionIsNotCountedAsClient() throws Exception {
    SessionRequest.Builder query =
        SessionRequest.newBuilder().setQuery(QueryRequest.getDefaultInstance());
    sendRequest(query);
    ledger.commitBlock();
    assertThat(sendRequest(query).getLoad().getSessionCount()).isZero();

    endorseProposals(signProposal(createProposal(1, "admin", REVOKE, 0, "clerk"), adminKey));
    ledger.commitBlock();
    assertThat(sendRequest(query).getLoad().getSessionCount()).isEqualTo(1);
  }

  @Test
  void answersQueryOnceMinHeightIsReached() throws Exception {
    ByteString query = createProposal(1, "clerk", LIST, 0);
    SessionRequest.Builder request =
        SessionRequest.newBuilder()
            .setMinHeight(1)
            .setQuery(
                QueryRequest.newBuilder()
                    .addQueries(
                        SignedQuery.newBuilder()
                            .setQuery(query)
                            .setSignature(
                                CLERK_KEY.sign(
                                    SignatureDomain.READER,
                                    configuration.getNetworkId(),
                                    ByteString.copyFromUtf8("clerk")))));
    assertThat(sendRequest(request).getFailure().getCode()).isEqualTo(Failure.Code.BEHIND);
    ledger.commitBlock();
    SessionResponse response = sendRequest(request);
    assertThat(response.getHeight()).isEqualTo(1);
    assertThat(response.getQuery().getOutcomes(0).getValue().toStringUtf8())
        .contains("\"clerk\"", "\"former\"");
    assertThat(response.getQuery().hasReadLeaseMs()).isFalse();
    request.getQueryBuilder().setNeedsReadLease(true);
    assertThat(sendRequest(request).getQuery().getReadLeaseMs()).isEqualTo(1_234);
    ledger.hasReadLease = false;
    assertThat(sendRequest(request).getFailure().getCode()).isEqualTo(Failure.Code.UNAVAILABLE);
    ledger.hasReadLease = true;
    ledger.isReady = false;
    assertThat(sendRequest(request).getFailure().getCode()).isEqualTo(Failure.Code.UNAVAILABLE);
  }

  /** 16 requests have about 6 MB of results each, and the client reads them late. */
  @Test
  void answersAllConcurrentQueriesWithLargeResults() throws Exception {
    int requestCount = 16;
    for (int index = 0; index < 1_000; index++) {
      putIdentity("user" + index, false, 1);
    }
    SignedQuery query =
        SignedQuery.newBuilder()
            .setQuery(createProposal(1, "clerk", LIST, 0))
            .setSignature(
                CLERK_KEY.sign(
                    SignatureDomain.READER,
                    configuration.getNetworkId(),
                    ByteString.copyFromUtf8("clerk")))
            .build();
    int queryCount = 50;
    IntFunction<SessionRequest> requestFactory =
        count ->
            SessionRequest.newBuilder()
                .setRequestId(1)
                .setQuery(
                    QueryRequest.newBuilder().addAllQueries(Collections.nCopies(count, query)))
                .build();
    var call =
        SessionServiceGrpc.newBlockingV2Stub(transport.getChannel(context.getNodeId()))
            .withWaitForReady()
            .openSession();
    for (int index = 0; index < requestCount; index++) {
      call.write(requestFactory.apply(queryCount));
    }
    Timer executions =
        context.getMeterRegistry().get("wuhollow.session.execution").tag("kind", "query").timer();
    for (int pollCount = 0; pollCount < 200 && executions.count() < requestCount; pollCount++) {
      TimeUnit.MILLISECONDS.sleep(50);
    }

    int answerCount = 0;
    for (int count = 0; count < requestCount; count++) {
      answerCount += countAnswers(call.read());
    }
    // Like the SDK, the client repeats the queries that the peer has deferred.
    for (int count = 0; count < requestCount && answerCount < requestCount * queryCount; count++) {
      int deferredCount = requestCount * queryCount - answerCount;
      call.write(requestFactory.apply(Math.min(queryCount, deferredCount)));
      answerCount += countAnswers(call.read());
    }
    assertThat(answerCount).isEqualTo(requestCount * queryCount);

    call.write(requestFactory.apply(4 * queryCount));
    SessionResponse fullResponse = call.read();
    assertThat(countAnswers(fullResponse)).isBetween(1, 4 * queryCount - 1);
  }

  /** The SDK repeats a query that is {@code UNAVAILABLE}, and fails it for any other code. */
  private static int countAnswers(SessionResponse response) {
    List<QueryOutcome> outcomes = response.getQuery().getOutcomesList();
    List<QueryOutcome> deferred = outcomes.stream().filter(QueryOutcome::hasFailure).toList();
    assertThat(deferred)
        .allMatch(outcome -> outcome.getFailure().getCode() == Failure.Code.UNAVAILABLE);
    return outcomes.size() - deferred.size();
  }

  @Test
  void reportsNoStatusBelowThePublishedHeight() throws Exception {
    ledger.publishHeight(1);
    SessionResponse response =
        sendRequest(SessionRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()));
    assertThat(response.hasStatus()).isTrue();
    assertThat(response.getHeight()).isEqualTo(1);
  }

  @Test
  void notificationWithinAGroupOfBlocksIsNotBelowAnEarlierAnswer() throws Exception {
    StatusRequest.Builder watch = StatusRequest.newBuilder().setWatch(true);
    watch
        .addTransactionsBuilder()
        .setTransactionId(new Hash(1, 0, 0, 0).toByteString())
        .setExpiryHeight(1);
    sendRequest(SessionRequest.newBuilder().setStatus(watch));
    ledger.publishHeight(2);
    assertThat(
            sendRequest(SessionRequest.newBuilder().setQuery(QueryRequest.getDefaultInstance()))
                .getHeight())
        .isEqualTo(2);
    ledger.announceBlock(1);
    assertThat(responses.take().getHeight()).isEqualTo(2);
  }

  @Test
  void peerWithoutAReadLeaseExecutesNothingForItsClientsButReportsStatuses() throws Exception {
    ledger.hasReadLease = false;

    assertThat(
            sendRequest(SessionRequest.newBuilder().setEndorse(EndorseRequest.getDefaultInstance()))
                .getFailure()
                .getMessage())
        .contains("may have missed a revocation");
    assertThat(
            sendRequest(SessionRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .hasFailure())
        .isFalse();
  }

  @Test
  void peerWithoutAReadLeaseReturnsNoResultToAnotherOrganization() throws Exception {
    ledger.hasReadLease = false;
    try (Transport foreignTransport =
        new ClusterDirectory(directory)
            .loadOrganization(configuration.getOrganizationName(2))
            .openTransport(() -> configuration)) {
      var session =
          SessionServiceGrpc.newBlockingV2Stub(foreignTransport.getChannel(context.getNodeId()))
              .withWaitForReady()
              .openSession();
      for (ByteString leafHash : List.of(ByteString.EMPTY, new Hash(1, 0, 0, 0).toByteString())) {
        SessionRequest.Builder request = SessionRequest.newBuilder().setRequestId(1);
        request.getEndorseBuilder().addProposalsBuilder().setExpectedLeafHash(leafHash);
        session.write(request.build());

        assertThat(session.read().getFailure().getMessage().contains("missed a revocation"))
            .isEqualTo(leafHash.isEmpty());
      }
    }
  }

  @Test
  void peerThatCatchesUpReportsNoHeight() throws Exception {
    var request = SessionRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    ledger.isReady = false;
    sendRequest(request);
    ledger.publishHeight(10_000);
    ledger.announceBlock(10_000);
    SessionResponse response = sendRequest(request);
    assertThat(response.getFailure().getCode()).isEqualTo(Failure.Code.UNAVAILABLE);
    assertThat(response.getHeight()).isZero();
  }

  @Test
  void unreadableStatusOfAWatchDoesNotStopTheCommit() throws Exception {
    StatusRequest.Builder watch = StatusRequest.newBuilder().setWatch(true);
    watch
        .addTransactionsBuilder()
        .setTransactionId(new Hash(1, 0, 0, 0).toByteString())
        .setExpiryHeight(1);
    sendRequest(SessionRequest.newBuilder().setStatus(watch));
    ledger.isStatusUnreadable = true;

    ledger.commitBlock();

    assertThat(responses.take().getStatus().getStatuses(0).getState())
        .isEqualTo(TransactionStatus.State.UNKNOWN);
  }

  @Test
  void notifiesVerdictAndExpiry() throws Exception {
    Hash decided = new Hash(1, 0, 0, 0);
    Hash expired = new Hash(2, 0, 0, 0);
    StatusRequest.Builder watch = StatusRequest.newBuilder().setWatch(true);
    watch.addTransactionsBuilder().setTransactionId(decided.toByteString()).setExpiryHeight(1);
    watch.addTransactionsBuilder().setTransactionId(expired.toByteString()).setExpiryHeight(1);
    assertThat(
            sendRequest(SessionRequest.newBuilder().setStatus(watch)).getStatus().getStatusesList())
        .extracting(TransactionStatus::getState)
        .containsOnly(TransactionStatus.State.PENDING);
    ledger.commitBlock(
        new CommittedTransaction(
            decided,
            7,
            ValidityFlag.READ_CONFLICT,
            0,
            ProposalView.parse(
                new Proposal(1, "clerk", 1, 0, List.of(), ByteString.EMPTY, 0, 1).encode()),
            null,
            /* hasPayments= */ false,
            /* inlineDelegation= */ null));
    assertThat(responses.take().getStatus().getStatusesList())
        .extracting(
            TransactionStatus::getTransactionId,
            TransactionStatus::getState,
            TransactionStatus::getIndex)
        .containsExactly(
            tuple(decided.toByteString(), TransactionStatus.State.DECIDED, 7),
            tuple(expired.toByteString(), TransactionStatus.State.EXPIRED, 0));
  }

  private Authorization signDelegation(
      String identity, SigningKey key, long identityVersion, long delegationExpiryMs) {
    var delegation =
        new Delegation(
            1,
            identity,
            identityVersion,
            SESSION_KEY.getVerifyingKey().getBytes(),
            delegationExpiryMs);
    return new Authorization.InlineDelegation(
        delegationExpiryMs,
        key.sign(SignatureDomain.DELEGATION, configuration.getNetworkId(), delegation.encode()));
  }

  /** The session also signs an ID that the request omits. */
  private EndorseRequest createDelegatedRequest(
      String identity, Authorization delegation, SigningKey sessionKey) {
    ByteString proposal = createReferenceCall(identity, FREE_REFERENCE);
    List<Hash> ids = List.of(new Hash(1, 2, 3, 4), computeId(proposal));
    return EndorseRequest.newBuilder()
        .addProposals(
            signProposal(proposal, sessionKey).toBuilder()
                .clearSignature()
                .setDelegation(delegation.encode()))
        .setSession(
            SessionSignature.sign(sessionKey, configuration.getNetworkId(), ids)
                .retainIds(ids, ids.getLast()::equals)
                .encode())
        .build();
  }

  /** Returns the empty string if the proposal is endorsed. */
  private String getRefusal(String identity, Authorization delegation, SigningKey sessionKey)
      throws Exception {
    EndorseResponse response =
        sendEndorseRequest(createDelegatedRequest(identity, delegation, sessionKey)).getEndorse();
    assertThat(response.hasRootSignature()).isNotEqualTo(response.getOutcomes(0).hasFailure());
    return response.getOutcomes(0).getFailure().getMessage();
  }

  private SessionResponse sendEndorseRequest(EndorseRequest request) throws Exception {
    return sendRequest(SessionRequest.newBuilder().setEndorse(request));
  }

  private static ByteString createReferenceCall(String identity, ByteString reference) {
    return Proposal.createReferenceCall(1, identity, reference, System.currentTimeMillis(), 10, 0)
        .encode();
  }

  private void assertRefused(
      SignedProposal proposal, Failure.Code expectedCode, String expectedMessage) throws Exception {
    EndorseResponse response = endorseProposals(proposal);
    assertThat(response.hasRootSignature()).isFalse();
    assertThat(response.getOutcomes(0).getFailure().getMessage()).contains(expectedMessage);
    assertThat(response.getOutcomes(0).getFailure().getCode()).isEqualTo(expectedCode);
  }

  private EndorseResponse endorseProposals(SignedProposal... proposals) throws Exception {
    return sendRequest(
            SessionRequest.newBuilder()
                .setEndorse(EndorseRequest.newBuilder().addAllProposals(List.of(proposals))))
        .getEndorse();
  }

  private SessionResponse sendRequest(SessionRequest.Builder request) throws Exception {
    requests.onNext(request.setRequestId(1).build());
    return responses.take();
  }

  private static ByteString createProposal(
      int organizationId, String identity, int functionId, long skewMs, String... arguments) {
    return new Proposal(
            organizationId,
            identity,
            0,
            functionId,
            Arrays.stream(arguments)
                .map(argument -> Optional.of(ByteString.copyFromUtf8(argument)))
                .toList(),
            ByteString.EMPTY,
            System.currentTimeMillis() + skewMs,
            10)
        .encode();
  }

  private SignedProposal signProposal(ByteString proposal, SigningKey key) {
    return SignedProposal.newBuilder()
        .setNonce(configuration.getNetworkId().toByteString())
        .setProposal(proposal)
        .setSignature(
            key.sign(SignatureDomain.PROPOSAL, configuration.getNetworkId(), computeId(proposal)))
        .build();
  }

  private SignedProposal signCancellation(String identity, SigningKey key) {
    ByteString proposal =
        createProposal(1, identity, REVOKE, -Duration.ofHours(1).toMillis(), "clerk");
    return signProposal(proposal, key).toBuilder().setIsCancellation(true).build();
  }

  private Hash computeId(ByteString proposal) {
    return Proposal.computeTransactionId(
        configuration.getNetworkId(), configuration.getNetworkId(), proposal);
  }

  private void putIdentity(String name, boolean isRevoked, long version) {
    ledger.state.put(
        StateKeys.createIdentityKey(1, name),
        new StateEntry(
            version,
            OrganizationSet.EMPTY,
            ClientRecord.newBuilder()
                .setPublicKey(CLERK_KEY.getVerifyingKey().getBytes())
                .setIsRevoked(isRevoked)
                .build()
                .toByteString()));
  }
}
