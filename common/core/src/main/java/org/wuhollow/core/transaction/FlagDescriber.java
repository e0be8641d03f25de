package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.protocol.ValidityFlag;

/** Explains a validity flag in a user's terms. */
public final class FlagDescriber {
  private FlagDescriber() {}

  /** Without the transaction's {@code result}, keys and ranges are named by index. */
  public static String describe(
      ValidityFlag flag,
      int subject,
      @Nullable TransactionResult result,
      NetworkConfiguration configuration) {
    KeyEntry entry =
        result != null && subject >= 0 && subject < result.keys().size()
            ? result.keys().get(subject)
            : null;
    String key = entry == null ? "key #" + subject : describeKey(entry.stateKey(), configuration);
    return switch (flag) {
      case VALID -> "the transaction is valid";
      case CANCELLED ->
          "the client withdrew this overdue attempt automatically; another attempt can apply the operation";
      case IDENTITY_CHANGED ->
          "an identity or token of the creator's organization was revoked or changed before the transaction was ordered";
      case REFERENCE_USED -> "an earlier transaction holds the reference";
      case REJECTED ->
          result == null
              ? "the contract rejected the operation"
              : describeRejection(result.returnValue());
      case REFERENCE_CONTENDED ->
          "another transaction of the block had the same reference, and did not settle it";
      case REFERENCE_CANCELLED ->
          "the reference was cancelled, or its approval request was declined";
      case CONFIGURATION_CHANGED -> "the configuration changed after the contract had run";
      case OUTSIDE_TIME_BOUNDS -> "the block's time is outside the bounds that the contract set";
      case TIMESTAMP_OUT_OF_RANGE -> "the transaction's timestamp is too far from the block's time";
      case GUARD_MISSING -> key + " has a guard that is not among the required organizations";
      case READ_CONFLICT -> "another transaction changed " + key + " after it was read";
      case RANGE_CONFLICT ->
          "another transaction changed " + describeRange(subject, result) + " after it was scanned";
      case DELTA_NOT_INTEGER -> key + " is absent or not an integer";
      case DELTA_OUT_OF_BOUNDS ->
          isAccountDebit(entry)
              ? "insufficient funds in " + key
              : key
                  + (isDebit(entry)
                      ? " holds too little, and would fall below its minimum"
                      : " would leave its bounds");
      case READ_LIMIT_EXCEEDED ->
          "the state that the transaction reads has grown beyond a whole read budget";
      case DUPLICATE -> "an earlier copy of the transaction has the verdict";
      case READ_BUDGET_EXCEEDED ->
          "the creator's organization exceeded its read budget in this block; the transaction can be ordered again";
      case MALFORMED -> "the transaction or its bundle is malformed or over a limit";
      case BAD_ENDORSEMENT ->
          "its bundle has an endorsement with an unknown peer or a wrong signature";
      case OUTSIDE_WINDOW -> "the transaction was ordered outside its expiry window";
      case CONTRACT_MISMATCH -> "the contract is unknown or was upgraded after the endorsement";
      case ENDORSEMENT_MISSING ->
          "the endorsement of " + configuration.getOrganizationName(subject) + " is missing";
      case POLICY_UNSATISFIED -> "the endorsements do not satisfy the contract's policy";
      case KEY_UNWRITABLE -> key + " matches no guard rule of the contract, or cannot be deleted";
      case VALIDITY_FLAG_UNSPECIFIED, UNRECOGNIZED -> "the flag is unknown to this release";
    };
  }

  private static String describeRejection(ByteString message) {
    return SecretValue.hasMarker(message)
        ? "the contract rejected the operation; only the caller's organization can read why"
        : message.toStringUtf8();
  }

  private static String describeRange(int index, @Nullable TransactionResult result) {
    if (result == null || index < 0 || index >= result.ranges().size()) {
      return "range #" + index;
    }
    return "the range from " + result.ranges().get(index).startKey().toStringUtf8();
  }

  /** By convention, a contract keeps cash under the key type "account". */
  private static boolean isAccountDebit(@Nullable KeyEntry entry) {
    return entry != null
        && StateKeys.getContractKey(entry.stateKey()).toStringUtf8().startsWith("account/")
        && entry.change() instanceof Change.Add add
        && add.deltas().stream().allMatch(delta -> delta.amount() < 0);
  }

  /** Returns a key's type and then its other segments, with names for the IDs of its guards. */
  public static String describeKey(ByteString stateKey, NetworkConfiguration configuration) {
    String[] segments = StateKeys.getContractKey(stateKey).toStringUtf8().split("/", -1);
    Stream.ofNullable(configuration.findContract(Byte.toUnsignedInt(stateKey.byteAt(0))))
        .flatMap(contract -> contract.getGuardRulesList().stream())
        .filter(rule -> rule.getKeyType().equals(segments[0]))
        .flatMap(rule -> rule.getOrganizationSegmentsList().stream())
        .distinct()
        .filter(index -> index < segments.length && segments[index].matches("[0-9]{1,9}"))
        .forEach(
            index ->
                segments[index] =
                    configuration.getOrganizationName(Integer.parseInt(segments[index])));
    return String.join("/", segments).replaceFirst("/", " ");
  }

  /** Messages quote no amount, since only the contract knows the unit of its integers. */
  private static boolean isDebit(@Nullable KeyEntry entry) {
    return entry != null
        && entry.change() instanceof Change.Add add
        && add.deltas().stream()
            .allMatch(delta -> delta.amount() < 0 && delta.maximum() == Long.MAX_VALUE);
  }
}
