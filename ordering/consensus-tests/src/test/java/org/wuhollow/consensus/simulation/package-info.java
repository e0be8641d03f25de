/**
 * A seeded, deterministic simulator of whole orderers under the {@code bft} plugin: the shipped
 * lane, consensus, assembly and storage code, with simulated time, network, disks and signatures.
 * docs/reference/simulation.md lists the faults and invariants.
 */
package org.wuhollow.consensus.simulation;
