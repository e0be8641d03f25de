package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.ReaderKey;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.PreviewDigest;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * Encrypts, authenticates and loads the approval requests of this peer's member. Methods throw
 * {@link MissingKeyException}.
 */
record ApprovalRequests(Keyring keyring, LedgerSnapshot snapshot) {
  private static final Pattern ID = Pattern.compile("[0-9a-f]{32}");

  /**
   * Replaces the transaction ID in the derivation of keys. A client can have its peer encrypt any
   * text as an argument, but never under such a key, so the key authenticates the request.
   */
  private static final Hash DERIVATION_CONTEXT =
      Hash.compute(HashDomain.APPROVAL_REQUEST, ByteString.EMPTY);

  private static final int VALUE_KEY_INDEX = 0;
  private static final int ID_INDEX = 1;
  private static final int REFERENCE_INDEX = 2;

  /** A peer of release 0.4.0 would ignore the digest, so it must not authenticate the request. */
  private static final int PREVIEWED_VALUE_KEY_INDEX = 3;

  /** Each amount is padded to this size, so that the request's size does not depend on it. */
  private static final int PADDED_AMOUNT_BYTES = 40;

  /** A request with its ID, from which no other member can derive its reference. */
  record Identified(String id, ApprovalRequest request) {}

  /** Returns the ID under the member's newest key. */
  String computeId(ApprovalRequest request) {
    return computeId(request, createHeader());
  }

  /** Returns the IDs that {@code request} has under this peer's keys, newest first. */
  List<String> listIds(ApprovalRequest request) {
    List<String> ids = new ArrayList<>();
    for (int keyNumber = getNewestKeyNumber(); keyNumber >= 0; keyNumber--) {
      try {
        ids.add(computeId(request, createHeader(keyNumber)));
      } catch (MissingKeyException _) {
        // A lost key must not stop new requests, and nobody can approve those that it encrypts.
      }
    }
    return ids;
  }

  ByteString encryptRequest(ApprovalRequest request, List<Integer> secretArgumentIndexes) {
    SecretHeader header = createHeader();
    ByteString text = request.encode();
    int paddedLength = text.size() + countPadding(request.amount().toPlainString().length());
    for (int index : secretArgumentIndexes) {
      paddedLength += countPadding(request.proposal().arguments().get(index).orElseThrow().size());
    }
    var opening = new Opening(deriveKey(selectValueKeyIndex(request), header, text), text);
    return keyring.sealValue(snapshot.getConfiguration(), header, opening, paddedLength).encode();
  }

  /** Returns nothing unless a peer of this member created {@code encrypted} as a request. */
  Optional<Identified> decryptRequest(byte[] encrypted) {
    SecretValue value = MemberSecrets.tryDecode(encrypted).orElse(null);
    if (value == null || value.header().getWriter().organizationId() != getMemberId()) {
      return Optional.empty();
    }
    return keyring
        .openValue(snapshot.getConfiguration(), value)
        .filter(
            opening ->
                IntStream.of(VALUE_KEY_INDEX, PREVIEWED_VALUE_KEY_INDEX)
                    .mapToObj(index -> deriveKey(index, value.header(), opening.text()))
                    .anyMatch(opening.valueKey()::equals))
        .map(opening -> ApprovalRequest.decode(opening.text()))
        .map(request -> new Identified(computeId(request, value.header()), request));
  }

  /** Records no read, since other members compute the approved transaction's result too. */
  Optional<ApprovalRequest> findRequest(String id) {
    return ID.matcher(id).matches()
        ? findValue(buildKey(id)).flatMap(this::decryptRequest).map(Identified::request)
        : Optional.empty();
  }

  /** Reads a key of the identity contract, and records no read. */
  Optional<byte[]> findValue(String key) {
    return Optional.ofNullable(snapshot.get(StateKeys.create(StateKeys.IDENTITY_CONTRACT_ID, key)))
        .map(entry -> entry.value().toByteArray());
  }

  /** Returns a keyed hash, so that other members learn only that two requests share a reference. */
  String hashReference(ByteString reference, int keyNumber) {
    return HexFormat.of()
        .formatHex(deriveKey(REFERENCE_INDEX, createHeader(keyNumber), reference).toByteArray());
  }

  int getNewestKeyNumber() {
    return snapshot.getConfiguration().getEncryptionKeys(getMemberId()).size() - 1;
  }

  /** Returns the lowest key of the queue's rows that expire at {@code timeMs} or later. */
  String buildQueueKey(long timeMs) {
    return buildQueuePrefix() + formatTime(timeMs);
  }

  String buildQueuePrefix() {
    return "approval-queue/" + getMemberId() + "/";
  }

  static String formatTime(long timeMs) {
    return String.format(Locale.ROOT, "%015d-", timeMs);
  }

  /**
   * Returns whether the requester was revoked or enrolled again after the request. Validators cover
   * the later blocks: see {@link org.wuhollow.core.transaction.AuthorityKeys}.
   */
  boolean hasRequesterChanged(ApprovalRequest request) {
    StateEntry identity = snapshot.get(request.proposal().createIdentityKey());
    return identity == null || identity.version() != request.identityVersion();
  }

  /** {@code plainProposal} must have run, so that its functions exist. */
  List<PreviewDigest.Call> listNamedCalls(Proposal plainProposal) {
    List<PreviewDigest.Call> calls = new ArrayList<>();
    for (FunctionCall call : plainProposal.listCalls()) {
      ContractDefinition contract =
          Objects.requireNonNull(snapshot.getConfiguration().findContract(call.contractId()));
      FunctionDefinition function = contract.getFunctions(call.functionId());
      calls.add(
          new PreviewDigest.Call(
              contract.getName(),
              function.getName(),
              call.getNamedArguments(function),
              call.isPermit()));
    }
    return calls;
  }

  String buildKey(String id) {
    return "approval/" + getMemberId() + "/" + id;
  }

  int getMemberId() {
    return keyring.getOrganizationId();
  }

  private static int selectValueKeyIndex(ApprovalRequest request) {
    return request.previewDigest().isEmpty() ? VALUE_KEY_INDEX : PREVIEWED_VALUE_KEY_INDEX;
  }

  private String computeId(ApprovalRequest request, SecretHeader header) {
    ByteString id = deriveKey(ID_INDEX, header, request.encodeContent().toByteString());
    return HexFormat.of().formatHex(id.toByteArray());
  }

  private ByteString deriveKey(int index, SecretHeader header, ByteString text) {
    return keyring.deriveValueKey(
        snapshot.getConfiguration(), DERIVATION_CONTEXT, index, header, text);
  }

  private SecretHeader createHeader() {
    return createHeader(getNewestKeyNumber());
  }

  private SecretHeader createHeader(int keyNumber) {
    return new SecretHeader(
        SecretHeader.BYTE_STRING, List.of(new ReaderKey(getMemberId(), keyNumber)), 0);
  }

  private static int countPadding(int length) {
    return Math.max(0, PADDED_AMOUNT_BYTES - length);
  }
}
