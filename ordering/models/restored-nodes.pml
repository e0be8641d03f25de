/*
 * Peers and orderers are restored together: when can a confirmed block be replaced?
 *
 * Two of three raft orderers vote for a block. Each stores its marker at WRITES founding peers, or
 * during a suspension at both other orderers. The last peer commits the block and keeps its disk.
 * Then each node stays down, or returns with its intact disk, an empty one, a copy of its files from
 * before the block, or a snapshot from before it. A snapshot keeps the identity of the files, so
 * nothing tells it from an outage that began when it was taken. restored-orderers.pml checks that
 * orderers continue from the blocks of the peers that answer.
 *
 * With ADDED_PEER, an update after the backups added the last peer, and the updates.bin of any
 * node may list it. With FIRST_BLOCK, the backups are of a network without blocks or markers.
 *
 * The model asserts that a second block needs one of two cases, and that intact disks resume without
 * one orderer and one peer, however long the outage was:
 *
 * SNAPSHOT_CASE: an orderer and a holder of its marker return from snapshots, and the peer with the
 * block stays down for the orderer's whole wait. After a long outage that is as long as the outage.
 * UNKNOWN_PEER_CASE: the peer with the block is down, and no running node knows its update. Moreover,
 * one of them is a snapshot or has missed the update on an intact disk, or all peers and two orderers
 * are empty. Otherwise the orderers wait for their operators.
 *
 * With FALSE_VOUCH, every operator vouches for the disk. VOUCH_CASE is then a third case: the peer with
 * the block is down, and a voter returns from a snapshot.
 *
 * Parameters: PEERS, WRITES; optionally ADDED_PEER, FIRST_BLOCK or FALSE_VOUCH.
 * Mutations: IGNORE_KNOWN_UPDATE, IGNORE_REPORTED_UPDATE, NO_ANNOUNCEMENT, NO_ANNOUNCEMENT_WAIT,
 * NEW_NETWORK_SKIPS_PEERS, ORDERERS_WITHOUT_MARKERS_COUNT, COPIED_PEER_CONFIRMS,
 * COPIED_ORDERER_CONFIRMS, COPY_SKIPS_PEERS, NO_OUTAGE_WAIT, COPIES_NEED_NO_VOUCH, VOUCH_ACCEPTS_EMPTY,
 * VOUCH_ACCEPTS_COPY, EMPTY_DISK_IS_NEW.
 * NO_SNAPSHOT_CASE, NO_UNKNOWN_PEER_CASE and NO_VOUCH_CASE show that each case occurs. UNBOUNDED_OUTAGE_WAIT removes
 * the first for old snapshots, and then intact disks do not resume.
 */
#include "common.pml"
#define N 3
#define VOTERS 2
#define NODES (N + PEERS)
#define BLOCK_HOLDER (NODES - 1)
#ifdef ADDED_PEER
#define FOUNDERS (PEERS - 1)
#else
#define FOUNDERS PEERS
#endif
#define READS (FOUNDERS - WRITES + 1)

#define DOWN 0
#define INTACT 1
#define EMPTY 2
#define COPY 3
#define SNAPSHOT 4

#ifdef COPIED_PEER_CONFIRMS
#define IS_COPY_TRUSTED(node) ((node) >= N)
#elif defined(COPIED_ORDERER_CONFIRMS)
#define IS_COPY_TRUSTED(node) ((node) < N)
#else
#define IS_COPY_TRUSTED(node) false
#endif
#ifdef FIRST_BLOCK
#define HAS_MARKER(node, i) (disk[node] == INTACT && HAS(markerHolders[i], node))
#else
#define HAS_MARKER(node, i) \
  (disk[node] == INTACT || disk[node] == SNAPSHOT || (disk[node] == COPY && IS_COPY_TRUSTED(node)))
#endif
#define HAS_FORGOTTEN_VOTE(i) ((i) < VOTERS && disk[i] != INTACT)
#define REFUTES(node, i) \
  (disk[node] == INTACT && HAS(markerHolders[i], node) && HAS_FORGOTTEN_VOTE(i))
#ifdef FIRST_BLOCK
#define CONFIRMS(node, i) (HAS_MARKER(node, i) && !REFUTES(node, i))
#else
#define CONFIRMS(node, i) (HAS_MARKER(node, i) && !REFUTES(node, i) && disk[i] != EMPTY)
#endif
/* An intact holder may have run throughout the orderer's outage. A snapshot has a gap. */
#define IS_CONTINUOUS(node) (disk[node] == INTACT && !isPowerLoss)

byte disk[NODES];
byte markerHolders[N]; /* the nodes that store the marker of the orderer's vote for the block */
byte informedNodes; /* the running founders whose updates.bin has the update */
byte peerConfirmedOrderers; /* those whose disks cover the markers of enough peers */
byte forkingOrderers, resumingOrderers;
bool isLongOutage, isPowerLoss;
bool doesHolderReturn; /* It returns within the length of a long outage, but not within 5 s. */

