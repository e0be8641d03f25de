package org.wuhollow.contract;

/**
 * A contract, found through {@link java.util.ServiceLoader}.
 *
 * <p>Handlers run concurrently, on the peers of several organizations, and all must compute the
 * same result. They may therefore use nothing but their {@link ContractContext}: no clock, no
 * randomness, no I/O and no mutable fields.
 */
public interface Contract {
  ContractDescriptor getDescriptor();
}
