package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.RevealResponse;
import org.wuhollow.protocol.SecretServiceGrpc;

/** Has an own peer reveal the organization's secrets of many transactions with one call. */
final class SecretRevealer {
  private static final int MAX_REQUEST_SECRETS = 4_096;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private static final Duration OTHER_PEERS_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The secrets that the organization may read in the transaction at that position.
   *
   * @param isEndorsed whether the organization endorsed it. Only then does a missing private key
   *     fail the call, since any member can address random bytes to a key that is lost for good.
   */
  record TransactionSecrets(long height, int index, List<ByteString> secrets, boolean isEndorsed) {}

  /** {@code position} is {@link Versions#ABSENT} outside a committed transaction. */
  private record Secret(ByteString bytes, long position, boolean isOptional) {}

  private final int organizationId;
  private final Function<RevealRequest, RevealResponse> peer;

  SecretRevealer(int organizationId, Function<RevealRequest, RevealResponse> peer) {
    this.organizationId = organizationId;
    this.peer = peer;
  }

  /** The methods of the result throw {@link LedgerException} if a call exceeds {@code timeout}. */
  static SecretRevealer createWithFailover(PeerCaller caller, Duration timeout) {
    return new SecretRevealer(
        caller.getOrganizationId(),
        request -> {
          PeerCaller.Attempt<RevealResponse> attempt =
              (unusedPeer, channel, attemptTimeout) ->
                  requestValueKeys(channel, attemptTimeout, request);
          RevealResponse response = caller.callOwnPeer(timeout, attempt);
          return response.getHasMissingKey()
              ? mergeResponses(response, caller.callAllOwnPeers(OTHER_PEERS_TIMEOUT, attempt))
              : response;
        });
  }

  /** Fills the empty value keys of {@code first} from the other answers to the same request. */
  static RevealResponse mergeResponses(RevealResponse first, List<RevealResponse> others) {
    RevealResponse.Builder merged = first.toBuilder();
    for (RevealResponse other : others) {
      for (int index = 0; index < merged.getValueKeysCount(); index++) {
        if (merged.getValueKeys(index).isEmpty()) {
          merged.setValueKeys(index, other.getValueKeys(index));
        }
      }
    }
    return merged.build();
  }

  /** Throws {@link StatusRuntimeException}. */
  private static RevealResponse requestValueKeys(
      Channel channel, Duration timeout, RevealRequest request) {
    RevealResponse response =
        SecretServiceGrpc.newBlockingStub(channel)
            .withDeadlineAfter(timeout)
            .revealSecrets(request);
    if (response.getValueKeysCount() != request.getSecretsCount()) {
      throw Status.DATA_LOSS
          .withDescription(
              "sent "
                  + response.getValueKeysCount()
                  + " value keys, not "
                  + request.getSecretsCount())
          .asRuntimeException();
    }
    return response;
  }

  /** Returns the organization's secrets in a result, except for those in records. */
  static List<ByteString> listResultSecrets(int organizationId, TransactionResult result) {
    List<ByteString> secrets = new ArrayList<>();
    for (ResultSecrets.Value value : result.secrets().values()) {
      if (value.secret().header().hasReader(organizationId)) {
        secrets.add(value.secret().encode());
      }
    }
    if (result.kind() == ResultKind.REJECTION && isReadable(organizationId, result.returnValue())) {
      secrets.add(result.returnValue());
    }
    return secrets;
  }

  /** Adds the organization's secrets among those for which a record formatter has asked. */
  static List<ByteString> addRecordSecrets(
      int organizationId, List<ByteString> resultSecrets, List<ByteString> requestedSecrets) {
    if (requestedSecrets.isEmpty()) {
      return List.copyOf(resultSecrets);
    }
    // Sorted, since other members choose the bytes, and could make their hash codes collide.
    Set<ByteString> secrets = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    secrets.addAll(resultSecrets);
    requestedSecrets.stream()
        .filter(secret -> isReadable(organizationId, secret))
        .forEach(secrets::add);
    return List.copyOf(secrets);
  }

  /** Makes no call if the transactions have no secrets. */
  RevealedSecrets revealTransactions(
      NetworkConfiguration configuration, List<TransactionSecrets> transactions) {
    List<Secret> secrets = new ArrayList<>();
    for (TransactionSecrets transaction : transactions) {
      long position = Versions.of(transaction.height(), transaction.index());
      transaction
          .secrets()
          .forEach(bytes -> secrets.add(new Secret(bytes, position, !transaction.isEndorsed())));
    }
    return fetchValueKeys(configuration, secrets);
  }

  /** Reveals the organization's secrets among {@code candidates}, of a simulation or the state. */
  RevealedSecrets revealSecrets(NetworkConfiguration configuration, List<ByteString> candidates) {
    return fetchValueKeys(
        configuration,
        addRecordSecrets(organizationId, List.of(), candidates).stream()
            .map(bytes -> new Secret(bytes, Versions.ABSENT, false))
            .toList());
  }

  /** Other members can store any bytes, which must not make the peer refuse the whole request. */
  private static boolean isReadable(int organizationId, ByteString secret) {
    try {
      return SecretValue.hasMarker(secret)
          && SecretValue.decode(secret).header().hasReader(organizationId);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Omits the secrets that do not decrypt. */
  private RevealedSecrets fetchValueKeys(NetworkConfiguration configuration, List<Secret> secrets) {
    Map<ByteString, ByteString> valueKeys =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (Iterator<Secret> remaining = secrets.iterator(); remaining.hasNext(); ) {
      RevealRequest.Builder request =
          RevealRequest.newBuilder().setMinConfigurationNumber(configuration.getNumber());
      int byteCount = 0;
      while (remaining.hasNext()
          && request.getSecretsCount() < MAX_REQUEST_SECRETS
          && byteCount < MAX_REQUEST_BYTES) {
        Secret secret = remaining.next();
        if (secret.isOptional()) {
          request.addOptionalIndexes(request.getSecretsCount());
        }
        request.addSecrets(secret.bytes());
        if (secret.position() != Versions.ABSENT) {
          request.addPositions(secret.position());
        }
        byteCount += secret.bytes().size();
      }
      RevealResponse response = peer.apply(request.build());
      for (int index = 0; index < request.getSecretsCount(); index++) {
        if (!response.getValueKeys(index).isEmpty()) {
          valueKeys.put(request.getSecrets(index), response.getValueKeys(index));
        }
      }
    }
    return new RevealedSecrets(valueKeys);
  }
}
