package org.wuhollow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.bench.workload.WorkloadParser;
import org.wuhollow.cli.cluster.HostsFile;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.csv.CsvTable;
import org.wuhollow.csv.ImportKind;
import org.wuhollow.csv.ReadOptions;
import org.wuhollow.governance.MemberBundle;
import org.wuhollow.governance.ProposalFile;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.testsupport.ByteMutator;

/** A mutated input file causes only the exceptions that a command reports without a stack trace. */
final class InputFuzzTest {
  private interface FileReader {
    void readFile(Path file) throws IOException;
  }

  @TempDir private Path directory;

  @Test
  void refusesMutatedCsv() throws IOException {
    var options = new ReadOptions(ImportKind.TICKETS, UTF_8, null, Map.of(), List.of(), Map.of());

    fuzzText(
        Files.readString(Path.of("../clients/csv/src/test/resources/csv/tickets.csv")),
        file -> CsvTable.read(file, options));
  }

  @Test
  void refusesMutatedWorkload() throws IOException {
    fuzzText(
        """
        key_count: 60000
        account_count: 100
        duplicate_fraction: 0.05
        phases: [{duration_s: 10, rate: 150}]
        """,
        WorkloadParser::parseFile);
  }

  @Test
  void refusesMutatedHostsFile() throws IOException {
    fuzzText(
        "a.example:7000 east\nb.example\n",
        file -> HostsFile.assignAddresses(file, List.of("a", "b", "c"), 7000));
  }

  @Test
  void refusesMutatedMemberBundle() throws IOException {
    fuzzText(
        """
        {"format_version": 1, "name": "a", "roles": ["bank"], "admin_key": "0a", "recovery_key": "0b",
         "tls_root": "AAAA", "nodes": [{"name": "p", "role": "peer", "host": "h", "port": 1,
         "site": "", "signing_key": "0c"}]}
        """,
        MemberBundle::read);
  }

  @Test
  void refusesMutatedProposal() throws IOException {
    var specification =
        new NetworkSpecification()
            .setOrderingPlugin("raft")
            .setOrdererCount(1)
            .setOrganizationCount(2);
    NetworkConfiguration genesis =
        NetworkGenerator.generate(directory.resolve("network"), specification)
            .loadGenesisConfiguration();
    Configuration.Builder next = genesis.getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(7);
    Path file = directory.resolve("proposal");
    new ProposalFile(file).writeProposal(genesis, next.build());

    fuzzFile(file, path -> new ProposalFile(path).readProposal());
  }

  private void fuzzText(String valid, FileReader reader) throws IOException {
    fuzzFile(Files.writeString(directory.resolve("input"), valid), reader);
  }

  private static void fuzzFile(Path file, FileReader reader) throws IOException {
    reader.readFile(file);
    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                ByteString.copyFrom(Files.readAllBytes(file)),
                300,
                mutated -> reader.readFile(Files.write(file, mutated.toByteArray())),
                IOException.class,
                IllegalArgumentException.class,
                ConfigurationException.class,
                UnsupportedVersionException.class);
    assertThat(refusalCount).isPositive();
  }
}
