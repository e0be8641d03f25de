package org.wuhollow.contract.testing;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.contract.spi.OrganizationDirectory;

/** What the harnesses of several contracts share. */
final class MemoryNetwork {
  private static final int TRANSACTION_ID_BYTES = 32;

  /** A contract's ID is its index. */
  final List<MemoryContract> contracts = new ArrayList<>();

  final List<Organization> organizations = new ArrayList<>();
  final List<Organization> formerOrganizations = new ArrayList<>();
  final List<Integer> suspendedIds = new ArrayList<>();
  MinimumPeriods minimumPeriods = MinimumPeriods.UNSET;
  List<CommodityDefinition> commodities = CommodityDefinition.DEFAULTS;
  Instant time = Instant.parse("2030-01-01T00:00:00Z");
  long invocationCount;

  MemoryContract addContract(Contract code, boolean isOpeningState) {
    contracts.add(new MemoryContract(contracts.size(), code, isOpeningState));
    return contracts.getLast();
  }

  Optional<FunctionTarget> findTarget(String contractName, String functionName) {
    return contracts.stream()
        .filter(contract -> contract.descriptor.name().equals(contractName))
        .findFirst()
        .flatMap(contract -> contract.findTarget(functionName));
  }

  byte[] createTransactionId() {
    return ByteBuffer.allocate(TRANSACTION_ID_BYTES).putLong(++invocationCount).array();
  }

  OrganizationDirectory createDirectory() {
    return new OrganizationDirectory(
        organizations.stream()
            .filter(organization -> !formerOrganizations.contains(organization))
            .toList(),
        formerOrganizations,
        suspendedIds,
        minimumPeriods,
        commodities);
  }
}
