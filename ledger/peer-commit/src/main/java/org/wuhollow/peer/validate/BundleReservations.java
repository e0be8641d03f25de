package org.wuhollow.peer.validate;

import java.util.List;
import java.util.Objects;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.ResultView;

/** Finds the reservation of each debit among the verified endorsements of its bundle. */
record BundleReservations(NetworkConfiguration configuration, List<Endorsement> endorsements) {
  /** Gives the debit keys of {@code candidate}, which {@code slice} holds, their tables. */
  void markDebits(int entryIndex, ResultView result, Candidate candidate, Slice slice) {
    for (Payment payment : result.payments()) {
      for (Payment.Leg leg : payment.legs()) {
        int keyIndex = candidate.firstKeyIndex + leg.keyIndex();
        if (leg.isDebit() && !slice.getOperations().isDebit(keyIndex)) {
          KeyView key = result.getKey(leg.keyIndex());
          int arbiterId =
              configuration
                  .getGuardRules(key.getContractId())
                  .findArbiter(
                      result.bytes(), key.getKeyOffset(), key.getKeyOffset() + key.getKeyLength());
          markDebit(entryIndex, leg, arbiterId, slice.getOperations(), keyIndex);
        }
      }
    }
  }

  /** Each endorser of the arbiter has counted the debit, so the first one's table suffices. */
  private void markDebit(
      int entryIndex, Payment.Leg leg, int arbiterId, KeyOperations operations, int keyIndex) {
    for (Endorsement endorsement : endorsements) {
      Reservation reservation = endorsement.reservation();
      if (reservation != null
          && endorsement.subset().get(entryIndex)
          && Objects.requireNonNull(configuration.findPeer(endorsement.peerId()))
                  .getOrganizationId()
              == arbiterId) {
        int position = endorsement.subset().get(0, entryIndex).cardinality();
        operations.setDebit(
            keyIndex,
            reservation.getTableId(position, leg.keyIndex()),
            reservation.balanceHeight());
        return;
      }
    }
    operations.setDebit(keyIndex, Reservation.NO_TABLE, 0);
  }
}
