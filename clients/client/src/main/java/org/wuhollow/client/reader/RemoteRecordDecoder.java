package org.wuhollow.client.reader;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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
  /** The peer cannot start the JAR, or lacks the call. */
  private static final Set<Status.Code> MISSING_CODES =
      EnumSet.of(Status.Code.NOT_FOUND, Status.Code.UNIMPLEMENTED);

  /** One failure can be that of a process which the system killed. */
  private static final int MAX_FAILURE_COUNT = 2;

  /** A peer refuses a call whose JSON exceeds about 5 million characters, with this text. */
  private static final String OVERSIZE_TEXT = "do not fit in";

  private static final int MAX_CALL_RECORD_COUNT = 2_000;

  /** Bounds how long records on which the formatter loops or exits can delay a stream. */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(30);

  /** Asking every peer again for each block would slow the events of all contracts. */
  private static final Duration FAILURE_LIFETIME = Duration.ofSeconds(5);

  private record Failure(String message, long timeNanos) {
    boolean isRecent() {
      return System.nanoTime() - timeNanos < FAILURE_LIFETIME.toNanos();
    }
  }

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

  @Override
  public List<Result> decodeRecords(List<Request> requests, RevealedSecrets secrets) {
    long deadlineNanos = System.nanoTime() + ISOLATION_TIMEOUT.toNanos();
    try {
      return decodeParts(Lists.partition(requests, MAX_CALL_RECORD_COUNT), secrets, deadlineNanos);
    } catch (MissingFormatterException e) {
      return bundled.decodeRecords(requests, secrets).stream()
          .map(result -> new Result(result.json(), result.requestedSecrets(), e))
          .toList();
    }
  }

  private List<Result> decodeParts(
      List<List<Request>> parts, RevealedSecrets secrets, long deadlineNanos) {
    List<Result> results = new ArrayList<>();
    parts.forEach(part -> results.addAll(decodePart(part, secrets, deadlineNanos)));
    return results;
  }

  /** Halves a call that fails, so that a record which causes that leaves the others decoded. */
  private List<Result> decodePart(
      List<Request> requests, RevealedSecrets secrets, long deadlineNanos) {
    FormatRecordsRequest message = createRequest(requests, secrets);
    List<FormatRecordsResponse.Record> records;
    try {
      records = callPeers(stub -> stub.formatRecords(message)).getRecordsList();
    } catch (LedgerException e) {
      if (e.getCode() != ErrorCode.REJECTED) {
        throw e;
      }
      return requests.size() > 1 && (isOversized(e) || System.nanoTime() - deadlineNanos < 0)
          ? decodeParts(
              Lists.partition(requests, (requests.size() + 1) / 2), secrets, deadlineNanos)
          : bundled.decodeRecords(requests, secrets);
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

  /** Throws with {@link ErrorCode#REJECTED} if the formatter fails, or its types are invalid. */
  @Override
  public List<RecordType> listRecordTypes() {
    Failure failure = missingTypes;
    if (failure != null && failure.isRecent()) {
      throw new LedgerException(ErrorCode.REJECTED, failure.message());
    }
    try {
      ByteString encoded = callPeers(stub -> stub.getRecordTypes(createSelector())).getEncoded();
      List<RecordType> types = RecordTypeCodec.decode(encoded.toByteArray());
      return types.isEmpty() ? bundled.listRecordTypes() : types;
    } catch (IllegalArgumentException | LedgerException e) {
      if (e instanceof LedgerException cause && cause.getCode() != ErrorCode.REJECTED) {
        throw e;
      }
      String message = "contract " + contract.getName() + " has no record types: " + e.getMessage();
      missingTypes = new Failure(message, System.nanoTime());
      throw new LedgerException(ErrorCode.REJECTED, message);
    }
  }

  /** Throws with {@link ErrorCode#REJECTED} if the formatter fails. */
  private <T> T callPeers(Function<ContractServiceBlockingStub, T> call) {
    Failure failure = missingJar;
    if (failure != null && failure.isRecent()) {
      throw new MissingFormatterException(failure.message());
    }
    int peerCount = caller.listPeers(caller.getOrganizationId()).size();
    Set<Integer> peerIdsWithoutJar = new HashSet<>();
    var failureCount = new AtomicInteger();
    return caller.callOwnPeer(
        LedgerReader.DEFAULT_TIMEOUT.multipliedBy(peerCount),
        (peer, channel, timeout) -> {
          try {
            return call.apply(
                ContractServiceGrpc.newBlockingStub(channel).withDeadlineAfter(timeout));
          } catch (StatusRuntimeException e) {
            Status.Code code = e.getStatus().getCode();
            String message = "peer " + peer.getName() + ": " + e.getStatus().getDescription();
            if (code == Status.Code.INTERNAL
                && (isOversized(e) || failureCount.incrementAndGet() >= MAX_FAILURE_COUNT)) {
              throw new LedgerException(ErrorCode.REJECTED, message);
            }
            if (MISSING_CODES.contains(code)
                && peerIdsWithoutJar.add(peer.getId())
                && peerIdsWithoutJar.size() >= peerCount) {
              missingJar = new Failure(message, System.nanoTime());
              throw new MissingFormatterException(message);
            }
            throw e;
          }
        });
  }

  private static boolean isOversized(RuntimeException failure) {
    return String.valueOf(failure.getMessage()).contains(OVERSIZE_TEXT);
  }

  private FormatterSelector createSelector() {
    return FormatterSelector.newBuilder()
        .setContract(contract.getName())
        .setMinVersion(contract.getVersion())
        .setMinConfigurationNumber(caller.getConfiguration(0).getNumber())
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
