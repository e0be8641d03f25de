package org.wuhollow.client.reader;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Statement;

/**
 * Names the secrets of one transaction that have a value key: an argument by its parameter, with
 * the prefix {@code INDEX:} among several operations, and those of a record or of an account's
 * payments by the changed key, with the prefix {@code CONTRACT:} if that is in doubt.
 */
final class Disclosures {
  private final RevealedSecrets secrets;

  /** Has one instance of each secret, so that its many uses are cheap to compare. */
  private final NavigableSet<ByteString> revealed =
      new TreeSet<>(ByteString.unsignedLexicographicalComparator());

  private final Map<String, List<ByteString>> secretsByName = new LinkedHashMap<>();

  /** Throws {@link MalformedDataException}. */
  Disclosures(
      NetworkConfiguration configuration,
      Statement.ValidTransaction transaction,
      RevealedSecrets secrets) {
    this.secrets = secrets;
    if (secrets.getValueKeys().isEmpty()) {
      return;
    }
    Proposal proposal = Proposal.decode(transaction.getProposal());
    TransactionResult result = TransactionResult.decode(proposal, transaction.getResult());
    revealed.addAll(secrets.getValueKeys().keySet());
    addArguments(configuration, result.listCalls(proposal), result);
    addChanges(configuration, result);
  }

  /** Returns the value keys of exactly the named secrets, or throws {@link LedgerException}. */
  RevealedSecrets selectSecrets(Collection<String> names) {
    Map<ByteString, ByteString> valueKeys =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (String name : names) {
      List<ByteString> named = secretsByName.get(name);
      if (named == null) {
        throw new LedgerException(
            ErrorCode.INVALID_REQUEST,
            "'%s' names no secret of the transaction that this organization can read; it can disclose %s"
                .formatted(name, secretsByName.keySet()));
      }
      Set<ByteString> distinct = Sets.newIdentityHashSet();
      distinct.addAll(named);
      distinct.forEach(secret -> valueKeys.put(secret, secrets.getValueKeys().get(secret)));
    }
    return new RevealedSecrets(valueKeys);
  }

  /**
   * Returns the plaintexts by name. Throws {@link MalformedDataException} unless each secret is in
   * the transaction, and its value key opens its commitment.
   */
  Map<String, List<String>> verifyPlaintexts() {
    Set<ByteString> namedSecrets = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    var textsBySecret = new IdentityHashMap<ByteString, String>();
    secretsByName.forEach(
        (name, named) ->
            named.forEach(
                secret ->
                    textsBySecret.computeIfAbsent(secret, unused -> openSecret(name, secret))));
    namedSecrets.addAll(textsBySecret.keySet());
    if (namedSecrets.size() != secrets.getValueKeys().size()) {
      throw new MalformedDataException("it discloses a value that is not in its transaction");
    }
    Map<String, List<String>> plaintexts = new LinkedHashMap<>();
    secretsByName.forEach(
        (name, named) -> plaintexts.put(name, named.stream().map(textsBySecret::get).toList()));
    return plaintexts;
  }

  private String openSecret(String name, ByteString secret) {
    return secrets
        .findText(secret)
        .orElseThrow(
            () ->
                new MalformedDataException(
                    "a value key of " + name + " does not open its commitment"));
  }

  private void addArguments(
      NetworkConfiguration configuration, List<ExecutedCall> calls, TransactionResult result) {
    boolean hasSeveralOperations = calls.getLast().operationIndex() > 0;
    Map<Integer, SecretValue> valuesByIndex = result.secrets().indexArguments();
    for (ExecutedCall call : calls) {
      FunctionDefinition function = call.function().findDefinition(configuration);
      if (function == null || call.isNested()) {
        continue;
      }
      int argumentCount =
          Math.min(call.function().arguments().size(), function.getParameterNamesCount());
      for (int index = 0; index < argumentCount; index++) {
        String name =
            (hasSeveralOperations ? call.operationIndex() + ":" : "")
                + function.getParameterNames(index);
        Optional.ofNullable(valuesByIndex.get(call.function().firstArgumentIndex() + index))
            .flatMap(value -> findRevealedPrefix(value.encode()))
            .ifPresent(secret -> addSecret(name, secret));
      }
    }
  }

  private void addChanges(NetworkConfiguration configuration, TransactionResult result) {
    boolean hasSeveralContracts =
        result.keys().stream()
                .map(entry -> StateKeys.getContractId(entry.stateKey()))
                .distinct()
                .count()
            > 1;
    List<String> names = new ArrayList<>();
    for (KeyEntry entry : result.keys()) {
      String key =
          StateKeys.getContractKey(AccountKeys.getAccountKey(entry.stateKey())).toStringUtf8();
      // The key of a contract can be any text, and must not pass for an argument.
      boolean needsPrefix = hasSeveralContracts || !key.contains("/");
      names.add(
          needsPrefix
              ? configuration.getContractName(StateKeys.getContractId(entry.stateKey())) + ":" + key
              : key);
      if (entry.change() instanceof Change.Write write) {
        addRecord(names.getLast(), write.value());
      }
    }
    List<Optional<ByteString>> values =
        result.secrets().values().stream()
            .map(value -> findRevealedPrefix(value.secret().encode()))
            .toList();
    for (Payment payment : result.secrets().payments()) {
      if (!payment.isPublic()) {
        values
            .get(payment.valueIndex())
            .ifPresent(
                secret ->
                    payment.legs().forEach(leg -> addSecret(names.get(leg.keyIndex()), secret)));
      }
    }
  }

  /** A record holds a secret as its encoded bytes, whatever its format is. */
  private void addRecord(String name, ByteString value) {
    Set<ByteString> found = Sets.newIdentityHashSet();
    for (int offset = 0; offset < value.size(); offset++) {
      if (value.byteAt(offset) == SecretValue.MARKER) {
        findRevealedPrefix(value.substring(offset))
            .filter(found::add)
            .ifPresent(secret -> addSecret(name, secret));
      }
    }
  }

  /** No encoded secret is a prefix of another, so only the next lower one can match. */
  private Optional<ByteString> findRevealedPrefix(ByteString bytes) {
    return Optional.ofNullable(revealed.floor(bytes)).filter(bytes::startsWith);
  }

  private void addSecret(String name, ByteString secret) {
    secretsByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(secret);
  }
}
