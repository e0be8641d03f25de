package org.wuhollow.consensus.conformance;

import java.util.List;

/** The configuration under which the plugins run. */
record Epoch(long number, List<Integer> ordererIds, int quorumSize) {}
