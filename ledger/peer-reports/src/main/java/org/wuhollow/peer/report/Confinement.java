package org.wuhollow.peer.report;

/** An identity of the peer's own organization, and the only customer whose secrets it may read. */
record Confinement(int organizationId, String identity, String customer) {}
