package org.wuhollow.peer.endorse;

import java.util.Optional;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.SecretVault;

/** Gives each call of one transaction or query its access to secrets. */
@FunctionalInterface
interface CallVaults {
  SecretVault createVault(Call call);

  /** Tells that the call with this vault has succeeded. */
  default void completeCall(Call call, SecretVault vault) {}

  /** Returns the number of payments of the completed calls. */
  default int getPaymentCount() {
    return 0;
  }

  /** See {@link CallSequence.Environment#findSealedArgument}. */
  default Optional<byte[]> findSealedArgument(int argumentIndex) {
    return Optional.empty();
  }
}
