/*
 * An emptied orderer hears a peer whose head is an update above the recorded height, with a time from
 * before the recorded one. Which blocks may that peer supply?
 *
 * From rules version 5, such an update is discarded. Before, it repeats the previous block's time, so
 * it can be the kept chain's next block. The orderer learns the rules version from its updates.bin, or
 * from the peer's updates if the peer supplies them. Either chain can differ from block 1 on, and the
 * discarded one can also extend the kept one by transactions.
 *
 * The model asserts that the orderer stores no discarded transaction, nor any block of a discarded chain
 * of rules version 5, that it never ignores a kept head, and that it takes a kept update that it can verify.
 *
 * Mutations: IGNORE_PEERS_UPDATES, UNVERIFIED_HEAD_SUPPLIES, SUPPLIES_KEPT_HEIGHTS, SUPPLIES_TRANSACTIONS,
 * DISCARD_EVERY_UPDATE.
 */
active proctype system() {
  bool isKept, isTimed, isFileCurrent, suppliesUpdates, isAboveKeptHeight, isUpdate;
  bool isVerified, isIgnored, isStored;
  if :: isKept = true :: isTimed = true :: skip fi;
  if :: isFileCurrent = true :: skip fi;
  if :: suppliesUpdates = true :: skip fi;
  /* The next block that the peer offers. */
  if :: isAboveKeptHeight = true :: skip fi;
  if :: isUpdate = true :: skip fi;

  isVerified = isFileCurrent || suppliesUpdates;
#ifdef IGNORE_PEERS_UPDATES
  isIgnored = isTimed && isFileCurrent;
#elif defined(DISCARD_EVERY_UPDATE)
  isIgnored = true;
#else
  isIgnored = isTimed && isVerified;
#endif
  isStored = !isIgnored;
#ifndef UNVERIFIED_HEAD_SUPPLIES
  isStored = isStored && isVerified;
#endif
#ifndef SUPPLIES_KEPT_HEIGHTS
  isStored = isStored && isAboveKeptHeight;
#endif
#ifndef SUPPLIES_TRANSACTIONS
  isStored = isStored && isUpdate;
#endif
  assert(!isStored || isKept || (!isTimed && isUpdate && isAboveKeptHeight));
  assert(!isKept || !isIgnored);
  assert(isStored || !(isKept && isVerified && isUpdate && isAboveKeptHeight))
}
