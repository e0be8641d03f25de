/**
 * The {@code bft} plugin: PBFT with signatures, a stable leader and a hash-chained log, as a
 * deterministic state machine. docs/reference/bft.md describes the protocol and argues its safety.
 *
 * <p>{@link org.wuhollow.consensus.bft.MessageRouter} validates input, {@link
 * org.wuhollow.consensus.bft.Replica} owns the state transitions, and each other class has one
 * role.
 */
package org.wuhollow.consensus.bft;
