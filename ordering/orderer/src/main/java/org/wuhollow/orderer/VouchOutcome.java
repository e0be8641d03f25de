package org.wuhollow.orderer;

import java.util.List;

/** An orderer's answer to its operator's vouch. */
public sealed interface VouchOutcome {
  /** The statement applies. */
  record Accepted() implements VouchOutcome {}

  /** The node is no orderer of its configuration. */
  record NotAnOrderer() implements VouchOutcome {}

  /** The orderer has ended one epoch, and not yet started the next. */
  record BetweenEpochs() implements VouchOutcome {}

  /** The disk's files are a copy or a replacement, on which the orderer has not caught up yet. */
  record CopiedDisk() implements VouchOutcome {}

  /** The markers at the nodes {@code holderNames} show a vote that the disk has forgotten. */
  record OldDisk(List<String> holderNames) implements VouchOutcome {}
}
