/*
 * Restored orderers: can a quorum decide a second block at a height that a peer holds?
 *
 * Quorums decide a chain, and each peer receives a prefix. Then all orderers stop, and each returns
 * with any prefix of its log, the empty one included. An orderer's markers are one number here;
 * restart-markers.pml checks that its holders behave so. A second block must be above the blocks of
 * every peer, also of one that never answers. With RESTORED_MARKERS the markers return to earlier
 * values too, and with FORCED_VOUCH operators override them. A second block must then be above the
 * blocks of every reachable peer. Holders can always have lost an orderer's markers.
 * With UPDATE_HEIGHT, that block changes the orderers' keys, and no peer serves the update apart from
 * its block. An orderer below it cannot verify a head above it.
 *
 * Parameters: N, QUORUM, ANSWERS, PEERS, MAX_HEIGHT; optionally RESTORED_MARKERS, FORCED_VOUCH,
 * UPDATE_HEIGHT.
 * Mutations: NO_PEER_HEADS, NO_MARKER_WAIT, VOUCH_IGNORES_MARKERS, LOST_MARKERS_COUNT,
 * MAJORITY_REPLACES_MARKERS, UNVERIFIED_HEAD_IS_SILENCE.
 * PROTECT_SILENT_PEERS demands the stronger property although the markers are wrong, which no rule
 * can provide. Neither can one if no reachable node has a block or a marker, as in a new network.
 */
#include "common.pml"
#define ALL_PEERS (BIT(PEERS) - 1)

#if (defined(RESTORED_MARKERS) || defined(FORCED_VOUCH)) && !defined(PROTECT_SILENT_PEERS)
#define PROTECTED_PEERS reachablePeers
#else
#define PROTECTED_PEERS ALL_PEERS
#endif
#ifdef NO_PEER_HEADS
#define HAS_PEER_BLOCKS(i) true
#else
#define HAS_PEER_BLOCKS(i) (logHeight[i] >= highestHead[i])
#endif
#ifdef UNVERIFIED_HEAD_IS_SILENCE
#define COUNTS_HEAD(i, j) (peerHeight[j] <= UPDATE_HEIGHT || logHeight[i] >= UPDATE_HEIGHT)
#else
#define COUNTS_HEAD(i, j) true
#endif
#define COVERS_MARKER(i) (logHeight[i] >= marker[i])
#ifdef NO_MARKER_WAIT
#define MAY_SKIP_SILENT_PEERS(i) true
#elif defined(MAJORITY_REPLACES_MARKERS)
#define MAY_SKIP_SILENT_PEERS(i) (2 * SIZE(reachablePeers) > PEERS)
#else
#define MAY_SKIP_SILENT_PEERS(i) HAS(coveringOrderers, i)
#endif
#if defined(FORCED_VOUCH) || defined(VOUCH_IGNORES_MARKERS)
#define MAY_VOUCH(i) true
#else
#define MAY_VOUCH(i) HAS(coveringOrderers, i)
#endif

byte logHeight[N], marker[N], peerHeight[PEERS];
byte answeredPeers[N], highestHead[N];
byte reachablePeers, establishedOrderers;
byte coveringOrderers; /* those whose disks covered their markers at the start */

inline find_highest_log(orderers) {
  height = 0;
  for (j : 0 .. N - 1) {
    height = (HAS(orderers, j) -> MAX(height, logHeight[j]) : height)
  }
}

active proctype system() {
  byte i, j, voters, height, chainHeight;
  do
  :: atomic { /* A quorum decides the next block. */
       chainHeight < MAX_HEIGHT ->
       select(voters : 1 .. BIT(N) - 1);
       if
       :: SIZE(voters) >= QUORUM ->
          chainHeight++;
          for (i : 0 .. N - 1) {
            logHeight[i] = (HAS(voters, i) -> chainHeight : logHeight[i]);
            marker[i] = logHeight[i]
          }
       :: else
       fi;
       voters = 0
     }
  :: break
  od;
  atomic {
    for (i : 0 .. PEERS - 1) {
      select(height : 0 .. chainHeight);
      peerHeight[i] = height
    }
    for (i : 0 .. N - 1) {
      select(height : 0 .. logHeight[i]);
      logHeight[i] = height;
#ifdef RESTORED_MARKERS
      if :: marker[i] = height :: skip fi;
#endif
      if
      :: coveringOrderers = coveringOrderers | (COVERS_MARKER(i) -> BIT(i) : 0)
      :: skip; /* The holders that answer have lost its markers. */
#ifdef LOST_MARKERS_COUNT
         coveringOrderers = coveringOrderers | BIT(i)
#endif
      fi;
      marker[i] = 0
    }
    select(reachablePeers : 0 .. ALL_PEERS);
    i = 0; height = 0; chainHeight = 0
  }
end:
  do
  :: atomic {
       select(i : 0 .. N - 1);
       if
       :: select(j : 0 .. PEERS - 1); /* A peer reports its head. */
          if
          :: HAS(reachablePeers, j) ->
             answeredPeers[i] = answeredPeers[i] | BIT(j);
             highestHead[i] = (COUNTS_HEAD(i, j) -> MAX(highestHead[i], peerHeight[j]) : highestHead[i])
          :: else
          fi
       :: logHeight[i] < highestHead[i] -> logHeight[i]++ /* Fetch a block from a peer. */
       :: SIZE(establishedOrderers & ~BIT(i)) >= ANSWERS -> /* The normal case. */
          find_highest_log(establishedOrderers | BIT(i));
          logHeight[i] = height;
          establishedOrderers = establishedOrderers | BIT(i)
       :: /* All orderers answered, the network is new, or N is 1. It learns nothing from them. */
          answeredPeers[i] == reachablePeers && HAS_PEER_BLOCKS(i) &&
          (reachablePeers == ALL_PEERS || MAY_SKIP_SILENT_PEERS(i)) ->
          establishedOrderers = establishedOrderers | BIT(i)
       :: /* Its markers or its operator vouch. */
          answeredPeers[i] == reachablePeers && HAS_PEER_BLOCKS(i) && MAY_VOUCH(i) ->
          establishedOrderers = establishedOrderers | BIT(i)
       fi;
       i = 0; j = 0; height = 0
     }
  :: atomic { /* A quorum decides the block after its highest log. */
       select(voters : 1 .. BIT(N) - 1);
       if
       :: SIZE(voters) >= QUORUM && (voters & establishedOrderers) == voters ->
          find_highest_log(voters);
          for (j : 0 .. PEERS - 1) {
            assert(!HAS(PROTECTED_PEERS, j) || height >= peerHeight[j])
          }
       :: else
       fi;
       j = 0; voters = 0; height = 0
     }
  od
}
