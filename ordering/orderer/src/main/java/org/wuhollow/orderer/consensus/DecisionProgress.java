package org.wuhollow.orderer.consensus;

/**
 * How far one orderer's agreement has come. Among any quorum of rejoined orderers, a correct one
 * has an {@code acceptedSequence} at or above every decision that exists anywhere.
 *
 * @param acceptedSequence the highest sequence that this orderer has helped, or may have helped, to
 *     decide. It falls when the plugin discards an undecided value
 * @param deliveredSequence the application has received every decision up to here. It reaches
 *     {@code acceptedSequence} without new work, as long as a quorum is connected
 */
public record DecisionProgress(long acceptedSequence, long deliveredSequence) {}
