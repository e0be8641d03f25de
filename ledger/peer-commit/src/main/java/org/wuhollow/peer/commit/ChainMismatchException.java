package org.wuhollow.peer.commit;

import java.io.IOException;

/** Blocks that this peer holds are not on the chain that other organizations confirm. */
public final class ChainMismatchException extends IOException {
  private static final long serialVersionUID = 1L;

  public ChainMismatchException(long height) {
    super(
        "its stored blocks and the confirmed ones are of different chains, or have different flags, at height "
            + height);
  }

  /** Records the halt for the next opening of the ledger. An earlier reason stays. */
  public void haltClosedLedger(LedgerEnvironment environment) {
    Halt.readFile(environment)
        .orElse(new Halt(String.valueOf(getMessage())))
        .writeFile(environment);
  }
}
