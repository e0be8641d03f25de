package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.spi.RecordTypeCodec;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.protocol.ContractServiceGrpc.ContractServiceBlockingStub;
import org.wuhollow.protocol.FormatRecordsRequest;
import org.wuhollow.protocol.FormatRecordsResponse;
import org.wuhollow.protocol.FormatterSelector;

/** Has an own peer run the formatter of an installed contract, whose code no client loads. */
final class RemoteRecordDecoder implements RecordDecoder {
  /** The peer cannot start the JAR or lacks the call, or the formatter failed. No retry helps. */
  private static final Set<Status.Code> PERMANENT_CODES =
      EnumSet.of(Status.Code.NOT_FOUND, Status.Code.UNIMPLEMENTED, Status.Code.INTERNAL);

  /** Asking every peer again for each block would slow the events of all contracts. */
  private static final Duration FAILURE_LIFETIME = Duration.ofSeconds(5);

  private record Failure(String message, long timeNanos) {}

  private final PeerCaller caller;
  private final ContractDefinition contract;
  private final RecordDecoder bundled;
  private volatile @Nullable Failure missingJar;
  private volatile @Nullable Failure missingTypes;

  /** {@code bundled} decodes what the JAR does not, if that upgrades a bundled contract. */
  RemoteRecordDecoder(PeerCaller caller, ContractDefinition contract, RecordDecoder bundled) {
    this.caller = caller;
    this.contract = contract;
    this.bundled = bundled;
  }

  /** Leaves the records undecoded if every own peer fails permanently. */
  @Override
  public List<Result> decodeRecords(List<Request> requests, RevealedSecrets secrets) {
    FormatRecordsRequest message = createRequest(requests, secrets);
    List<FormatRecordsResponse.Record> records;
    try {
      records = callPeers(stub -> stub.formatRecords(message)).getRecordsList();
    } catch (LedgerException e) {
      if (e.getCode() != ErrorCode.REJECTED) {
        throw e;
      }
      return bundled.decodeRecords(requests, secrets);
    }
    if (records.size() != requests.size()) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          "the peer formatted " + records.size() + " of " + requests.size() + " records");
    }
    List<Result> results = new ArrayList<>(records.size());
    for (FormatRecordsResponse.Record record : records) {
      results.add(
          record.getJson().isEmpty()
              ? bundled.decodeRecords(List.of(requests.get(results.size())), secrets).getFirst()
              : new Result(Optional.of(record.getJson()), record.getRequestedSecretsList()));
    }
    return results;
  }

  /** Throws with {@link ErrorCode#REJECTED} if every own peer fails permanently. */
  @Override
  public List<RecordType> listRecordTypes() {
    throwIfRecent(missingTypes);
    try {
      ByteString encoded = callPeers(stub -> stub.getRecordTypes(createSelector())).getEncoded();
      List<RecordType> types = RecordTypeCodec.decode(encoded.toByteArray());
      return types.isEmpty() ? bundled.listRecordTypes() : types;
    } catch (IllegalArgumentException | LedgerException e) {
      if (e instanceof LedgerException failure && failure.getCode() != ErrorCode.REJECTED) {
        throw e;
      }
      String message = "contract " + contract.getName() + " has no record types: " + e.getMessage();
      missingTypes = new Failure(message, System.nanoTime());
      throw new LedgerException(ErrorCode.REJECTED, message);
    }
  }

  private <T> T callPeers(Function<ContractServiceBlockingStub, T> call) {
    throwIfRecent(missingJar);
    int peerCount = caller.listPeers(caller.getOrganizationId()).size();
    Map<Integer, Status.Code> codesByPeerId = new HashMap<>();
    return caller.callOwnPeer(
        LedgerReader.DEFAULT_TIMEOUT.multipliedBy(peerCount),
        (peer, channel, timeout) -> {
          try {
            return call.apply(
                ContractServiceGrpc.newBlockingStub(channel).withDeadlineAfter(timeout));
          } catch (StatusRuntimeException e) {
            if (PERMANENT_CODES.contains(e.getStatus().getCode())) {
              codesByPeerId.put(peer.getId(), e.getStatus().getCode());
            }
            if (codesByPeerId.size() < peerCount) {
              throw e;
            }
            String message = "peer " + peer.getName() + ": " + e.getStatus().getDescription();
            if (!codesByPeerId.containsValue(Status.Code.INTERNAL)) {
              missingJar = new Failure(message, System.nanoTime());
            }
            throw new LedgerException(ErrorCode.REJECTED, message);
          }
        });
  }

  private static void throwIfRecent(@Nullable Failure failure) {
    if (failure != null && System.nanoTime() - failure.timeNanos() < FAILURE_LIFETIME.toNanos()) {
      throw new LedgerException(ErrorCode.REJECTED, failure.message());
    }
  }

  private FormatterSelector createSelector() {
    return FormatterSelector.newBuilder()
        .setContract(contract.getName())
        .setMinVersion(contract.getVersion())
        .build();
  }

  private FormatRecordsRequest createRequest(List<Request> requests, RevealedSecrets secrets) {
    FormatRecordsRequest.Builder message =
        FormatRecordsRequest.newBuilder().setFormatter(createSelector());
    for (Request request : requests) {
      FormatRecordsRequest.Change.Builder change =
          FormatRecordsRequest.Change.newBuilder().setKey(request.key()).setDelta(request.delta());
      Optional.ofNullable(request.value()).ifPresent(change::setValue);
      message.addChanges(change);
    }
    for (ByteString encrypted : secrets.getValueKeys().keySet()) {
      secrets
          .findText(encrypted)
          .ifPresent(
              text -> {
                FormatRecordsRequest.Secret.Builder secret =
                    FormatRecordsRequest.Secret.newBuilder().setEncrypted(encrypted).setText(text);
                secrets.findUnits(encrypted).ifPresent(secret::setUnits);
                message.addSecrets(secret);
              });
    }
    return message.build();
  }
}
