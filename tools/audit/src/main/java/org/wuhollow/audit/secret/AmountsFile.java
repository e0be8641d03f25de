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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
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

  private final Writer writer;

  /** Creates {@code file}, which only its owner can read. */
  public AmountsFile(Path file) throws IOException {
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
      AccountSums sums) {
    Transaction transaction = Objects.requireNonNull(validated.transaction());
    Secrets secrets = Objects.requireNonNull(transaction.result()).secrets();
    Map<ByteString, BigInteger> openingBalances = new HashMap<>();
    for (Secrets.Payment payment : secrets.payments()) {
      for (Secrets.Leg leg : payment.legs()) {
        openingBalances.put(
            leg.accountKey(),
            AccountSums.readOpeningBalance(state, contract.getId(), leg.accountKey()));
      }
    }
    return () -> {
      if (secrets.values().stream()
              .allMatch(value -> opener.findPlaintext(value.secret()).isEmpty())
          && secrets.payments().stream()
              .allMatch(payment -> opener.findUnits(payment.amount()).isEmpty())) {
        return;
      }
      ObjectNode line = describeCall(validated, contract, members, opener);
      ArrayNode legs = line.putArray("payments");
      for (Secrets.Payment payment : secrets.payments()) {
        Optional<Long> units = opener.findUnits(payment.amount());
        for (Secrets.Leg leg : payment.legs()) {
          BigInteger openingBalance = Objects.requireNonNull(openingBalances.get(leg.accountKey()));
          legs.addObject()
              .put("account", leg.accountKey().toStringUtf8())
              .put(
                  "units",
                  units.map(known -> Long.toString(leg.isDebit() ? -known : known)).orElse(null))
              .put(
                  "balance_units",
                  sums.findSum(contract.getId(), leg.accountKey())
                      .map(sum -> sum.add(openingBalance).toString())
                      .orElse(null));
        }
      }
      writeLine(line);
    };
  }

  @Override
  public void close() throws IOException {
    writer.close();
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
