/**
 * The behavior that every consensus plugin owes the orderer, tested with real threads, clocks and
 * files over a network that the test controls. {@link
 * org.wuhollow.consensus.conformance.ConformanceSuite} holds the scenarios, and each plugin has one
 * subclass.
 */
package org.wuhollow.consensus.conformance;
