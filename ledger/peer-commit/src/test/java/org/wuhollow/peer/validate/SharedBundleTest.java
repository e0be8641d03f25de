package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.BAD_ENDORSEMENT;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.ValidityFlag;

/** A bundle of four delegated entries, of which entries 0 and 2 carry sessions. */
class SharedBundleTest {
  private static final List<TestTransaction> TRANSACTIONS =
      IntStream.range(0, 4)
          .mapToObj(
              number ->
                  new TestTransaction(number, 10)
                      .setDelegation(new Authorization.RecordedDelegation(1)))
          .toList();

  private static Bundle createBundle(TestChain chain) {
    chain.setUsesSessionRuns(true);
    return chain.endorse(TRANSACTIONS);
  }

  private static BundleEntry.Transaction getEntry(Bundle bundle, int index) {
    return (BundleEntry.Transaction) bundle.entries().get(index);
  }

  private static Bundle replaceSession(Bundle bundle, int index, ByteString session) {
    BundleEntry.Transaction entry = getEntry(bundle, index);
    List<BundleEntry> entries = new ArrayList<>(bundle.entries());
    entries.set(
        index,
        new BundleEntry.Transaction(
            entry.salt(), entry.proposal(), entry.authorization(), entry.result(), session));
    return new Bundle(entries, bundle.endorsements());
  }

  private static List<ValidityFlag> validate(int rulesVersion, UnaryOperator<Bundle> change)
      throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(rulesVersion);
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      chain.appendBundles(List.of(change.apply(createBundle(chain)).encode()));
      ledger.catchUp();
      return StoredTransaction.decodeAll(ledger.get().readBlock(1)).stream()
          .map(StoredTransaction::flag)
          .toList();
    }
  }

  @Test
  void needsRulesVersion4() throws Exception {
    assertThat(validate(4, bundle -> bundle)).containsOnly(VALID);
    assertThat(validate(3, bundle -> bundle)).containsOnly(MALFORMED);
  }

  @Test
  void endorsementsBindEachEntryToItsSession() throws Exception {
    assertThat(validate(4, bundle -> replaceSession(bundle, 2, getEntry(bundle, 0).session())))
        .containsOnly(BAD_ENDORSEMENT);
    assertThat(validate(4, bundle -> replaceSession(bundle, 2, ByteString.EMPTY)))
        .containsOnly(BAD_ENDORSEMENT);
  }

  @Test
  void everyDelegatedEntryHasExactlyOneSession() throws Exception {
    assertThat(validate(4, bundle -> replaceSession(bundle, 0, ByteString.EMPTY)))
        .containsOnly(MALFORMED);
    assertThat(
            validate(
                4,
                bundle ->
                    new Bundle(
                        bundle.entries(),
                        bundle.endorsements(),
                        SessionSignature.decode(2, getEntry(bundle, 0).session()))))
        .containsOnly(MALFORMED);
  }

  @Test
  void extractedSessionProvesOneTransaction() {
    var chain = new TestChain();
    Hash networkId = chain.getGenesis().getNetworkId();
    Bundle bundle = Bundle.decode(createBundle(chain).encode());

    for (TestTransaction transaction : TRANSACTIONS) {
      Hash id = chain.computeId(transaction);
      SessionSignature session = bundle.extractSession(networkId, id);
      assertThat(
              chain
                  .getSessionKey()
                  .getVerifyingKey()
                  .verify(
                      SignatureDomain.SESSION,
                      networkId,
                      session.computeIdsDigest(List.of(id)),
                      session.signature()))
          .isTrue();
    }
  }
}
