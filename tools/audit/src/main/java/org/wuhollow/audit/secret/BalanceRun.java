package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.log.RunFile;

/** The total of the sums that a peer's balance index holds for a span of blocks. */
record BalanceRun(int organizationId, long firstHeight, long lastHeight, PaymentTotal total) {
  private static final RunFile.Format FORMAT =
      new RunFile.Format(
          "data/balance-index", /* magic= */ 0x5748424c, /* entryBytes= */ 48); // "WHBL"
  private static final int SUM_BYTES = 16;

  /** Returns the intact runs by height, and reports the others. */
  static List<BalanceRun> readRuns(PeerLedger peer, Findings findings) throws IOException {
    return RunFile.readRuns(peer, FORMAT, findings, BalanceRun::readRun).stream()
        .sorted(Comparator.comparingLong(BalanceRun::firstHeight))
        .toList();
  }

  BalanceRun appendRun(BalanceRun next) {
    return new BalanceRun(organizationId, firstHeight, next.lastHeight, total.addTotal(next.total));
  }

  private static BalanceRun readRun(RunFile file) throws IOException {
    var total = new AtomicReference<>(PaymentTotal.ZERO);
    int organizationId =
        file.readEntries(
            entry -> total.accumulateAndGet(decodeEntry(entry), PaymentTotal::addTotal));
    return new BalanceRun(
        organizationId, file.firstHeight(), file.lastHeight(), Objects.requireNonNull(total.get()));
  }

  private static PaymentTotal decodeEntry(ByteBuffer entry) {
    ByteString accountHash = ByteString.copyFrom(entry, PaymentTotal.ACCOUNT_HASH_BYTES);
    var sum = new BigInteger(ByteString.copyFrom(entry, SUM_BYTES).toByteArray());
    long missingInputs = entry.getLong();
    return missingInputs == 0 ? PaymentTotal.ofUnits(accountHash, sum) : PaymentTotal.UNREADABLE;
  }
}
