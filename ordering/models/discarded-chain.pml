/*
 * After a fork: does an orderer ignore the discarded chain, and still wait for every kept block?
 *
 * Both chains grow until all nodes stop. The operators then record a height and that time, and the
 * kept chain can grow again. An orderer returns with any prefix of it, and hears two peers: one with
 * any prefix of the kept chain, whose blocks may not have arrived yet, and one with any prefix of the
 * discarded chain. A block's time is "early" if it precedes the stop.
 *
 * The recorded height can be too low by mistake. The orderer then may wait, but must not fork while
 * the kept peer has all early blocks. A kept block that is decided after the stop with an early time has
 * the same effect. In the one case that remains, the peer counts as silent, so a vote needs
 * markers or a vouch that confirm the disk; see restored-orderers.pml.
 *
 * Peers without the record can adopt a discarded chain that extends the kept one. A current orderer at
 * the recorded height then drops the record, once it has seen the heads of most members.
 *
 * Parameter: MAX_HEIGHT. Mutations: NO_RECORD, IGNORE_TIME, IGNORE_WITHHELD_HEAD, NO_KEPT_HEIGHT_WAIT,
 * DISCARDED_HEAD_ANSWERS, IGNORE_ADOPTION.
 */
#if defined(NO_RECORD) || defined(IGNORE_WITHHELD_HEAD)
#define IS_DISCARDED(height, isEarly) false
#elif defined(IGNORE_TIME)
#define IS_DISCARDED(height, isEarly) ((height) > recordedHeight)
#else
#define IS_DISCARDED(height, isEarly) ((height) > recordedHeight && (isEarly))
#endif
#ifdef IGNORE_WITHHELD_HEAD
#define IS_AWAITED(height, isEarly) false
#else
#define IS_AWAITED(height, isEarly) ((height) > storedHeight && !IS_DISCARDED(height, isEarly))
#endif

active proctype system() {
  byte keptHeight, recordedHeight, storedHeight, keptPeerHeight, discardedPeerHeight;
  bool votes, isDiskConfirmed, hasKeptPeerAnswered, isAdoptedByMost;
  select(keptHeight : 0 .. MAX_HEIGHT);
  select(recordedHeight : 0 .. keptHeight);
  select(storedHeight : 0 .. MAX_HEIGHT + 1);
  select(keptPeerHeight : 0 .. MAX_HEIGHT + 1);
  select(discardedPeerHeight : 0 .. MAX_HEIGHT + 1);
  votes = !IS_DISCARDED(storedHeight, storedHeight <= keptHeight) && /* It refuses to start. */
      !IS_AWAITED(keptPeerHeight, keptPeerHeight <= keptHeight) &&
      !IS_AWAITED(discardedPeerHeight, true);
#ifndef NO_KEPT_HEIGHT_WAIT
  votes = votes && storedHeight >= recordedHeight;
#endif
  /* Only a disk that ends exactly at a wrong height contradicts nothing. */
  assert(!votes || storedHeight >= keptPeerHeight ||
      (recordedHeight < keptHeight && storedHeight == recordedHeight));
  assert(votes || recordedHeight < keptHeight || storedHeight < keptHeight || storedHeight < keptPeerHeight);

  if :: isDiskConfirmed = true :: skip fi;
#ifdef DISCARDED_HEAD_ANSWERS
  hasKeptPeerAnswered = true;
#else
  hasKeptPeerAnswered = !IS_DISCARDED(keptPeerHeight, keptPeerHeight <= keptHeight);
#endif
  votes = votes && (hasKeptPeerAnswered || isDiskConfirmed);
  assert(!votes || storedHeight >= keptPeerHeight || isDiskConfirmed);

  if :: isAdoptedByMost = storedHeight == recordedHeight && discardedPeerHeight > storedHeight :: skip fi;
#ifndef IGNORE_ADOPTION
  if :: isAdoptedByMost -> recordedHeight = 255 :: else fi;
#endif
  assert(!votes || !isAdoptedByMost || IS_AWAITED(discardedPeerHeight, true))
}
