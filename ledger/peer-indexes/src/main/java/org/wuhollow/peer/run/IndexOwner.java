package org.wuhollow.peer.run;

import org.wuhollow.core.crypto.Hash;

/** Which index of which organization a run belongs to. */
public record IndexOwner(IndexKind kind, Hash networkId, int organizationId) {}
