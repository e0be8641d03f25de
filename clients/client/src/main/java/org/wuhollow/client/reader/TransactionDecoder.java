package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.SecretRevealer.TransactionSecrets;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Decodes the transactions of one block in two passes: all without their secrets, which also finds
 * those, and then the ones of which a peer has revealed any.
 *
 * @param configuration the one in force at the block
 */
record TransactionDecoder(
    NetworkConfiguration configuration, long height, int organizationId, RecordDecoders records) {
  /** A decoded transaction can take fifty times its size, so a block is decoded in segments. */
  private static final int SEGMENT_BYTES = 128 << 10;

  /**
   * A transaction as every member sees it, and the secrets that this organization may read.
   *
   * @param deferredContracts unless it is empty, the records and their secrets are not decoded yet,
   *     and need the JARs of these contracts
   */
  record PublicTransaction(
      StoredTransaction stored,
      TransactionContent content,
      TransactionSecrets secrets,
      @Nullable MissingFormatterException missingFormatter,
      Set<String> deferredContracts) {
    boolean isDeferred() {
      return !deferredContracts.isEmpty();
    }

    boolean hasSecrets() {
      return !secrets.secrets().isEmpty();
    }
  }

  private record Parts(
      StoredTransaction stored,
      TransactionContent content,
      List<ByteString> resultSecrets,
      boolean isEndorsed,
      Set<String> deferredContracts) {}

  static List<List<StoredTransaction>> splitSegments(List<StoredTransaction> transactions) {
    List<List<StoredTransaction>> segments = new ArrayList<>();
    int byteCount = SEGMENT_BYTES;
    for (StoredTransaction stored : transactions) {
      if (byteCount >= SEGMENT_BYTES) {
        segments.add(new ArrayList<>());
        byteCount = 0;
      }
      segments.getLast().add(stored);
      BundleEntry.Transaction entry = stored.entry();
      byteCount += entry == null ? 0 : entry.proposal().size() + entry.result().size();
    }
    return segments;
  }

  /** Omits malformed transactions, none of which is valid. */
  List<PublicTransaction> decodePublic(List<StoredTransaction> segment) {
    return decodePublic(segment, /* defersJars= */ false);
  }

  /** With {@code defersJars}, it calls no installed contract's formatter. */
  List<PublicTransaction> decodePublic(List<StoredTransaction> segment, boolean defersJars) {
    List<Parts> transactions = new ArrayList<>(segment.size());
    for (StoredTransaction stored : segment) {
      try {
        if (stored.entry() != null) {
          transactions.add(decodeParts(stored, stored.entry(), defersJars));
        }
      } catch (MalformedDataException e) {
        if (stored.findValidEntry() != null) {
          throw e;
        }
      }
    }
    List<RecordDecoders.DecodedChanges> changes =
        records.decodeChanges(
            transactions.stream()
                .map(
                    parts ->
                        parts.deferredContracts().isEmpty()
                            ? parts.content().changes()
                            : List.<KeyChange>of())
                .toList(),
            RevealedSecrets.NONE);
    return IntStream.range(0, transactions.size())
        .mapToObj(index -> combineParts(transactions.get(index), changes.get(index)))
        .toList();
  }

  /** Returns the contents with their secrets among {@code revealed}, in the same order. */
  List<TransactionContent> revealContents(
      List<PublicTransaction> transactions, RevealedSecrets revealed) {
    List<TransactionContent> contents = new ArrayList<>(transactions.size());
    List<List<KeyChange>> undecodedChanges = new ArrayList<>(transactions.size());
    for (PublicTransaction transaction : transactions) {
      RevealedSecrets secrets = revealed.selectSecrets(transaction.secrets().secrets());
      boolean isPublic = secrets.equals(RevealedSecrets.NONE);
      contents.add(isPublic ? transaction.content() : decodeContent(transaction.stored(), secrets));
      undecodedChanges.add(isPublic ? List.of() : contents.getLast().changes());
    }
    List<RecordDecoders.DecodedChanges> changes = records.decodeChanges(undecodedChanges, revealed);
    for (int index = 0; index < contents.size(); index++) {
      if (!undecodedChanges.get(index).isEmpty()) {
        // Only a stream that accepts undecoded records has come here with the first pass's.
        if (transactions.get(index).missingFormatter() == null) {
          changes.get(index).requireFormatter();
        }
        contents.set(index, contents.get(index).withChanges(changes.get(index).changes()));
      }
    }
    return contents;
  }

  /** Returns the secrets of the transactions that have any, by their index. */
  Map<Integer, RevealedSecrets> revealSecrets(
      List<StoredTransaction> transactions, SecretRevealer revealer) {
    if (configuration.getEncryptionKeys(organizationId).isEmpty()) {
      return Map.of();
    }
    List<TransactionSecrets> located =
        splitSegments(transactions.stream().filter(this::canHoldSecrets).toList()).stream()
            .flatMap(segment -> decodePublic(segment).stream())
            .filter(PublicTransaction::hasSecrets)
            .map(PublicTransaction::secrets)
            .toList();
    RevealedSecrets revealed = revealer.revealTransactions(configuration, located);
    return located.stream()
        .collect(
            Collectors.toMap(
                TransactionSecrets::index, item -> revealed.selectSecrets(item.secrets())));
  }

  /** Returns the changes of a result that is in no block, with their records and secrets. */
  List<KeyChange> decodeChanges(TransactionResult result, SecretRevealer revealer) {
    List<ByteString> candidates = SecretRevealer.listResultSecrets(organizationId, result);
    candidates.addAll(decodeChanges(result, RevealedSecrets.NONE).requestedSecrets());
    return decodeChanges(result, revealer.revealSecrets(configuration, candidates)).changes();
  }

  private RecordDecoders.DecodedChanges decodeChanges(
      TransactionResult result, RevealedSecrets secrets) {
    return records
        .decodeChanges(
            List.of(TransactionContent.listChanges(configuration, result, secrets)), secrets)
        .getFirst();
  }

  /** Returns {@code content} with its records. */
  TransactionContent decodeRecords(TransactionContent content) {
    return correctCaller(content)
        .withChanges(
            records
                .decodeChanges(List.of(content.changes()), content.secrets())
                .getFirst()
                .changes());
  }

  /** Saves decoding the call and the records of most transactions. */
  private boolean canHoldSecrets(StoredTransaction stored) {
    BundleEntry.Transaction entry = stored.entry();
    if (entry == null || entry.isCancellation()) {
      return false;
    }
    try {
      TransactionResult result =
          TransactionResult.decode(Proposal.decode(entry.proposal()), entry.result());
      return !SecretRevealer.listResultSecrets(organizationId, result).isEmpty()
          || result.keys().stream()
              .anyMatch(
                  key ->
                      key.change() instanceof Change.Write write && hasSecretMarker(write.value()));
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private static boolean hasSecretMarker(ByteString value) {
    return IntStream.range(0, value.size() - SecretValue.ARGUMENT_BYTES)
        .anyMatch(index -> value.byteAt(index) == SecretValue.MARKER);
  }

  private TransactionContent decodeContent(StoredTransaction stored, RevealedSecrets secrets) {
    BundleEntry.Transaction entry = Objects.requireNonNull(stored.entry());
    return correctCaller(
        TransactionContent.decode(
            configuration, entry.salt(), entry.proposal(), entry.result(), secrets));
  }

  /** Names a former member as records do, so that it stays apart from a later one of its name. */
  private TransactionContent correctCaller(TransactionContent content) {
    Organization caller = configuration.findOrganization(content.organization());
    if (caller == null) {
      return content;
    }
    String name = records.getMemberName(caller.getId());
    return name.equals(content.organization()) || !name.equals(Integer.toString(caller.getId()))
        ? content
        : content.withOrganization(name);
  }

  private Parts decodeParts(
      StoredTransaction stored, BundleEntry.Transaction entry, boolean defersJars) {
    Proposal proposal = Proposal.decode(entry.proposal());
    TransactionResult result =
        entry.isCancellation() ? null : TransactionResult.decode(proposal, entry.result());
    TransactionContent content =
        correctCaller(
            TransactionContent.create(
                configuration,
                entry.salt(),
                entry.proposal(),
                proposal,
                result,
                RevealedSecrets.NONE));
    return new Parts(
        stored,
        content,
        result == null ? List.of() : SecretRevealer.listResultSecrets(organizationId, result),
        result != null && isEndorsed(stored.flag(), proposal, result),
        defersJars ? records.listInstalledContracts(content.changes()) : Set.of());
  }

  /** Only a final flag shows that the organizations that a result names have endorsed it. */
  private boolean isEndorsed(ValidityFlag flag, Proposal proposal, TransactionResult result) {
    return ValidityFlags.isFinal(flag)
        && (result.kind() == ResultKind.EXECUTION
            ? result.requiredOrganizations().contains(organizationId)
            : proposal.organizationId() == organizationId);
  }

  private PublicTransaction combineParts(Parts parts, RecordDecoders.DecodedChanges changes) {
    boolean isDeferred = !parts.deferredContracts().isEmpty();
    return new PublicTransaction(
        parts.stored(),
        isDeferred ? parts.content() : parts.content().withChanges(changes.changes()),
        new TransactionSecrets(
            height,
            parts.stored().index(),
            isDeferred || configuration.getEncryptionKeys(organizationId).isEmpty()
                ? List.of()
                : SecretRevealer.addRecordSecrets(
                    organizationId, parts.resultSecrets(), changes.requestedSecrets()),
            parts.isEndorsed()),
        changes.missingFormatter(),
        parts.deferredContracts());
  }
}
