package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.client.reader.VerifiedProof;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.api.TransactionDocuments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Verifies a proof offline, and shows what it proves.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ProofVerifyCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(paramLabel = "FILE", description = "The result of 'proof export'.")
  private Path file;

  @Option(
      names = "--genesis-hash",
      required = true,
      paramLabel = "HEX",
      description = "The network's genesis hash, from a source other than the file's sender.")
  private String genesisHash;

  @Override
  public Integer call() throws IOException {
    if (Files.size(file) > ProofVerifier.MAX_FILE_BYTES) {
      throw new IOException(
          file + " is not a proof: it has more than " + ProofVerifier.MAX_FILE_BYTES + " bytes");
    }
    printProof(
        output,
        ProofVerifier.verifyProof(
            Files.readAllBytes(file),
            UsageException.parseArgument("--genesis-hash", genesisHash, Hash::fromHex)));
    return ExitCodes.SUCCESS;
  }

  private static String formatDisclosures(VerifiedProof.ValidTransaction transaction) {
    var text = new StringBuilder();
    transaction
        .disclosures()
        .forEach(
            (name, plaintexts) ->
                text.append(System.lineSeparator())
                    .append(
                        ControlCharacters.escapeLine(
                            "Disclosed " + name + ": " + Output.JSON.valueToTree(plaintexts))));
    return text.toString();
  }

  private static String formatUnprovenFacts(VerifiedProof.ValidTransaction transaction) {
    var text = new StringBuilder();
    if (!transaction.isResultChecked()) {
      text.append(
          "%nNot proven: that its changes are this function's. They are endorsed by %s; --json lists them."
              .formatted(String.join(", ", transaction.endorsers())));
    }
    if (!transaction.isSignatureChecked()) {
      text.append(
          "%nNot proven: that this identity of %s signed it."
              .formatted(transaction.content().organization()));
    }
    return text.toString();
  }

  static void printProof(Output output, VerifiedProof proof) throws IOException {
    ObjectNode document =
        Output.JSON
            .createObjectNode()
            .put("network", proof.networkName())
            .put("genesis_hash", proof.genesisHash().toHex())
            .put("configuration_number", proof.configurationNumber())
            .put("organization_count", proof.organizationCount())
            .put("height", proof.height())
            .put("block_hash", proof.blockHash().toHex());
    proof.signers().forEach(document.putArray("signers")::add);
    String position = "height " + proof.height();
    if (proof.height() > 0) {
      String time = Instant.ofEpochMilli(proof.blockTimeMs()).toString();
      document.put("time", time);
      position += " (" + time + ")";
    }
    String claim =
        switch (proof.claim()) {
          case VerifiedProof.ValidTransaction transaction -> {
            TransactionContent content = transaction.content();
            document.set(
                "transaction",
                TransactionDocuments.describeContent(content).put("index", transaction.index()));
            document
                .put("is_result_checked", transaction.isResultChecked())
                .put("is_signature_checked", transaction.isSignatureChecked());
            document.putPOJO("disclosures", transaction.disclosures());
            transaction.endorsers().forEach(document.putArray("endorsers")::add);
            yield String.format(
                Locale.ROOT,
                "Transaction %s is valid at %s, index %d:%n%s%s%s",
                content.id().toHex(),
                position,
                transaction.index(),
                TransactionText.formatCall(content),
                formatDisclosures(transaction),
                formatUnprovenFacts(transaction));
          }
          case VerifiedProof.ReportAnswer answer -> {
            var value = new ExactJson(answer.json());
            ObjectNode report =
                document
                    .putObject("report")
                    .put("contract", answer.contract())
                    .put("name", answer.report());
            answer.arguments().forEach(report.putObject("arguments")::put);
            report.putPOJO("value", value);
            yield "At %s, %s.%s %s is:%n%s"
                .formatted(
                    position,
                    answer.contract(),
                    answer.report(),
                    report.get("arguments"),
                    value.toPrettyString());
          }
        };
    output.printResult(
        document,
        String.format(
            Locale.ROOT,
            "%s%nSigned by %d of the %d organizations of configuration %d: %s%nNetwork %s, genesis hash %s",
            claim,
            proof.signers().size(),
            proof.organizationCount(),
            proof.configurationNumber(),
            String.join(", ", proof.signers()),
            proof.networkName(),
            proof.genesisHash().toHex()));
  }
}
