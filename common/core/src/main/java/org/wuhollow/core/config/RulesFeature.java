package org.wuhollow.core.config;

/**
 * What each rules version introduces. A node uses a feature only once the configuration has that
 * version, since nodes of the previous release can be running until then. docs/reference/upgrade.md
 * lists those of the newest version.
 */
public enum RulesFeature {
  /** The leader proposes the block time, instead of the acknowledgements stating it. */
  PROPOSED_BLOCK_TIME(2),

  /** An added peer does not replace a peer that holds another member's vote markers. */
  STABLE_MARKER_PEERS(5),

  /** A bft vote waits for markers at other members, so that a start needs no own peer. */
  FOREIGN_BFT_MARKERS(5),

  CERTIFICATE_REVOCATION(3),

  /** A configuration block has the time of its proposal, instead of the previous block's. */
  TIMED_UPDATES(5),

  /** A change of the members invalidates the transactions in flight that depend on them. */
  MEMBERS_VERSION(3),

  /** A cancellation can exceed a limit that was lowered after its transaction was endorsed. */
  OVERSIZED_CANCELLATIONS(3),

  /** A successor that is itself suspended does not protect a member from its removal. */
  SUSPENDED_SUCCESSORS(3),

  /** The liars among more orderers must stay fewer than any earlier quorum. */
  BOUNDED_ORDERER_GROWTH(3),

  /** Also successors. */
  SUSPENSIONS(2),

  /** Also guards that only a majority satisfies, and functions that suspended members can call. */
  OVERRIDABLE_GUARDS(4),

  /** The table of commodities in the configuration. */
  COMMODITIES(4),

  /** A header is valid only with the signatures of a quorum, not with f + 1. */
  QUORUM_HEADERS(3),

  /** Encryption keys and secret parameters in the configuration, and secrets in results. */
  SECRETS(4),

  /** Version 2 of the identity contract, whose limits a peer of an earlier release would ignore. */
  IDENTITY_LIMITS(4),
  /** Bundles with the sessions of several clients, and the collectors that build them. */
  SHARED_BUNDLES(4),

  /** Bundles in their compressed form. */
  COMPRESSED_BUNDLES(4),

  /** Every gateway that a peer still serves looks up its tokens' revocations on the ledger. */
  TOKEN_LOOKUPS(4),

  /** An installed JAR's reports and checks of effects count in proofs. */
  ATTESTING_JARS(4),

  /** An event's cursor names its block's hash. An earlier gateway or SDK would refuse it. */
  HASHED_CURSORS(5),

  /** A revocation or a change of limits invalidates the transactions that can depend on it. */
  AUTHORITY_VERSIONS(5),

  /** The identities that are confined to a customer have references of their own. */
  CUSTOMER_REFERENCES(5),

  /** A reference has the pending approval requests of only one operation. */
  REQUESTED_REFERENCES(5),

  /** Atomic proposals, and results of several contracts. */
  COMPOSITION(4),

  /** A result with a shape that no correct endorser produces is malformed. */
  RESULT_SHAPES(5),

  /** A debit is checked against the opening balance that its own transaction has written. */
  PENDING_OPENING_BALANCES(5),

  /** A delta that fails in block order is a conflict, so the function decides what follows. */
  DELTA_CONFLICTS(5),
  /** The body of a secret text has a tag. */
  TAGGED_TEXTS(5),

  /** A rejection's message is padded for a number with digit groups as for any other. */
  GROUPED_NUMBER_PADDING(5);

  private final int rulesVersion;

  RulesFeature(int rulesVersion) {
    this.rulesVersion = rulesVersion;
  }

  /** Returns the first version that has the feature. */
  public int getRulesVersion() {
    return rulesVersion;
  }

  public boolean isActiveUnder(int activeRulesVersion) {
    return activeRulesVersion >= rulesVersion;
  }
}
