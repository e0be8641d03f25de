package org.wuhollow.contract.spi;

import java.util.List;
import java.util.function.Supplier;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;

/**
 * The peer's side of one invocation's {@link org.wuhollow.contract.Secrets}. No method reports a
 * failure before {@link #verifySteps}, since a function must not observe one.
 */
public interface SecretVault {
  /** All steps hold. */
  int PASSED = -1;

  /** The invocation fails for a reason that the vault keeps. */
  int REFUSED = -2;

  /** Reads only public amounts, and serves no transaction with secrets. */
  SecretVault NONE = forReading(SecretReader.NONE);

  /** Returns the vault of a query or a report. */
  static SecretVault forReading(SecretReader reader) {
    return () -> reader;
  }

  /** Returns the result of {@code simulation}, which uses this vault, or throws its failure. */
  default SimulationResult runSimulation(Supplier<SimulationResult> simulation) {
    return simulation.get();
  }

  /** In a transaction, the reader reveals nothing until a step has failed. */
  SecretReader getReader();

  default byte[] encodeAmount(SecretAmount amount) {
    throw new IllegalStateException("this invocation cannot encrypt an amount");
  }

  /** {@code readerIds} are ascending, and include the caller's member. */
  default byte[] encryptArgument(int index, List<Integer> readerIds) {
    throw new IllegalStateException("this invocation cannot encrypt an argument");
  }

  /** Returns {@link #PASSED}, {@link #REFUSED}, or the index of a step that needs its message. */
  default int verifySteps(List<SecretStep> steps) {
    throw new IllegalStateException("this invocation cannot check secret amounts");
  }
}
