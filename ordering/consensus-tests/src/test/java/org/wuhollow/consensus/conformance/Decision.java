package org.wuhollow.consensus.conformance;

import org.wuhollow.orderer.consensus.DecisionPosition;

/** A decided value, as a final block would record it. */
record Decision(long epoch, DecisionPosition position, String value) {}
