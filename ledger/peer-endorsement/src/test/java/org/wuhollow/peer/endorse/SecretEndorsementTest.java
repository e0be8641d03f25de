package org.wuhollow.peer.endorse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.contract.SandboxedWallet;
import org.wuhollow.peer.contract.WalletContract;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.ArgumentOpening;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.ExpectedFailure;
import org.wuhollow.transport.Budget;

/** Member 3 is the bank of members 1 and 2, and member 4 is a rival. */
@ParameterizedClass(name = "installed: {0}")
@ValueSource(booleans = {false, true})
class SecretEndorsementTest {
  private static final int CONTRACT_ID = TestChain.CONTRACT_ID;
  private static final Hash TRANSACTION_ID = new Hash(1, 2, 3, 4);

  private record Request(Proposal proposal, List<ArgumentOpening> openings) {}

  private final FakeSnapshot snapshot = new FakeSnapshot();
  @Parameter boolean isInstalled;
  private ContractRuntime runtime;
  private int valueKeyCount;
  private Optional<BigInteger> paymentSum = Optional.of(BigInteger.valueOf(500));

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    Genesis.Builder genesis = TestChain.createGenesis();
    Configuration.Builder configuration = genesis.getConfigurationBuilder();
    configuration
        .getOrganizationsBuilderList()
        .forEach(
            member ->
                member
                    .clearEncryptionKeys()
                    .addEncryptionKeys(createKey(member.getId()).getPublicKey()));
    configuration.setContracts(
        CONTRACT_ID,
        ContractDefinitions.create(
            CONTRACT_ID,
            new WalletContract().getDescriptor(),
            configuration.getOrganizationsList()));
    snapshot.configuration = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
    for (String account : List.of("cash/3/1", "cash/3/2")) {
      snapshot.putValue(StateKeys.create(CONTRACT_ID, account), 7, IntegerValues.encode(1_000));
    }
    runtime =
        isInstalled
            ? new SandboxedWallet(directory)
            : new BundledContracts(List.of(new WalletContract()));
  }

  @AfterEach
  void stopProcess() {
    if (runtime instanceof SandboxedWallet wallet) {
      wallet.close();
    }
  }

  @Test
  void readersAndRivalComputeTheCreatorsPayment() {
    Request request = createRequest(1, "pay", "15.00", "23", "cash/3/1", "cash/3/2");

    ProposalRun.EncodedResult own = runAtCreator(request);

    assertAllMembersAgree(request, own);
    TransactionResult result = TransactionResult.decode(request.proposal(), own.bytes());
    assertThat(result.requiredOrganizations().toList()).containsExactly(1, 2, 3);
    assertThat(describeKeys(result)).containsExactly("cash-debit/3/1 changed", "cash/3/2 changed");
    assertThat(result.secrets().payments())
        .containsExactly(
            new Payment(0, 0, List.of(new Payment.Leg(0, true), new Payment.Leg(1, false))));
    SecretValue amount = result.secrets().findArgument(0).orElseThrow();
    assertThat(createKeyring(3).openAmount(snapshot.configuration, amount)).hasValue(1_500);
    assertThat(createKeyring(4).openAmount(snapshot.configuration, amount)).isEmpty();
  }

  @Test
  void overdraftIsRecordedForTheCreatorAloneAndDependsOnCredits() {
    Request request = createRequest(1, "pay", "15.01", "23", "cash/3/1", "cash/3/2");

    ProposalRun.EncodedResult own = runAtCreator(request);

    assertThat(own.result().kind()).isEqualTo(ResultKind.REJECTION);
    assertThat(own.rejectionMessage()).isEqualTo("holds 1500, needs 1501 (amounts as of height 0)");
    assertThat(describeKeys(own.result())).containsExactly("cash/3/1 read");
    assertThat(SecretValue.decode(own.result().returnValue()).header().listReaderIds())
        .containsExactly(1);
    assertThat(own.result().secrets().findArgument(0).orElseThrow().header().listReaderIds())
        .containsExactly(1);
    assertAllMembersAgree(request, own);
    paymentSum = Optional.of(BigInteger.TEN.pow(17));
    assertThat(
            runAtCreator(
                    createRequest(1, "pay", "92233720368547758.07", "23", "cash/3/1", "cash/3/2"))
                .bytes()
                .size())
        .isEqualTo(own.bytes().size());
  }

  @Test
  void bankRefusesAnOverdraftThatTheCreatorEndorsed() {
    Request request = createRequest(1, "pay", "15", "23", "cash/3/1", "cash/3/2");
    ByteString forwarded = runAtCreator(request).forwardedValues();
    paymentSum = Optional.of(BigInteger.valueOf(499));

    assertRefusal(
        () -> runAt(3, request, forwarded, false),
        Failure.Code.REJECTED,
        "a check of secret amounts fails");
  }

  @Test
  void guardNamesNoAmountOfAnAccountThatTheCreatorMayNotRead() {
    Request request = createRequest(1, "pay", "20", "23", "cash/3/2", "cash/3/1");
    ProposalRun.EncodedResult own = runAtCreator(request);

    assertThat(own.result().kind()).isEqualTo(ResultKind.EXECUTION);
    assertRefusal(
        () -> runAt(3, request, own.forwardedValues(), false),
        Failure.Code.FUNDS_UNAVAILABLE,
        "insufficient funds in cash member3/member2");
  }

  @Test
  @ExpectedFailure("A payer finds the balance of an account that it debits by repeated attempts.")
  void answersOfTheBankDoNotSingleOutAForeignBalance() {
    long minUnits = 0;
    long maxUnits = 1 << 20;
    while (minUnits < maxUnits) {
      long units = (minUnits + maxUnits + 1) / 2;
      Request request =
          createRequest(
              1, "pay", BigDecimal.valueOf(units, 2).toString(), "23", "cash/3/2", "cash/3/1");
      ByteString forwarded = runAtCreator(request).forwardedValues();
      if (catchThrowable(() -> runAt(3, request, forwarded, false)) == null) {
        minUnits = units;
      } else {
        maxUnits = units - 1;
      }
    }

    assertThat(minUnits).isNotEqualTo(1_500);
  }

  /** The caller's member chooses both, and the bank decrypts and evaluates them. */
  @Test
  void bankEndorsesOrRefusesMutatedProposalsAndForwardedValues() {
    var mutator = new ByteMutator(new Random(1));
    for (Request request :
        List.of(
            createPayment("1"),
            joinRequests(createPayment("1"), createPayment("2")),
            createPayment("99"))) {
      ByteString forwarded = runAtCreator(request).forwardedValues();

      assertThat(
              mutator.countRefusals(
                  forwarded,
                  150,
                  mutated -> runAt(3, request, mutated, true),
                  RequestFailure.class))
          .isPositive();
      assertThat(
              mutator.countRefusals(
                  request.proposal().encode(),
                  150,
                  mutated -> {
                    Proposal proposal = FunctionRunner.decodeProposal(mutated);
                    // The authenticator refuses any other creator.
                    if (proposal.organizationId() == 1) {
                      runAt(3, new Request(proposal, List.of()), forwarded, true);
                    }
                  },
                  RequestFailure.class))
          .isPositive();
    }
  }

  @Test
  void unknownBalanceIsNoRejection() {
    paymentSum = Optional.empty();

    assertRefusal(
        () -> runAtCreator(createRequest(1, "pay", "1", "23", "cash/3/1", "cash/3/2")),
        Failure.Code.UNAVAILABLE,
        "the peer cannot tell the balance of cash/3/1; its /status names the cause");
  }

  @Test
  void readerRefusesAValueThatItCannotDecrypt() {
    Request request = createRequest(1, "pay", "1", "23", "cash/3/1", "cash/3/2");
    byte[] forwarded = runAtCreator(request).forwardedValues().toByteArray();
    forwarded[forwarded.length - 1] ^= 1;

    assertRefusal(
        () -> runAt(3, request, ByteString.copyFrom(forwarded), false),
        Failure.Code.REJECTED,
        "argument amount does not decrypt to an amount in its range");
    assertRefusal(
        () -> runAt(4, request, ByteString.EMPTY, false),
        Failure.Code.RESULT_MISMATCH,
        "member4 expects other readers or keys for secret value 0");
  }

  @Test
  void paymentNeedsItsGuardsAsReaders() {
    assertThat(
            runAtCreator(createRequest(1, "pay", "1", "3", "cash/3/1", "cash/3/2"))
                .rejectionMessage())
        .isEqualTo(
            "account cash/3/2 must have guards, and all must be readers of its payment"
                + " (amounts as of height 0)");
  }

  @Test
  void malformedAmountIsRejectedByName() {
    for (String text : List.of("5.000", "0", "-1", "1e3", "92233720368547758.08")) {
      assertThat(
              runAtCreator(createRequest(1, "pay", text, "23", "cash/3/1", "cash/3/2"))
                  .rejectionMessage())
          .startsWith(
              "argument amount is '" + text + "', but must be a number with at most 2 decimals");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "'", " ", "\u202f"})
  void sizeOfARejectionDoesNotShowTheGroupsOfAMalformedAmount(String separator) {
    assertThat(
            IntStream.rangeClosed(1, 5)
                .mapToObj(groupCount -> "1" + (separator + "000").repeat(groupCount))
                .map(text -> createRequest(1, "pay", text, "23", "cash/3/1", "cash/3/2"))
                .map(request -> runAtCreator(request).bytes().size())
                .distinct())
        .hasSize(1);
  }

  @Test
  void storedValuesAreComparedAndShownOnlyForTheirReaders() {
    Request quote = createRequest(1, "quote_half", "0.05", "2", "007");
    ProposalRun.EncodedResult quoted = runAtCreator(quote);
    assertAllMembersAgree(quote, quoted);
    quoted
        .result()
        .keys()
        .forEach(
            key -> snapshot.putValue(key.stateKey(), 9, ((Change.Write) key.change()).value()));

    assertThat(IntStream.rangeClosed(1, 4).mapToObj(this::describeState))
        .containsExactly("3 007 1500", "3 007 null", "null null 1500", "null null null");
    assertThat(
            runAtCreator(createRequest(2, "accept_quote", "0.03", ""))
                .result()
                .requiredOrganizations()
                .toList())
        .containsExactly(1, 2);
    assertThat(runAtCreator(createRequest(2, "accept_quote", "0.02", "1")).rejectionMessage())
        .isEqualTo("the quote is 3");
    for (String guess : List.of("0.02", "0.03")) {
      assertThat(runAtCreator(createRequest(4, "accept_quote", guess, "12")).rejectionMessage())
          .isEqualTo("the call uses an amount that the caller's member may not read");
    }
    assertThatThrownBy(() -> runAtCreator(createRequest(1, "peek_quote")))
        .hasMessageContaining("transaction peek_quote may not read a secret");
  }

  @Test
  void rejectionFlagNeverYieldsAnExecution() {
    runAtCreator(createRequest(1, "quote_half", "10", "2", "note"))
        .result()
        .keys()
        .forEach(
            key -> snapshot.putValue(key.stateKey(), 9, ((Change.Write) key.change()).value()));
    ByteString flagWithoutValues = ByteString.copyFrom(new byte[] {1, 0, 0});
    Request noteRequest = createRequest(1, "set_note", "text", "2");
    ByteString recordValues =
        runAtCreator(createRequest(1, "accept_quote", "text", "2")).forwardedValues();

    for (boolean recordsRejection : List.of(false, true)) {
      assertRefusal(
          () -> runAt(2, createRequest(1, "double_quote"), flagWithoutValues, recordsRejection),
          Failure.Code.RESULT_MISMATCH,
          "the calls do not reject at this peer");
      assertRefusal(
          () -> runAt(2, noteRequest, recordValues, recordsRejection),
          Failure.Code.RESULT_MISMATCH,
          "the calls do not reject at this peer");
    }
  }

  @ParameterizedTest
  @CsvSource({"return, 100000, 2", "event, 100000, 2", "write, 100000, 2", "payments, 9000, 9"})
  void atomicTransactionStopsOnceItsOutputsExceedTheLimit(
      String kind, String size, int expectedIndex) {
    var requests = new Request[AtomicCalls.MAX_CALL_COUNT];
    Arrays.fill(requests, createRequest(1, "produce_output", kind, size));

    assertThat(runAtCreator(joinRequests(requests)).rejectionMessage())
        .startsWith("operations[" + expectedIndex + "] (produce_output): the calls so far ")
        .contains("max_transaction_bytes is 262144");
  }

  @Test
  void atomicTransactionCanFillTheLimit() {
    Request request = createRequest(1, "produce_output", "return", "131000");

    assertThat(runAtCreator(joinRequests(request, request)).result().kind())
        .isEqualTo(ResultKind.EXECUTION);
  }

  @Test
  void plainTextOfASecretParameterIsNeverRecorded() {
    Proposal proposal = createRequest(1, "accept_quote", "1", "2").proposal();
    var request =
        new Request(
            proposal.withArguments(List.of(Optional.of(ByteString.copyFromUtf8("1")))), List.of());

    assertRefusal(
        () -> runAtCreator(request),
        Failure.Code.INVALID_REQUEST,
        "argument amount must be secret under configuration 0");
  }

  @Test
  void requestTagDependsOnTheTextButNotOnTheValueKey() {
    Function<String, ByteString> tagger =
        amount ->
            runAtCreator(createRequest(1, "pay", amount, "23", "cash/3/1", "cash/3/2"))
                .result()
                .secrets()
                .requestTag();

    assertThat(tagger.apply("1"))
        .hasSize(8)
        .isEqualTo(tagger.apply("1"))
        .isNotEqualTo(tagger.apply("2"));
  }

  @Test
  void atomicPaymentsShareOneBalanceCheck() {
    Request request = joinRequests(createPayment("10.00"), createPayment("5.00"));

    ProposalRun.EncodedResult own = runAtCreator(request);

    assertAllMembersAgree(request, own);
    assertThat(describeKeys(own.result()))
        .containsExactly("cash-debit/3/1 changed", "cash/3/2 changed");
    assertThat(own.result().listCalls(request.proposal()))
        .extracting(
            ExecutedCall::operationIndex, ExecutedCall::keyIndexes, ExecutedCall::paymentCount)
        .containsExactly(tuple(0, List.of(0, 1), 1), tuple(1, List.of(0, 1), 1));
    ProposalRun bankRun = createRun(3, request, own.forwardedValues(), true);
    assertThat(bankRun.listOutflows(bankRun.computeResult().result()))
        .extracting(Reservations.Outflow::units)
        .containsExactly(BigInteger.valueOf(1_500));
  }

  @Test
  void debitSeesTheOpeningBalanceThatItsTransactionWrote() {
    paymentSum = Optional.of(BigInteger.ZERO);
    Request opening = createRequest(1, "open_and_withdraw", "100", "0", "0");
    Request debit = createRequest(1, "open_and_withdraw", "0", "0", "60");
    Request covered = joinRequests(opening, debit);
    ProposalRun.EncodedResult own = runAtCreator(covered);

    assertThat(own.result().kind()).isEqualTo(ResultKind.EXECUTION);
    assertAllMembersAgree(covered, own);
    assertThat(runAtCreator(joinRequests(opening, debit, debit)).rejectionMessage())
        .startsWith("operations[2] (open_and_withdraw): holds 40 ");
    assertThat(
            runAtCreator(createRequest(1, "open_and_withdraw", "-100", "60", "60"))
                .rejectionMessage())
        .startsWith("holds -40 ");
  }

  @Test
  void atomicOverdraftNamesItsOperationAndDependsOnCredits() {
    ProposalRun.EncodedResult own =
        runAtCreator(joinRequests(createPayment("10.00"), createPayment("5.01")));

    assertThat(own.rejectionMessage())
        .isEqualTo("operations[1] (pay): holds 500, needs 501 (amounts as of height 0)");
    assertThat(describeKeys(own.result())).contains("cash/3/1 read");
    assertThat(own.result().secrets().values())
        .extracting(value -> value.secret().header().listReaderIds())
        .containsExactly(List.of(1), List.of(1));
  }

  /** After another debit of the account, the first operation could be the one that fails. */
  @Test
  void contendedRejectionDependsOnTheDebitsThatHavePassed() {
    ProposalRun.EncodedResult own =
        runAtCreator(joinRequests(createPayment("10.00"), createPayment("5.01")));

    assertThat(describeKeys(own.result())).contains("cash-debit/3/1 read");
    assertThat(describeKeys(runAtCreator(createPayment("15.01")).result()))
        .contains("cash/3/1 read")
        .doesNotContain("cash-debit/3/1 read");
  }

  @Test
  void guardsReproduceARejectionAfterPassedSecretChecks() {
    Request request =
        joinRequests(
            createRequest(1, "pay", "1", "23", "cash/3/2", "cash/3/1"), createPayment("16.01"));
    ProposalRun.EncodedResult own = runAtCreator(request);

    assertThat(own.rejectionMessage()).startsWith("operations[1] (pay): holds 1600, needs 1601");
    assertAllMembersAgree(request, own);
  }

  @Test
  void passedCallCountOfTheCallerNeverYieldsAnExecution() {
    ByteString allPassed = ByteString.copyFrom(new byte[] {1, 0, 0, 99});

    for (Request request :
        List.of(createPayment("99"), joinRequests(createPayment("99"), createPayment("99")))) {
      assertThatThrownBy(() -> runAt(3, request, allPassed, true))
          .isInstanceOf(RequestFailure.class);
    }
    assertRefusal(
        () -> runAt(3, createRequest(1, "open_and_withdraw", "1", "0", "100"), allPassed, true),
        Failure.Code.RESULT_MISMATCH,
        "the calls do not reject at this peer");
  }

  @ParameterizedTest
  @CsvSource({"cash/3/1, cash/3/2,", "cash/3/2, cash/3/1, 1000"})
  void publicMaximumLimitsOnlyTheReservationsOfANonGuard(
      String from, String to, BigInteger expectedLimit) {
    Request request = createRequest(1, "pay_up_to_ten", "6", "23", from, to);
    ProposalRun bankRun = createRun(3, request, runAtCreator(request).forwardedValues(), true);

    assertThat(bankRun.listOutflows(bankRun.computeResult().result()))
        .extracting(Reservations.Outflow::foreignLimit)
        .containsExactly(expectedLimit);
  }

  @Test
  void atomicDebitsOfANonGuardShareTheirLimit() {
    Supplier<Request> payment =
        () -> createRequest(1, "pay_up_to_ten", "6", "23", "cash/3/2", "cash/3/1");

    assertThat(runAtCreator(joinRequests(payment.get(), payment.get())).rejectionMessage())
        .contains("debits of cash/3/2 together exceed their limit");
  }

  private Request createPayment(String amount) {
    return createRequest(1, "pay", amount, "23", "cash/3/1", "cash/3/2");
  }

  private static Request joinRequests(Request... requests) {
    List<FunctionCall> calls =
        Stream.of(requests).map(request -> request.proposal().listCalls().getFirst()).toList();
    return new Request(
        new Proposal(
            1,
            "admin",
            AtomicCalls.CONTRACT_ID,
            AtomicCalls.FUNCTION_ID,
            AtomicCalls.encodeArguments(calls),
            ByteString.EMPTY,
            0,
            1),
        Stream.of(requests).flatMap(request -> request.openings().stream()).toList());
  }

  private void assertAllMembersAgree(Request request, ProposalRun.EncodedResult own) {
    for (int id = 1; id <= TestChain.ORGANIZATION_COUNT; id++) {
      assertThat(runAt(id, request, own.forwardedValues(), true).bytes())
          .as("member %d", id)
          .isEqualTo(own.bytes());
    }
  }

  private static void assertRefusal(Runnable call, Failure.Code code, String message) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            RequestFailure.class, e -> assertThat(e.getFailure().getCode()).isEqualTo(code))
        .hasMessage(message);
  }

  private static List<String> describeKeys(TransactionResult result) {
    return result.keys().stream()
        .map(
            key ->
                StateKeys.getContractKey(key.stateKey()).toStringUtf8()
                    + (key.isRead() ? " read" : "")
                    + (key.change() != null ? " changed" : ""))
        .toList();
  }

  private String describeState(int memberId) {
    Proposal query = createRequest(memberId, "describe_state", "cash/3/1").proposal();
    return new String(
        CallEnvironment.runQuery(
            createRunner(memberId),
            snapshot,
            query,
            new Credential(0, List.of(), Set.of()),
            MemberControls.NONE),
        UTF_8);
  }

  private ProposalRun.EncodedResult runAtCreator(Request request) {
    return runAt(request.proposal().organizationId(), request, ByteString.EMPTY, true);
  }

  private ProposalRun.EncodedResult runAt(
      int memberId, Request request, ByteString forwarded, boolean recordsRejection) {
    return createRun(memberId, request, forwarded, recordsRejection).computeResult();
  }

  private ProposalRun createRun(
      int memberId, Request request, ByteString forwarded, boolean recordsRejection) {
    boolean isOwn = memberId == request.proposal().organizationId();
    SignedProposal signed =
        SignedProposal.newBuilder()
            .setProposal(request.proposal().encode())
            .addAllOpenings(isOwn ? request.openings() : List.of())
            .setSecrets(forwarded)
            .setRecordsRejection(recordsRejection)
            .setIsRejectionContended(recordsRejection)
            .build();
    var creator =
        new CredentialStore(new Budget(1 << 20))
            .loadCredential(snapshot, request.proposal().organizationId(), "admin");
    return new ProposalRun(
        createRunner(memberId),
        signed,
        new CallBatch.Call(request.proposal(), snapshot),
        TRANSACTION_ID,
        creator,
        isOwn);
  }

  private FunctionRunner createRunner(int memberId) {
    return new FunctionRunner(
        runtime, new MemberSecrets(createKeyring(memberId), (_, _) -> paymentSum));
  }

  private Request createRequest(int creatorId, String functionName, String... texts) {
    List<FunctionDefinition> functions =
        snapshot.configuration.findContract(CONTRACT_ID).getFunctionsList();
    int functionId =
        functions.stream().map(FunctionDefinition::getName).toList().indexOf(functionName);
    List<Optional<ByteString>> arguments = new ArrayList<>();
    List<ArgumentOpening> openings = new ArrayList<>();
    for (String text : texts) {
      var opening =
          new Opening(
              new Hash(++valueKeyCount, 0, 0, 0).toByteString().substring(0, 16),
              ByteString.copyFromUtf8(text));
      boolean isSecret =
          functions.get(functionId).getSecretParametersList().contains(arguments.size());
      arguments.add(Optional.of(isSecret ? opening.encodeArgument() : opening.text()));
      if (isSecret) {
        openings.add(opening.toMessage());
      }
    }
    return new Request(
        new Proposal(
            creatorId,
            "admin",
            CONTRACT_ID,
            functionId,
            arguments,
            ByteString.copyFromUtf8("r"),
            0,
            10,
            0),
        openings);
  }

  private static Keyring createKeyring(int memberId) {
    return new Keyring(memberId, List.of(createKey(memberId)));
  }

  private static EncryptionKey createKey(int memberId) {
    return EncryptionKey.fromSeed(new Hash(memberId, 0, 0, 0).toByteArray());
  }
}
