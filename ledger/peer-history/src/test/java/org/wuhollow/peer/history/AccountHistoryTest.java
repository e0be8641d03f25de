package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.fixture.PaymentChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.history.fixture.TestHistory;

/** Member 1's postings and balances, against the sums that the payments' generator records. */
class AccountHistoryTest {
  private static final List<String> ACCOUNTS = List.of("1/a", "1/b", "2/c");

  @TempDir private Path directory;
  private final PaymentChain payments = new PaymentChain();
  private final Random random = new Random(1);
  private final Keyring keyring = payments.createKeyring(1);
  private TestLedger ledger;
  private TestHistory history;
  private long openingHeight;

  @BeforeEach
  void openAccounts() throws Exception {
    ACCOUNTS.forEach(account -> payments.addPublicPayment("2/bank", account, 100));
    payments.appendBlock();
    openingHeight = payments.getChain().getHeight();
    ledger = TestLedger.openInMemory(payments.getChain());
    history = new TestHistory(ledger, directory, (_, _) -> BatchIndexer.of(Indexer.NONE));
    history.setSecrets(
        keyring,
        (state, key) ->
            Optional.of(
                payments.getExpectedSum(
                    StateKeys.getContractKey(key).toStringUtf8().substring("owned/".length()),
                    state.getHeight())));
    commitPayments(10);
  }

  @AfterEach
  void closeLedger() throws IOException {
    history.close();
    ledger.close();
  }

  @Test
  void balancesAndPostingsAreExactAtEveryHeight() throws Exception {
    history.awaitHead();
    commitPayments(10);

    assertExactFrom(openingHeight);
    assertThat(findBalance("1/a", openingHeight - 1)).isEmpty();
    assertThat(
            history.<Boolean>readView(
                openingHeight, view -> view.findAccount(createKey("2/c")).isEmpty()))
        .isTrue();
  }

  @Test
  void historyThatStartsAtALaterStateHasTheEarlierPaymentsInItsBalances() throws Exception {
    long firstHeight = ledger.get().getHeight();
    history.setFirstHeight(firstHeight);
    history.awaitHead();
    commitPayments(10);

    assertExactFrom(firstHeight);
  }

  @Test
  void laggingHistoryThatStartsAtALaterStateHasExactBalances() throws Exception {
    long firstHeight = ledger.get().getHeight();
    history.setFirstHeight(firstHeight);
    history.awaitHead();
    commitPayments(3);
    history.awaitHead();
    history.stopFollowing();

    for (int roundIndex = 0; roundIndex < 2; roundIndex++) {
      commitPayments(5);
      for (long height = firstHeight; height <= firstHeight + 3; height++) {
        assertThat(findBalance("1/a", height)).contains(payments.getExpectedSum("1/a", height));
        assertThat(findBalance("1/b", height)).contains(payments.getExpectedSum("1/b", height));
      }
    }
  }

  @Test
  void paymentsForAMissingKeyCountOnceItArrives() throws Exception {
    long lastReadableHeight = ledger.get().getHeight();
    EncryptionKey key = payments.rotateKey(1);
    payments.addPayment("1/b", "1/a", 5);
    commitPayments(10);

    assertThat(findBalance("1/a", lastReadableHeight))
        .contains(payments.getExpectedSum("1/a", lastReadableHeight));
    assertThatThrownBy(() -> findBalance("1/a", ledger.get().getHeight()))
        .isInstanceOf(MissingKeyException.class);

    keyring.addKey(key);
    commitPayments(5);
    assertExactFrom(openingHeight);
  }

  @Test
  void paymentThatNeverDecryptsMakesOnlyItsAccountUnavailable() throws Exception {
    payments.addUnreadablePayment("2/c", "1/a");
    commitPayments(3);
    long height = ledger.get().getHeight();

    assertThatThrownBy(() -> findBalance("1/a", height))
        .hasMessageContaining("cannot tell the balance of owned/1/a");
    assertThat(findBalance("1/b", height)).contains(payments.getExpectedSum("1/b", height));
  }

  private void commitPayments(int blockCount) throws Exception {
    for (int block = 0; block < blockCount; block++) {
      for (int index = 0; index < 4; index++) {
        payments.addPayment(
            ACCOUNTS.get(random.nextInt(3)),
            ACCOUNTS.get(random.nextInt(3)),
            1 + random.nextLong(Long.MAX_VALUE - 1));
      }
      payments.addInvalidPayment("1/a", "1/b", 7);
      payments.appendBlock();
    }
    ledger.catchUp();
  }

  private void assertExactFrom(long firstHeight) {
    for (String account : List.of("1/a", "1/b")) {
      for (long height = firstHeight; height <= ledger.get().getHeight(); height++) {
        BigInteger expected = payments.getExpectedSum(account, height);
        assertThat(findBalance(account, height)).as("%s at %d", account, height).contains(expected);
        List<AccountHistory.Entry> entries = listEntries(account, firstHeight, height, false);
        BigInteger balance = payments.getExpectedSum(account, firstHeight);
        for (AccountHistory.Entry entry : entries) {
          balance = balance.add(entry.units());
          assertThat(entry.units().signum()).isNotZero();
          assertThat(entry.balance()).isEqualTo(balance);
        }
        assertThat(balance).isEqualTo(expected);
        assertThat(listEntries(account, firstHeight, height, true)).isEqualTo(entries.reversed());
      }
    }
  }

  private Optional<BigInteger> findBalance(String account, long height) {
    return history.readView(
        height, view -> view.findAccount(createKey(account)).orElseThrow().findBalance(height));
  }

  private List<AccountHistory.Entry> listEntries(
      String account, long lowHeight, long height, boolean isNewestFirst) {
    return history.readView(
        height,
        view -> {
          List<AccountHistory.Entry> entries = new ArrayList<>();
          view.findAccount(createKey(account))
              .orElseThrow()
              .visitEntries(lowHeight, height, null, isNewestFirst, entries::add);
          return entries;
        });
  }

  private static ByteString createKey(String account) {
    return ByteString.copyFromUtf8("owned/" + account);
  }
}
