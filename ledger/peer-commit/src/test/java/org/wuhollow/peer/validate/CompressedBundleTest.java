package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.core.transaction.BundleCompression.compressBundle;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.CompressedBundle;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.BundleCompression;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.ValidityFlag;

class CompressedBundleTest {
  @ParameterizedTest
  @CsvSource({"3, MALFORMED", "4, VALID"})
  void needsRulesVersionFour(int rulesVersion, ValidityFlag expectedFlag) throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(rulesVersion);
    ByteString plain = createBundle(chain, 0, 5, 10);

    assertThat(compressBundle(plain).size()).isLessThan(plain.size());
    assertThat(commitBundles(chain, compressBundle(plain))).hasSize(5).containsOnly(expectedFlag);
  }

  @Test
  void limitAppliesToThePlainLength() throws Exception {
    var chain = new TestChain();
    int maxBytes = chain.getConfiguration().getLimits().getMaxBundleBytes();
    ByteString fitting = compressBundle(createBundle(chain, 0, 40, maxBytes / 41));
    ByteString oversized = compressBundle(createBundle(chain, 40, 40, maxBytes / 39));

    List<ValidityFlag> flags = commitBundles(chain, fitting, oversized);

    assertThat(oversized.size()).isLessThan(maxBytes);
    assertThat(flags.subList(0, 40)).containsOnly(VALID);
    assertThat(flags.subList(40, 80)).containsOnly(MALFORMED);
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "01 00 02 20 0107, 0107, literals",
    "01 00 02 2f 0107 ffff, 0107, padding",
    "01 00 08 21 0107 0200 10 09, 0107010701070109, overlapping match",
    "01 00 06 20 0107 0100 00, 010707070707, match up to the end",
    "01 00 06 20 0107 0100, , no last sequence",
    "01 00 08 21 0107 0000 10 09, , distance 0",
    "01 00 08 21 0107 0300 10 09, , distance before the output",
    "01 00 06 21 0107 0100 00, , match beyond plain_length",
    "01 00 01 20 0107, , literals beyond plain_length",
    "01 00 03 30 0107, , truncated literals",
    "01 00 0d 27 0107 0100 00, , more than twice the input",
    "02 00 02 20 0107, , another transaction_count",
    "01 00 00 00, , empty output"
  })
  void peerAndAuditFollowTheFormat(String hex, String expectedHex, String description) {
    assertThat(expandWithBothDecoders(ByteString.fromHex(hex.replace(" ", ""))))
        .as(description)
        .isEqualTo(Optional.ofNullable(expectedHex).map(ByteString::fromHex));
  }

  @Test
  void peerAndAuditAgreeOnDamagedBlocks() {
    var random = new SplittableRandom(1);
    int malformedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] plain = new byte[2 + random.nextInt(600)];
      int alphabetSize = 1 + random.nextInt(8);
      for (int index = 0; index < plain.length; index++) {
        plain[index] = (byte) (1 + random.nextInt(alphabetSize));
      }
      ByteString compressed = compressBundle(ByteString.copyFrom(plain));
      assertThat(expandWithBothDecoders(compressed)).hasValue(ByteString.copyFrom(plain));

      byte[] damaged =
          Arrays.copyOf(
              compressed.toByteArray(), Math.max(2, compressed.size() - random.nextInt(2)));
      damaged[1 + random.nextInt(damaged.length - 1)] = (byte) random.nextInt(256);
      malformedCount += expandWithBothDecoders(ByteString.copyFrom(damaged)).isEmpty() ? 1 : 0;
    }
    assertThat(malformedCount).isBetween(5_000, 18_000);
  }

  /** Returns empty for a malformed bundle. */
  private static Optional<ByteString> expandWithBothDecoders(ByteString bundle) {
    Optional<ByteString> atPeer;
    Optional<ByteString> atAudit;
    try {
      atPeer = Optional.of(BundleCompression.expandBundle(bundle));
    } catch (MalformedDataException e) {
      atPeer = Optional.empty();
    }
    try {
      atAudit =
          Optional.of(ByteString.copyFrom(CompressedBundle.expandBundle(bundle.toByteArray(), 4)));
    } catch (BadDataException e) {
      atAudit = Optional.empty();
    }
    assertThat(atPeer).as("%s", bundle).isEqualTo(atAudit);
    return atPeer;
  }

  private static ByteString createBundle(
      TestChain chain, int firstNumber, int transactionCount, int valueBytes) {
    var write = new Change.Write(ByteString.copyFrom(new byte[valueBytes]), null);
    return chain
        .endorse(
            IntStream.range(firstNumber, firstNumber + transactionCount)
                .mapToObj(
                    number -> new TestTransaction(number, 10).addChange("open/" + number, write))
                .toList())
        .encode();
  }

  private static List<ValidityFlag> commitBundles(TestChain chain, ByteString... bundles)
      throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      chain.appendBundles(List.of(bundles));
      ledger.catchUp();
      ledger.reopen();
      ledger.assertAuditAgrees();
      return ledger.getFlags(1);
    }
  }
}
