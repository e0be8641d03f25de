package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.governance.GenesisAssembler;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.OpeningState;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.storage.StateRecord;
import org.wuhollow.transport.GenesisFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "genesis",
    description = "Assembles, inspects and signs the genesis of a new network.")
final class GenesisCommand {
  @Command(
      name = "create",
      description = "Assembles the genesis from the public files and shows it. Needs no key.")
  void createGenesis(@Mixin PublicDirectoryOption publicDirectory, @Mixin Output output)
      throws IOException {
    ConfigCommand.printConfiguration(
        output, createAssembler(publicDirectory.path).assembleGenesis());
  }

  @Command(
      name = "sign",
      description = "Assembles the genesis from the public files, shows it and signs it.")
  void signGenesis(
      @Mixin ClientOptions clientOptions,
      @Mixin PublicDirectoryOption publicDirectory,
      @Mixin Output output)
      throws IOException {
    Member member = clientOptions.loadMember();
    NetworkConfiguration genesis = createAssembler(publicDirectory.path).signGenesis(member);
    ConfigCommand.printConfiguration(output, genesis);
    output.printProgress(
        "Signed network %s; compare that ID with the other founders, and send them %s/genesis.%s.approval"
            .formatted(genesis.getNetworkId().toHex(), publicDirectory.path, member.getName()));
  }

  @Command(
      name = "state",
      description = "Prints the initial state that the genesis names, one JSON object per record.")
  void printState(
      @Option(
              names = "--public",
              required = true,
              paramLabel = "P",
              description = "Directory with genesis.bin and initial-state.bin.")
          Path publicDirectory,
      @Mixin Output output)
      throws IOException {
    NetworkConfiguration genesis = GenesisFile.readConfiguration(publicDirectory);
    Path file = publicDirectory.resolve(NodeDirectory.INITIAL_STATE_FILE_NAME);
    Hash hash =
        OpeningState.readRecords(file, record -> output.printLine(formatRecord(genesis, record)));
    if (!hash.toByteString().equals(genesis.getGenesis().getInitialStateHash())) {
      throw new IOException(
          "%s has hash %s, which the genesis does not name".formatted(file, hash));
    }
  }

  private static String formatRecord(NetworkConfiguration genesis, StateRecord record) {
    ContractDefinition contract = genesis.findContract(Byte.toUnsignedInt(record.key().byteAt(0)));
    ObjectNode row =
        Output.JSON
            .createObjectNode()
            .put("contract", contract == null ? null : contract.getName())
            .put("key", StateKeys.getContractKey(record.key()).toStringUtf8());
    record.storedGuards().toList().stream()
        .map(genesis::getOrganizationName)
        .forEach(row.putArray("stored_guards")::add);
    byte[] value = record.value().toByteArray();
    if (value.length == Long.BYTES) {
      row.put("integer", IntegerValues.decode(record.value()));
    }
    return row.put("value", HexFormat.of().formatHex(value)).toString();
  }

  private static GenesisAssembler createAssembler(Path publicDirectory) {
    return new GenesisAssembler(publicDirectory, BundledDefinitions.createDefinitions());
  }
}
