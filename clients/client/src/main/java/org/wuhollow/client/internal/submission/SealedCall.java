package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Opening;

/**
 * A call whose secret arguments are replaced by commitments.
 *
 * @param openings one per secret argument. Only peers of the client's organization may get them.
 */
public record SealedCall(ContractCall call, List<Opening> openings) {
  /** Draws new value keys, so that the commitments of two attempts cannot be compared. */
  public static SealedCall create(ContractCall call, NetworkConfiguration configuration) {
    List<Integer> indexes = call.listSecretIndexes(configuration);
    if (indexes.isEmpty()) {
      return new SealedCall(call, List.of());
    }
    List<Optional<ByteString>> arguments = new ArrayList<>(call.arguments());
    List<Opening> openings = new ArrayList<>(indexes.size());
    for (int index : indexes) {
      var opening =
          new Opening(
              RandomBytes.drawBytes(Opening.VALUE_KEY_BYTES), arguments.get(index).orElseThrow());
      openings.add(opening);
      arguments.set(index, Optional.of(opening.encodeArgument()));
    }
    return new SealedCall(
        new ContractCall(
            call.identity(), call.contractId(), call.functionId(), arguments, call.reference()),
        openings);
  }
}
