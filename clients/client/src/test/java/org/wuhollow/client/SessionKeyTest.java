package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Versions;

/** The fake peers verify each delegation and session signature. */
class SessionKeyTest extends SimulatedClientTest {
  private int operationCount;

  /** Commits ten operations at once, and returns the kind of authorization of the last entry. */
  private int commitBundle(ClientIdentity identity) {
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      Map<String, String> arguments =
          Map.of("key", "k" + operationCount++, "guard", count % 2 == 0 ? "2" : "4");
      futures.add(
          network.submit(client, Operation.of(identity, "counter", "increment", arguments)));
    }
    assertAllCommitted(futures.stream().map(loop::await).toList(), 100);
    var entry = (BundleEntry.Transaction) ledger.orderedBundles.getLast().entries().getLast();
    return entry.authorization().getKind();
  }

  private int commitBundle() {
    return commitBundle(FakeNetwork.IDENTITY);
  }

  private void recordDelegation() {
    assertThat(commitBundle()).isEqualTo(Authorization.DIRECT);
    assertThat(commitBundle()).isEqualTo(Authorization.INLINE_DELEGATION);
    assertThat(commitBundle()).isEqualTo(Authorization.RECORDED_DELEGATION);
  }

  @Test
  void signsLoneOperationDirectly() {
    recordDelegation();
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    assertThat(ledger.orderedBundles.getLast().session()).isNull();
  }

  @Test
  void renewsDelegationBeforeItExpires() {
    recordDelegation();
    loop.advanceTime(Duration.ofMinutes(45).toMillis());
    assertThat(commitBundle()).isEqualTo(Authorization.INLINE_DELEGATION);
    assertThat(commitBundle()).isEqualTo(Authorization.RECORDED_DELEGATION);
    assertThat(network.getPeer(11).proposalCount).isEqualTo(operationCount);
  }

  @Test
  void startsOverWhenTheIdentityChanges() {
    recordDelegation();
    ledger.identityVersion = Versions.of(ledger.height, 0);
    recordDelegation();
  }

  @Test
  void signsDirectlyForAnEndorserThatLacksTheDelegationsBlock() {
    recordDelegation();
    network.getPeer(21).lacksOldBlocks = true;
    assertThat(commitBundle()).isEqualTo(Authorization.DIRECT);
    assertThat(commitBundle()).isEqualTo(Authorization.INLINE_DELEGATION);
  }

  @Test
  void anotherKeyCannotUseTheDelegationOfItsName() {
    recordDelegation();
    var impostor = new ClientIdentity(FakeNetwork.IDENTITY.name(), TestConfigurations.createKey(1));
    assertThat(commitBundle(impostor)).isEqualTo(Authorization.DIRECT);
  }

  @Test
  void adminNeverDelegates() {
    var admin = new ClientIdentity(ClientIdentity.ADMIN_NAME, FakeNetwork.IDENTITY.signingKey());
    commitBundle(admin);
    assertThat(commitBundle(admin)).isEqualTo(Authorization.DIRECT);
  }

  @Test
  void sessionStaysVerifiableWithoutRejectedAndSlowTransactions() {
    recordDelegation();
    network.getPeers(6).forEach(peer -> peer.latencyMs = 200);
    List<CompletableFuture<Outcome>> futures =
        Stream.of("2", "6", "4", "6", "2")
            .map(guard -> client.submit(createIncrement("k" + operationCount++, "guard", guard)))
            .toList();
    runExpecting(Outcome.Rejected.class, createIncrement("a", "refusal", "no"));
    assertThat(futures.stream().map(loop::await)).hasOnlyElementsOfType(Outcome.Committed.class);
    assertThat(ledger.orderedBundles.getLast().session().omittedIds()).hasSize(4);
  }

  @Test
  void cancelsDelegatedTransactionsOnTimeout() {
    recordDelegation();
    network
        .getOrderers()
        .forEach(orderer -> orderer.ordersBundle = bytes -> Bundle.decode(bytes).session() == null);
    List<CompletableFuture<Outcome>> futures =
        IntStream.range(0, 10)
            .mapToObj(index -> client.submit(createIncrement("a" + index)))
            .toList();
    assertThat(futures.stream().map(loop::await)).hasOnlyElementsOfType(Outcome.Refused.class);
  }
}
