package org.wuhollow.peer.endorse;

import java.util.List;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.SecretStep;
import org.wuhollow.contract.spi.SecretVault;

/**
 * Reproduces the reads of another member's rejection, whose reason only that member can see. That
 * member selects these vaults, so their placeholders must never be endorsed as changes.
 */
final class RejectingVaults implements CallVaults, SecretVault {
  private int remainingCallCount;

  /** The secret checks of the first {@code passedCallCount} calls pass, and all later ones fail. */
  RejectingVaults(int passedCallCount) {
    remainingCallCount = passedCallCount;
  }

  @Override
  public SecretVault createVault(Call call) {
    return this;
  }

  @Override
  public void completeCall(Call call, SecretVault vault) {
    remainingCallCount--;
  }

  @Override
  public SecretReader getReader() {
    return SecretReader.NONE;
  }

  @Override
  public byte[] encodeAmount(SecretAmount amount) {
    return new SecretAmount.Public(0).encode();
  }

  @Override
  public byte[] encryptArgument(int index, List<Integer> readerIds) {
    return new byte[0];
  }

  @Override
  public int verifySteps(List<SecretStep> steps) {
    return remainingCallCount > 0 ? PASSED : REFUSED;
  }
}
