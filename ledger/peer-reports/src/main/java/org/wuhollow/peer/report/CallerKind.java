package org.wuhollow.peer.report;

/** What a peer distinguishes about the caller of an RPC. "Own" means of the peer's organization. */
enum CallerKind {
  REMOVED_NODE("a removed node"),
  ORDERER("an orderer"),
  FOREIGN_PEER("a peer of another organization"),
  OWN_PEER("a peer"),
  FOREIGN_CLIENT("a client of another organization"),

  /** It has the organization's TLS key, as a revoked identity still does. */
  OWN_CLIENT("a client without an identity's credential"),

  CONFINED_IDENTITY("a confined identity"),
  UNCONFINED_IDENTITY("a client");

  private final String description;

  CallerKind(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
