package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Map;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/** Writes the postings of one contract's accounts that the peer's member guards to one batch. */
final class PostingWriter {
  private final HistoryEnvironment environment;
  private final int contractId;
  private final StoreBatch batch;
  private final Map<ByteString, StoredPosting> lastPostings;

  /** {@code lastPostings} caches those of the snapshot by account, and gets the new ones. */
  PostingWriter(
      HistoryEnvironment environment,
      int contractId,
      StoreBatch batch,
      Map<ByteString, StoredPosting> lastPostings) {
    this.lastPostings = lastPostings;
    this.environment = environment;
    this.contractId = contractId;
    this.batch = batch;
  }

  void addPublicChange(ByteString stateKey, long version, BigInteger units) {
    if (units.signum() != 0 && environment.isOwnAccount(stateKey)) {
      addPosting(
          StateKeys.getContractKey(stateKey), version, StoredPosting.PUBLIC_CHANGE, units, false);
    }
  }

  /** Keeps the ciphertext of an amount that does not decrypt, since its key can still arrive. */
  void addPayments(TransactionResult result, long version) {
    for (OwnLeg leg : OwnLeg.listLegs(environment, contractId, result)) {
      SecretValue secret = leg.undecrypted();
      StoredPosting posting =
          addPosting(leg.account(), version, leg.paymentIndex(), leg.units(), secret != null);
      if (secret != null) {
        batch.putValue(
            posting.createKey(StoreKeys.UNDECRYPTED, leg.account()),
            new ByteWriter()
                .writeByte(leg.isDebit() ? 1 : 0)
                .writeRaw(hasPossibleReaders(secret) ? secret.encode() : ByteString.EMPTY)
                .toByteArray());
      }
    }
  }

  /**
   * Each leg stores its own copy of the value. One with more readers than there have been members
   * is forged, and could multiply 250 KB to gigabytes, so its balance stays unknown instead.
   */
  private boolean hasPossibleReaders(SecretValue secret) {
    return secret.header().readers().size()
        < environment.ledger().getConfiguration().getMessage().getNextOrganizationId();
  }

  private StoredPosting addPosting(
      ByteString account, long version, int paymentIndex, BigInteger units, boolean isUndecrypted) {
    StoredPosting last =
        lastPostings.computeIfAbsent(
            account, _ -> StoredPosting.findLast(batch.getSnapshot(), account, version));
    var posting =
        new StoredPosting(
            version,
            last.version() == version ? last.sequence() + 1 : 0,
            paymentIndex,
            units,
            paymentIndex == StoredPosting.PUBLIC_CHANGE
                ? last.paymentSum()
                : last.paymentSum().add(units),
            last.hasUndecrypted() || isUndecrypted);
    lastPostings.put(account, posting);
    batch.putValue(posting.createKey(StoreKeys.POSTING, account), posting.encodeValue());
    return posting;
  }
}
