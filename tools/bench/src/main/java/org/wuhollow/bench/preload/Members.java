package org.wuhollow.bench.preload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.sampling.ZipfSampler;
import org.wuhollow.grain.Roles;
import org.wuhollow.protocol.Organization;

/**
 * The organizations of the genesis by role. The benchmark names an organization by its index in
 * ascending order of ID, which is also its popularity rank.
 */
public final class Members {
  public static final int MAX_COUNT = 4096;

  private final List<Organization> organizations;
  private final int[] ids;
  final int[] warehouses;
  final int[] banks;
  private final int[] shippers;

  /** The organizations that hold receipts and own accounts. */
  final int[] holders;

  public Members(List<Organization> genesisOrganizations) {
    organizations =
        genesisOrganizations.stream().sorted(Comparator.comparingInt(Organization::getId)).toList();
    ids = organizations.stream().mapToInt(Organization::getId).toArray();
    warehouses = findWithAnyRole(Roles.WAREHOUSE);
    banks = findWithAnyRole(Roles.BANK);
    shippers = findWithAnyRole(Roles.SHIPPER);
    int[] merchants = findWithAnyRole(Roles.TRADER, Roles.SHIPPER);
    holders = merchants.length >= 2 ? merchants : IntStream.range(0, ids.length).toArray();
    if (warehouses.length == 0 || banks.length == 0 || ids.length < 3 || ids.length > MAX_COUNT) {
      throw new BenchException(
          String.format(
              Locale.ROOT,
              "the benchmark needs 3 to %d organizations, a warehouse and a bank among them",
              MAX_COUNT));
    }
  }

  private int[] findWithAnyRole(String... roles) {
    return IntStream.range(0, organizations.size())
        .filter(
            index ->
                Arrays.stream(roles).anyMatch(organizations.get(index).getRolesList()::contains))
        .toArray();
  }

  /** Returns whether the benchmark ever gives, offers or pledges a receipt to the organization. */
  public boolean receivesReceipts(int index) {
    return Arrays.binarySearch(holders, index) >= 0 || Arrays.binarySearch(banks, index) >= 0;
  }

  public int getCount() {
    return ids.length;
  }

  public Organization getOrganization(int index) {
    return organizations.get(index);
  }

  public int getId(int index) {
    return ids[index];
  }

  /** Returns a negative number for an organization that joined after the genesis. */
  public int findIndex(int organizationId) {
    return Arrays.binarySearch(ids, organizationId);
  }

  public WeightedSampler createSampler(double zipf) {
    return createSampler(IntStream.range(0, ids.length), zipf);
  }

  public WeightedSampler createBankSampler(double zipf) {
    return createSampler(Arrays.stream(banks), zipf);
  }

  /** The sampler is empty if there is no shipper. */
  public WeightedSampler createShipperSampler(double zipf) {
    return createSampler(Arrays.stream(shippers), zipf);
  }

  /** Draws among the first maxCount holders. */
  public WeightedSampler createHolderSampler(double zipf, int maxCount) {
    return createSampler(Arrays.stream(holders).limit(maxCount), zipf);
  }

  private static WeightedSampler createSampler(IntStream indexes, double zipf) {
    return new WeightedSampler(indexes, index -> ZipfSampler.computeWeight(index, zipf));
  }
}
