package org.wuhollow.audit.secret;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Organization;

/** Writes one line of JSON for each valid transaction with a secret that the audit decrypts. */
public final class AmountsFile implements Closeable {
  /** For every file of the audit that holds plain amounts. */
  public static final FileAttribute<?> PRIVATE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private static final int MAX_ENTRIES_PER_KEY = 8;

  private static final class Entry {
    final ByteString accountKey;

    /** Empty once a leg is unreadable. */
    Optional<BigInteger> units = Optional.of(BigInteger.ZERO);

    Entry(ByteString accountKey) {
      this.accountKey = accountKey;
    }

    void addUnits(Optional<Long> added) {
      units = units.flatMap(sum -> added.map(known -> sum.add(BigInteger.valueOf(known))));
    }
  }

  private final Path file;
  private final Writer writer;

  /** Creates {@code file}, which only its owner can read. */
  public AmountsFile(Path file) throws IOException {
    this.file = file;
    writer = Files.newBufferedWriter(Files.createFile(file, PRIVATE_MODE));
  }

  /**
   * Reads {@code state} now. The result writes the line, and must run when {@code sums} has the
   * payments of this transaction and of no later one.
   */
  Runnable prepareLine(
      ValidatedTransaction validated,
      ContractDefinition contract,
      List<Organization> members,
      StateView state,
      SecretOpener opener,
      OpenedAmounts opened,
      AccountSums sums) {
    Transaction transaction = Objects.requireNonNull(validated.transaction());
    Secrets secrets = Objects.requireNonNull(transaction.result()).secrets();
    Map<ByteString, BigInteger> openingBalances = new HashMap<>();
    for (Secrets.Payment payment : secrets.payments()) {
      for (Secrets.Leg leg : payment.legs()) {
        openingBalances.computeIfAbsent(
            leg.accountKey(), key -> AccountSums.readOpeningBalance(state, contract.getId(), key));
      }
    }
    return () -> {
      if (secrets.values().stream()
              .map(Secrets.Value::secret)
              .allMatch(
                  value ->
                      (value.isAmount() ? opened.findUnits(value) : opener.findPlaintext(value))
                          .isEmpty())
          && secrets.payments().stream()
              .allMatch(payment -> opened.findUnits(payment.amount()).isEmpty())) {
        return;
      }
      ObjectNode line = describeCall(validated, contract, members, opener);
      ArrayNode legs = line.putArray("payments");
      for (Entry entry : listEntries(secrets.payments(), opened)) {
        BigInteger openingBalance = Objects.requireNonNull(openingBalances.get(entry.accountKey));
        legs.addObject()
            .put("account", entry.accountKey.toStringUtf8())
            .put("units", entry.units.map(BigInteger::toString).orElse(null))
            .put(
                "balance_units",
                sums.findSum(contract.getId(), entry.accountKey)
                    .map(sum -> sum.add(openingBalance).toString())
                    .orElse(null));
      }
      writeLine(line);
    };
  }

  /** Blocks until the lines are durable. No audit lists their amounts again after a checkpoint. */
  public void syncLines() throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      writer.flush();
      channel.force(/* metaData= */ true);
    } catch (IOException e) {
      throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  /**
   * Returns one entry per leg, but the last of a key's {@link #MAX_ENTRIES_PER_KEY} also holds its
   * further legs. A leg of one byte would otherwise repeat a key of 512.
   */
  private static List<Entry> listEntries(List<Secrets.Payment> payments, OpenedAmounts opened) {
    List<Entry> entries = new ArrayList<>();
    Map<Integer, List<Entry>> entriesByKeyIndex = new HashMap<>();
    for (Secrets.Payment payment : payments) {
      Optional<Long> units = opened.findUnits(payment.amount());
      for (Secrets.Leg leg : payment.legs()) {
        List<Entry> own = entriesByKeyIndex.computeIfAbsent(leg.keyIndex(), _ -> new ArrayList<>());
        if (own.size() < MAX_ENTRIES_PER_KEY) {
          own.add(new Entry(leg.accountKey()));
          entries.add(own.getLast());
        }
        own.getLast().addUnits(units.map(known -> leg.isDebit() ? -known : known));
      }
    }
    return entries;
  }

  private static ObjectNode describeCall(
      ValidatedTransaction validated,
      ContractDefinition contract,
      List<Organization> members,
      SecretOpener opener) {
    Transaction transaction = Objects.requireNonNull(validated.transaction());
    int callerId = transaction.proposal().organizationId();
    int functionId = transaction.proposal().functionId();
    FunctionDefinition function =
        functionId < contract.getFunctionsCount()
            ? contract.getFunctions(functionId)
            : FunctionDefinition.getDefaultInstance();
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("height", validated.height())
            .put("index", validated.index())
            .put("transaction_id", HexFormat.of().formatHex(transaction.id().toByteArray()))
            .put(
                "organization",
                members.stream()
                    .filter(member -> member.getId() == callerId)
                    .map(Organization::getName)
                    .findFirst()
                    .orElse(null))
            .put("contract", contract.getName())
            .put("function", function.getName());
    ObjectNode arguments = line.putObject("arguments");
    Secrets secrets = Objects.requireNonNull(transaction.result()).secrets();
    for (int index = 0; index < function.getParameterNamesCount(); index++) {
      String name = function.getParameterNames(index);
      secrets
          .findArgument(index)
          .ifPresentOrElse(
              value ->
                  arguments.put(
                      name, opener.findPlaintext(value).map(ByteString::toStringUtf8).orElse(null)),
              () ->
                  transaction
                      .proposal()
                      .findArgument(function, name)
                      .ifPresent(text -> arguments.put(name, text)));
    }
    return line;
  }

  private void writeLine(ObjectNode line) {
    try {
      writer.append(line.toString()).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
