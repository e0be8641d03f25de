package org.wuhollow.client.reader;

/**
 * What an event stream shares with the streams of other identities, among the views of one {@link
 * LedgerReader}. Peers cannot end a stream that shares anything, so its owner must close it when
 * its identity is revoked.
 */
public enum EventSharing {
  /** Only streams of the same identity share their work. */
  NONE,

  /** The blocks and their public contents. The stream's own identity reveals its secrets. */
  PUBLIC_CONTENTS,

  /** Also the revealed secrets. Only for an identity that may read all of its organization's. */
  ALL_CONTENTS
}