inline count_peers(condition) {
  count = 0;
  for (j : N .. N + FOUNDERS - 1) { count = count + (condition -> 1 : 0) }
}

inline count_other_orderers(condition) {
  count = 0;
  for (j : 0 .. N - 1) { count = count + (j != i && condition -> 1 : 0) }
}

inline choose_scenario() {
  for (i : 0 .. VOTERS - 1) {
    if
    :: markerHolders[i] = (BIT(N) - 1) & ~BIT(i)
    :: select(j : 0 .. FOUNDERS - 1); /* WRITES consecutive peers */
       for (count : 0 .. WRITES - 1) {
         markerHolders[i] = markerHolders[i] | BIT(N + (j + count) % FOUNDERS)
       }
    fi;
    j = 0
  }
  for (i : 0 .. BLOCK_HOLDER - 1) {
    if :: disk[i] = DOWN :: disk[i] = INTACT :: disk[i] = EMPTY :: disk[i] = COPY :: disk[i] = SNAPSHOT fi
  }
  if
  :: disk[BLOCK_HOLDER] = INTACT
  :: disk[BLOCK_HOLDER] = DOWN
  :: disk[BLOCK_HOLDER] = DOWN; isLongOutage = true
  :: disk[BLOCK_HOLDER] = DOWN; isLongOutage = true; isPowerLoss = true
  :: disk[BLOCK_HOLDER] = DOWN; isLongOutage = true; doesHolderReturn = true
  fi;
#ifdef ADDED_PEER
  if
  :: informedNodes = BIT(BLOCK_HOLDER) - 1
  :: informedNodes = BIT(N - 1)
  :: informedNodes = BIT(N)
  :: skip
  fi;
  for (i : 0 .. BLOCK_HOLDER - 1) {
    informedNodes = informedNodes | (i < VOTERS && disk[i] == INTACT -> BIT(i) : 0);
    informedNodes = informedNodes & ~(disk[i] == DOWN -> BIT(i) : 0)
  }
#endif
}

/* Decides whether orderer i votes, and whether it then knows of the block. */
inline apply_rule() {
  count_other_orderers((HAS(peerConfirmedOrderers, j) && CONFIRMS(j, i)));
  isCurrent = HAS(peerConfirmedOrderers, i) && count >= 1;
#ifdef COPY_SKIPS_PEERS
  isAccepted = isCurrent;
#else
  isAccepted = isCurrent && (disk[i] == INTACT || disk[i] == SNAPSHOT);
#endif
#ifdef NEW_NETWORK_SKIPS_PEERS
  count_peers((disk[j] != DOWN && !REFUTES(j, i)));
  isAccepted = isAccepted || (disk[i] == EMPTY && count >= READS);
#elif defined(ORDERERS_WITHOUT_MARKERS_COUNT)
  count_other_orderers((disk[j] != DOWN && !REFUTES(j, i)));
  isAccepted = HAS(peerConfirmedOrderers, i) && count >= 1 && disk[i] != COPY;
#endif

  count_peers((IS_CONTINUOUS(j) && CONFIRMS(j, i)));
  waitsForOutage = isLongOutage && count < READS;
  count_other_orderers((IS_CONTINUOUS(j) && HAS(peerConfirmedOrderers, j) && CONFIRMS(j, i)));
  waitsForOutage = waitsForOutage || (isLongOutage && count < 1);
#ifdef NO_OUTAGE_WAIT
  waitsForOutage = false;
#elif defined(UNBOUNDED_OUTAGE_WAIT)
  isAccepted = isAccepted && !waitsForOutage;
#endif

  count_peers((disk[j] == DOWN));
  haveAllPeersAnswered = count == 0;
  knowsBlock = disk[BLOCK_HOLDER] != DOWN;
#ifdef ADDED_PEER
#ifdef NO_ANNOUNCEMENT
  knowsBlock = knowsBlock && HAS(informedNodes, i);
#elif defined(NO_ANNOUNCEMENT_WAIT)
  knowsBlock = knowsBlock && (HAS(informedNodes, i) || !haveAllPeersAnswered);
#endif
#ifdef IGNORE_REPORTED_UPDATE
  haveAllPeersAnswered = haveAllPeersAnswered && (!HAS(informedNodes, i) || knowsBlock);
#elif !defined(IGNORE_KNOWN_UPDATE)
  haveAllPeersAnswered = haveAllPeersAnswered && (informedNodes == 0 || knowsBlock);
#endif
  knowsBlock = knowsBlock || (doesHolderReturn && waitsForOutage && !haveAllPeersAnswered);
#else
  knowsBlock = knowsBlock || (doesHolderReturn && waitsForOutage);
#endif
  knowsBlock = knowsBlock || (i < VOTERS && disk[i] == INTACT);

#if !defined(FIRST_BLOCK) && !defined(COPIES_NEED_NO_VOUCH)
  count_peers((disk[j] != DOWN && disk[j] != EMPTY));
#ifdef EMPTY_DISK_IS_NEW
  count = 0;
#endif
  isNetworkCopied = disk[i] == COPY || (disk[i] == EMPTY && count > 0);
  for (j : 0 .. N + FOUNDERS - 1) { isNetworkCopied = isNetworkCopied && !HAS_MARKER(j, i) }
  haveAllPeersAnswered = haveAllPeersAnswered && !isNetworkCopied;
#endif
#ifdef FALSE_VOUCH
#ifdef VOUCH_ACCEPTS_EMPTY
  isVouched = disk[i] != COPY;
#elif defined(VOUCH_ACCEPTS_COPY)
  isVouched = disk[i] != EMPTY;
#else
  isVouched = disk[i] == INTACT || disk[i] == SNAPSHOT;
#endif
  for (j : 0 .. NODES - 1) { isVouched = isVouched && !REFUTES(j, i) }
  isAccepted = isAccepted || isVouched;
  isCurrent = isCurrent || isVouched;
#endif

  if
  :: (haveAllPeersAnswered || isAccepted) && isCurrent -> /* It vouches for itself. */
     resumingOrderers = resumingOrderers | BIT(i);
     forkingOrderers = forkingOrderers | (knowsBlock -> 0 : BIT(i))
  :: (haveAllPeersAnswered || isAccepted) && disk[0] != DOWN && disk[1] != DOWN && disk[2] != DOWN ->
     resumingOrderers = resumingOrderers | BIT(i); /* It learns the logs of all orderers. */
     knowsBlock = knowsBlock || disk[0] == INTACT || disk[1] == INTACT;
     forkingOrderers = forkingOrderers | (knowsBlock -> 0 : BIT(i))
  :: else
  fi
}

