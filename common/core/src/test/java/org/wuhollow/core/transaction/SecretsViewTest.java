package org.wuhollow.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.secret.SecretValue;

class SecretsViewTest {
  private static final int RULES_VERSION = ResultSecrets.MIN_RULES_VERSION;
  private static final SecretValue AMOUNT = createValue(1, 2);
  private static final SecretValue TEXT = createValue(2, SecretHeader.BYTE_STRING);
  private static final SecretValue DERIVED_AMOUNT = createValue(3, 0);

  private static final ProposalView PROPOSAL =
      ProposalView.parse(
          new Proposal(
                  1,
                  "clerk",
                  1,
                  0,
                  List.of(
                      Optional.empty(),
                      Optional.of(SecretValue.encodeArgument(AMOUNT.commitment())),
                      Optional.of(SecretValue.encodeArgument(TEXT.commitment())),
                      Optional.of(ByteString.copyFromUtf8("public"))),
                  ByteString.EMPTY,
                  1,
                  10,
                  Proposal.UNCHECKED)
              .encode());

  private static final ResultSecrets SECRETS =
      new ResultSecrets(
          List.of(
              new ResultSecrets.Value(1, AMOUNT),
              new ResultSecrets.Value(2, TEXT),
              new ResultSecrets.Value(ResultSecrets.Value.NO_ARGUMENT, DERIVED_AMOUNT)),
          List.of(createCredit(2), createCredit(0)),
          ByteString.copyFromUtf8("12345678"));

  @Test
  void decodesEachPartOnRequest() {
    ResultView view = ResultView.parse(PROPOSAL, encodeResult(SECRETS), RULES_VERSION);
    assertThat(view.secrets()).isEqualTo(SECRETS);
    assertThat(view.requestTag()).isEqualTo(SECRETS.requestTag());
    assertThat(view.payments().stream().map(view::decodeAmount))
        .containsExactly(DERIVED_AMOUNT, AMOUNT);
    assertThat(PROPOSAL.viewArguments()).isEqualTo(PROPOSAL.arguments());
  }

  @Test
  void reusedViewKeepsNothingOfTheEarlierResult() {
    ResultView view = ResultView.parse(PROPOSAL, encodeResult(SECRETS), RULES_VERSION);
    TransactionResult earlier = view.toResult();
    view.readResult(PROPOSAL, new ByteReader(encodeResult(ResultSecrets.NONE)), RULES_VERSION);
    assertThat(view.secrets()).isEqualTo(ResultSecrets.NONE);
    assertThat(view.payments()).isEmpty();
    assertThat(view.requestTag()).isEmpty();

    var fewer = new ResultSecrets(SECRETS.values().subList(1, 2), List.of(), ByteString.EMPTY);
    view.readResult(PROPOSAL, new ByteReader(encodeResult(fewer)), RULES_VERSION);
    assertThat(view.secrets()).isEqualTo(fewer);
    assertThat(earlier.secrets()).isEqualTo(SECRETS);
  }

  @Test
  void refusesAValueWithoutItsCommitmentAndAPaymentWithoutAnAmount() {
    for (ResultSecrets secrets :
        List.of(
            new ResultSecrets(
                List.of(new ResultSecrets.Value(0, AMOUNT)), List.of(), ByteString.EMPTY),
            new ResultSecrets(
                List.of(new ResultSecrets.Value(3, AMOUNT)), List.of(), ByteString.EMPTY),
            new ResultSecrets(SECRETS.values(), List.of(createCredit(1)), ByteString.EMPTY))) {
      assertThatThrownBy(() -> ResultView.parse(PROPOSAL, encodeResult(secrets), RULES_VERSION))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  /** A result that validation accepts must not fail later, in a commit listener. */
  @Test
  void everyAcceptedChangeOfOneByteDecodesAndEncodesToItself() {
    ByteString original = encodeResult(SECRETS);
    int refusedCount = 0;
    for (int index = 0; index < original.size(); index++) {
      for (int value = 0; value < 256; value++) {
        byte[] bytes = original.toByteArray();
        bytes[index] = (byte) value;
        var view = new ResultView();
        try {
          view.readResult(PROPOSAL, new ByteReader(bytes), RULES_VERSION);
        } catch (MalformedDataException e) {
          refusedCount++;
          continue;
        }
        assertThat(view.toResult().encode()).isEqualTo(ByteString.copyFrom(bytes));
      }
    }
    assertThat(refusedCount).isBetween(1, 255 * original.size() - 1);
  }

  private static Payment createCredit(int valueIndex) {
    return new Payment(valueIndex, 0, List.of(new Payment.Leg(0, /* isDebit= */ false)));
  }

  private static ByteString encodeResult(ResultSecrets secrets) {
    var account =
        new KeyEntry(
            StateKeys.create(1, "account"),
            KeyEntry.NOT_READ,
            new Change.Write(ByteString.EMPTY, null));
    return new TransactionResult(
            1, 1, OrganizationSet.of(1), List.of(account), List.of(), List.of(), ByteString.EMPTY)
        .withSecrets(secrets)
        .encode();
  }

  /** Organizations 1 and 2 are the readers. The value is well formed, but does not decrypt. */
  private static SecretValue createValue(int number, int type) {
    var envelope = new ByteWriter().writeByte(type).writeRaw(new byte[] {2, 1, 0, 2, 0, 1});
    if (type == SecretHeader.BYTE_STRING) {
      envelope.writeBytes(new byte[64]);
    } else {
      envelope.writeLong(number);
    }
    envelope.writeRaw(new byte[Opening.VALUE_KEY_BYTES]);
    return SecretValue.fromEnvelope(new Hash(number, 0, 0, 0), envelope.toByteString());
  }
}
