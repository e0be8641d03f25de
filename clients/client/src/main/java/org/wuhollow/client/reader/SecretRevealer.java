package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.RevealResponse;
import org.wuhollow.protocol.SecretServiceGrpc;

/** Has an own peer reveal the organization's secrets of many transactions with one call. */
final class SecretRevealer {
  private static final int MAX_REQUEST_SECRETS = 4_096;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private final int organizationId;
  private final SecretLocator locator;
  private final Function<RevealRequest, RevealResponse> peer;

  SecretRevealer(
      int organizationId, SecretLocator locator, Function<RevealRequest, RevealResponse> peer) {
    this.organizationId = organizationId;
    this.locator = locator;
    this.peer = peer;
  }

  /** The methods of the result throw {@link LedgerException} if a call exceeds {@code timeout}. */
  static SecretRevealer createWithFailover(
      PeerCaller caller, SecretLocator locator, Duration timeout) {
    return new SecretRevealer(
        caller.getOrganizationId(),
        locator,
        request ->
            caller.callOwnPeer(
                timeout,
                (unusedPeer, channel, attemptTimeout) ->
                    requestValueKeys(channel, attemptTimeout, request)));
  }

  /** Throws {@link StatusRuntimeException}. */
  static RevealResponse requestValueKeys(Channel channel, Duration timeout, RevealRequest request) {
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

  /** Returns the secrets by transaction index. Makes no call if the organization may read none. */
  IntFunction<RevealedSecrets> revealTransactions(
      NetworkConfiguration configuration, List<StoredTransaction> transactions) {
    Map<Integer, List<ByteString>> secretsByIndex = new HashMap<>();
    if (!configuration.getEncryptionKeys(organizationId).isEmpty()) {
      for (StoredTransaction stored : transactions) {
        List<ByteString> secrets = listSecrets(configuration, stored);
        if (!secrets.isEmpty()) {
          secretsByIndex.put(stored.index(), secrets);
        }
      }
    }
    Map<ByteString, ByteString> valueKeys =
        fetchValueKeys(
            configuration, secretsByIndex.values().stream().flatMap(List::stream).toList());
    return index -> selectSecrets(secretsByIndex.getOrDefault(index, List.of()), valueKeys);
  }

  RevealedSecrets revealResult(NetworkConfiguration configuration, TransactionResult result) {
    return new RevealedSecrets(fetchValueKeys(configuration, listSecrets(configuration, result)));
  }

  /** A transaction that its consumer keeps must not retain the secrets of its whole block. */
  private static RevealedSecrets selectSecrets(
      List<ByteString> secrets, Map<ByteString, ByteString> valueKeys) {
    return secrets.isEmpty()
        ? RevealedSecrets.NONE
        : new RevealedSecrets(
            secrets.stream()
                .filter(valueKeys::containsKey)
                .collect(Collectors.toMap(Function.identity(), valueKeys::get)));
  }

  private List<ByteString> listSecrets(
      NetworkConfiguration configuration, StoredTransaction stored) {
    BundleEntry.Transaction entry = stored.entry();
    try {
      return entry == null || entry.isCancellation()
          ? List.of()
          : listSecrets(
              configuration,
              TransactionResult.decode(Proposal.decode(entry.proposal()), entry.result()));
    } catch (MalformedDataException e) {
      return List.of();
    }
  }

  private List<ByteString> listSecrets(
      NetworkConfiguration configuration, TransactionResult result) {
    Set<ByteString> secrets = new LinkedHashSet<>();
    for (ResultSecrets.Value value : result.secrets().values()) {
      if (value.secret().header().hasReader(organizationId)) {
        secrets.add(value.secret().encode());
      }
    }
    if (result.kind() == ResultKind.REJECTION && isReadable(result.returnValue())) {
      secrets.add(result.returnValue());
    }
    for (KeyEntry entry : result.keys()) {
      ContractDefinition contract =
          configuration.findContract(Byte.toUnsignedInt(entry.stateKey().byteAt(0)));
      if (contract != null
          && entry.change() instanceof Change.Write write
          && canHoldSecret(write.value())) {
        String key = StateKeys.getContractKey(entry.stateKey()).toStringUtf8();
        locator.listSecrets(contract.getName(), key, write.value()).stream()
            .filter(this::isReadable)
            .forEach(secrets::add);
      }
    }
    return List.copyOf(secrets);
  }

  private static boolean canHoldSecret(ByteString value) {
    return IntStream.range(0, value.size() - SecretValue.ARGUMENT_BYTES)
        .anyMatch(index -> value.byteAt(index) == SecretValue.MARKER);
  }

  /** Other members can store any bytes, which must not make the peer refuse the whole request. */
  private boolean isReadable(ByteString secret) {
    try {
      return SecretValue.hasMarker(secret)
          && SecretValue.decode(secret).header().hasReader(organizationId);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Omits the secrets that do not decrypt. */
  private Map<ByteString, ByteString> fetchValueKeys(
      NetworkConfiguration configuration, List<ByteString> secrets) {
    // Sorted, since other members choose the bytes, and could make their hash codes collide.
    Map<ByteString, ByteString> valueKeys =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (Iterator<ByteString> remaining = secrets.iterator(); remaining.hasNext(); ) {
      RevealRequest.Builder request =
          RevealRequest.newBuilder().setMinConfigurationNumber(configuration.getNumber());
      int byteCount = 0;
      while (remaining.hasNext()
          && request.getSecretsCount() < MAX_REQUEST_SECRETS
          && byteCount < MAX_REQUEST_BYTES) {
        ByteString secret = remaining.next();
        request.addSecrets(secret);
        byteCount += secret.size();
      }
      RevealResponse response = peer.apply(request.build());
      for (int index = 0; index < request.getSecretsCount(); index++) {
        if (!response.getValueKeys(index).isEmpty()) {
          valueKeys.put(request.getSecrets(index), response.getValueKeys(index));
        }
      }
    }
    return valueKeys;
  }
}
