package org.wuhollow.client.reader;

import java.util.HashMap;
import java.util.Map;

/** The feeds of a reader and its views that have an open stream. Thread-safe. */
final class BlockFeeds {
  private final RecordDecoders records;
  private final PartyFinder partyFinder;

  /** By identity, or by {@link EventSharing} for the one that all identities share. */
  private final Map<Object, BlockFeed> feeds = new HashMap<>();

  BlockFeeds(RecordDecoders records) {
    this.records = records;
    partyFinder = new PartyFinder(records);
  }

  PartyFinder getPartyFinder() {
    return partyFinder;
  }

  synchronized BlockFeed joinFeed(PeerCaller caller, EventSharing sharing) {
    BlockFeed feed =
        feeds.computeIfAbsent(
            sharing == EventSharing.NONE ? caller.getIdentityKey() : EventSharing.PUBLIC_CONTENTS,
            key -> new BlockFeed(records));
    feed.addStream();
    return feed;
  }

  synchronized void leaveFeed(BlockFeed feed) {
    if (feed.removeStream()) {
      feeds.values().remove(feed);
    }
  }
}
