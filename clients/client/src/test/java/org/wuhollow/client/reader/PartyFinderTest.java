package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ValidityFlag;

/** Member 6 leaves, and member 7 takes its name. */
class PartyFinderTest {
  private static final NetworkConfiguration GENESIS = TestConfigurations.GENESIS;
  private static final NetworkConfiguration WITHOUT_MEMBER =
      GENESIS.applyUpdate(
          TestConfigurations.signUpdate(
              GENESIS, next -> next.removeOrganizations(5).removePeers(11).removePeers(10)));
  private static final NetworkConfiguration WITH_NAMESAKE =
      WITHOUT_MEMBER.applyUpdate(
          TestConfigurations.signUpdate(
              WITHOUT_MEMBER,
              next ->
                  next.setNextOrganizationId(8)
                      .addOrganizations(
                          GENESIS.findOrganization(6).toBuilder()
                              .setId(7)
                              .setAdminKeys(
                                  0,
                                  TestConfigurations.createKey(1_007)
                                      .getVerifyingKey()
                                      .getBytes()))));

  @Test
  void customerEventNamesAFormerMemberByItsIdOnceItsNameIsReused() {
    assertThat(findParties(GENESIS, WITH_NAMESAKE)).containsOnly("member3", "6", "6/ann");
    assertThat(findParties(WITHOUT_MEMBER, WITH_NAMESAKE)).containsOnly("member3", "6", "6/ann");
  }

  @Test
  void customerEventKeepsANameThatMeansTheSameMember() {
    assertThat(
            List.of(
                findParties(GENESIS, WITHOUT_MEMBER), findParties(WITH_NAMESAKE, WITH_NAMESAKE)))
        .containsOnly(Set.of("member3", "member6", "member6/ann"));
  }

  @Test
  void filterNamesAFormerMemberByItsIdOnlyOnceItsNameIsReused() {
    EventFilter filter = EventFilter.ALL.withParties(Set.of("6")).withCustomers(Set.of("6/ann"));

    assertThatCode(() -> filter.checkNames(WITH_NAMESAKE)).doesNotThrowAnyException();
    assertThatThrownBy(() -> filter.checkNames(WITHOUT_MEMBER))
        .hasMessageContaining("unknown organization");
  }

  /** Returns the parties of member 3's event for member6/ann in a block of {@code original}. */
  @SuppressWarnings("NullAway") // A transaction without changes needs no peer.
  private static Set<String> findParties(
      NetworkConfiguration original, NetworkConfiguration current) {
    var event =
        new Event(ByteString.copyFromUtf8("customer"), ByteString.copyFromUtf8("\"member6/ann\""));
    var entry =
        new BundleEntry.Transaction(
            ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
            new Proposal(3, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 9).encode(),
            ByteString.copyFrom(new byte[VerifyingKey.SIGNATURE_BYTES]),
            new TransactionResult(
                    1,
                    0,
                    OrganizationSet.of(3),
                    List.of(),
                    List.of(),
                    List.of(event),
                    ByteString.EMPTY)
                .encode());
    var records = new RecordDecoders(() -> current);
    var decoder = new TransactionDecoder(original, 1, 1, records);
    var subject =
        new PartyFinder.Subject(
            decoder,
            decoder
                .decodePublic(List.of(new StoredTransaction(0, ValidityFlag.VALID, entry)))
                .getFirst());
    return new PartyFinder(records).findParties(List.of(subject), null).getFirst().names;
  }
}
