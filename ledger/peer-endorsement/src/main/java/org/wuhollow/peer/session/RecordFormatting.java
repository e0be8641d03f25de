package org.wuhollow.peer.session;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.host.ContractInspector;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.contract.InstalledCode;
import org.wuhollow.peer.contract.InstalledCodeRegistry;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FormatRecordsRequest;
import org.wuhollow.protocol.FormatRecordsResponse;
import org.wuhollow.protocol.FormatterSelector;
import org.wuhollow.protocol.RecordTypes;

/** Runs installed contracts' formatters for clients, which never load a JAR. Thread-safe. */
final class RecordFormatting {
  private record MemberNames(long configurationNumber, Map<Integer, String> namesById) {}

  private final InstalledCodeRegistry registry;
  private final Supplier<NetworkConfiguration> configuration;
  private volatile MemberNames cachedNames = new MemberNames(-1, Map.of());

  RecordFormatting(InstalledCodeRegistry registry, Supplier<NetworkConfiguration> configuration) {
    this.registry = registry;
    this.configuration = configuration;
  }

  RecordTypes getRecordTypes(FormatterSelector selector) {
    byte[] encoded = resolveCode(selector).encodeRecordTypes();
    return RecordTypes.newBuilder().setEncoded(ByteString.copyFrom(encoded)).build();
  }

  FormatRecordsResponse formatRecords(FormatRecordsRequest request) {
    FormatRecordsResponse.Builder response = FormatRecordsResponse.newBuilder();
    for (ContractInspector.FormattedRecord formatted :
        resolveCode(request.getFormatter())
            .formatRecords(
                request.getChangesList().stream().map(RecordFormatting::convertChange).toList(),
                getMemberNames(),
                request.getSecretsList().stream().map(RecordFormatting::convertSecret).toList())) {
      response.addRecords(
          FormatRecordsResponse.Record.newBuilder()
              .setJson(formatted.json())
              .addAllRequestedSecrets(
                  formatted.requestedSecrets().stream()
                      .map(UnsafeByteOperations::unsafeWrap)
                      .toList()));
    }
    return response.build();
  }

  private InstalledCode resolveCode(FormatterSelector selector) {
    ContractDefinition definition = configuration.get().findContract(selector.getContract());
    if (definition == null || definition.getVersion() < selector.getMinVersion()) {
      throw Status.UNAVAILABLE
          .withDescription(
              "the peer's configuration lacks version %s of contract %s"
                  .formatted(selector.getMinVersion(), selector.getContract()))
          .asRuntimeException();
    }
    if (configuration.get().getNumber() < selector.getMinConfigurationNumber()) {
      throw Status.UNAVAILABLE
          .withDescription("the peer lacks configuration " + selector.getMinConfigurationNumber())
          .asRuntimeException();
    }
    if (definition.getCodeHash().isEmpty()) {
      throw Status.NOT_FOUND
          .withDescription("contract " + definition.getName() + " has no JAR")
          .asRuntimeException();
    }
    return registry.getCode(definition);
  }

  private Map<Integer, String> getMemberNames() {
    NetworkConfiguration current = configuration.get();
    MemberNames names = cachedNames;
    if (names.configurationNumber() != current.getNumber()) {
      Map<Integer, String> namesById = new HashMap<>();
      namesById.put(GuardRule.MAJORITY_ID, current.getOrganizationName(GuardRule.MAJORITY_ID));
      for (int id = 1; id < current.getMessage().getNextOrganizationId(); id++) {
        namesById.put(id, current.getLastOrganizationName(id));
      }
      names = new MemberNames(current.getNumber(), namesById);
      cachedNames = names;
    }
    return names.namesById();
  }

  private static ContractInspector.RecordChange convertChange(FormatRecordsRequest.Change change) {
    return new ContractInspector.RecordChange(
        change.getKey(),
        change.hasValue() ? Optional.of(change.getValue().toByteArray()) : Optional.empty(),
        change.getDelta());
  }

  private static ContractInspector.RevealedSecret convertSecret(
      FormatRecordsRequest.Secret secret) {
    return new ContractInspector.RevealedSecret(
        secret.getEncrypted().toByteArray(),
        secret.getText(),
        secret.hasUnits() ? OptionalLong.of(secret.getUnits()) : OptionalLong.empty());
  }
}