active proctype system() {
  byte i, j, count;
  bool isCurrent, isAccepted, waitsForOutage, haveAllPeersAnswered, knowsBlock;
  bool isNetworkCopied, isVouched, isVouchCase;
  bool isSnapshotCase, isUnknownPeerCase, areDisksIntact;
  atomic {
    choose_scenario();
    for (i : 0 .. N - 1) {
      count_peers(CONFIRMS(j, i));
      peerConfirmedOrderers = peerConfirmedOrderers | (disk[i] != DOWN && count >= READS -> BIT(i) : 0)
    }
    for (i : 0 .. N - 1) {
      if :: disk[i] != DOWN -> apply_rule() :: else fi
    }

    for (i : 0 .. VOTERS - 1) {
      for (j : 0 .. NODES - 1) {
        isSnapshotCase = isSnapshotCase ||
          (disk[i] == SNAPSHOT && HAS(markerHolders[i], j) && disk[j] == SNAPSHOT)
      }
    }
    isSnapshotCase = isSnapshotCase && disk[BLOCK_HOLDER] == DOWN && !doesHolderReturn;
#ifdef ADDED_PEER
    count_peers((disk[j] != EMPTY));
    isUnknownPeerCase = count == 0 && (disk[0] == EMPTY) + (disk[1] == EMPTY) + (disk[2] == EMPTY) >= 2;
    for (j : 0 .. BLOCK_HOLDER - 1) {
      isUnknownPeerCase = isUnknownPeerCase || disk[j] == INTACT || disk[j] == SNAPSHOT
    }
    isUnknownPeerCase = isUnknownPeerCase && disk[BLOCK_HOLDER] == DOWN && informedNodes == 0;
#endif
#if defined(FALSE_VOUCH) && !defined(NO_VOUCH_CASE)
    isVouchCase = disk[BLOCK_HOLDER] == DOWN && (disk[0] == SNAPSHOT || disk[1] == SNAPSHOT);
#endif
#ifdef NO_SNAPSHOT_CASE
    isSnapshotCase = false;
#elif defined(NO_UNKNOWN_PEER_CASE)
    isUnknownPeerCase = false;
#endif
    assert(SIZE(forkingOrderers) < 2 || isSnapshotCase || isUnknownPeerCase || isVouchCase);

#ifndef FIRST_BLOCK
    areDisksIntact = disk[0] == INTACT && disk[1] == INTACT && disk[2] == DOWN;
    for (j : N .. BLOCK_HOLDER - 1) { areDisksIntact = areDisksIntact && disk[j] == INTACT }
    assert(!areDisksIntact || SIZE(resumingOrderers) >= 2)
#endif
  }
}
