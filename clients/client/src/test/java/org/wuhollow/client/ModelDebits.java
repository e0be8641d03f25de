package org.wuhollow.client;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.protocol.RecentDebit;
import org.wuhollow.protocol.ValidityFlag;

/** The validators' rule for debits in a {@link CpuBoundNetwork}. Each peer has one table. */
final class ModelDebits {
  private static final int ACCOUNTS_PER_OWNER_AND_BANK = 400;

  record Debit(int bankId, String key, Map<Integer, Long> balanceHeightsByPeerId) {}

  private record LastDebit(int peerId, long height) {}

  int orderedCount;
  int conflictCount;

  private final Map<Hash, Debit> debitsByLeafHash = new HashMap<>();
  private final Map<String, LastDebit> lastDebitsByKey = new HashMap<>();

  /** Returns null unless a bank must endorse for an account's owner. */
  static Debit drawDebit(int ownerId, OrganizationSet required, SplittableRandom random) {
    for (int id = HarvestLoad.FIRST_BANK_ID; id < HarvestLoad.FIRST_WAREHOUSE_ID; id++) {
      if (ownerId < HarvestLoad.FIRST_BANK_ID && required.contains(id)) {
        // This power approximates a Zipf exponent of 0.8.
        int account = (int) (ACCOUNTS_PER_OWNER_AND_BANK * Math.pow(random.nextDouble(), 5));
        return new Debit(
            id, "counter-debit/" + id + "/" + ownerId + "-" + account, new HashMap<>());
      }
    }
    return null;
  }

  void recordExecution(Hash leafHash, Debit debit) {
    debitsByLeafHash.put(leafHash, debit);
  }

  void recordEndorsement(Hash leafHash, int peerId, long height) {
    Debit debit = debitsByLeafHash.get(leafHash);
    if (debit != null) {
      debit.balanceHeightsByPeerId().put(peerId, height);
    }
  }

  /** Call this only for a debit that has conflicted. */
  RecentDebit getRecentDebit(Debit debit) {
    return RecentDebit.newBuilder()
        .setArbiterId(debit.bankId())
        .setTableId(Reservation.createTableId(lastDebitsByKey.get(debit.key()).peerId(), 0))
        .build();
  }

  ValidityFlag validateDebit(Debit debit, Bundle bundle, long height) {
    int peerId =
        bundle.endorsements().stream()
            .mapToInt(Endorsement::peerId)
            .filter(
                id ->
                    CpuBoundNetwork.CONFIGURATION.findPeer(id).getOrganizationId()
                        == debit.bankId())
            .findFirst()
            .orElseThrow();
    orderedCount++;
    LastDebit last = lastDebitsByKey.get(debit.key());
    if (last != null
        && last.peerId() != peerId
        && last.height() > debit.balanceHeightsByPeerId().get(peerId)) {
      conflictCount++;
      return ValidityFlag.READ_CONFLICT;
    }
    lastDebitsByKey.put(debit.key(), new LastDebit(peerId, height));
    return ValidityFlag.VALID;
  }
}
