/*
 * An emptied orderer fetches a block of release 0.2.0, which has only f + 1 signatures: can it be forged?
 *
 * The orderer knows a configuration of four bft orderers. The network may have grown to seven since,
 * of which two can lie. Its updates.bin, or any correct peer that answers, can tell it so. It takes the
 * block from a quorum of the latest configuration that it knows, or from f + 1 after a vouch for the peers.
 *
 * The model asserts that a forgery needs all of: that vouch, an outdated updates.bin, no correct peer,
 * and more liars than the known configuration tolerates. Blocks that enough members hold always arrive.
 *
 * Mutations: NO_QUORUM. NO_VOUCH_CASE shows that the case occurs, and VOUCH_NEEDS_QUORUM that without
 * it, a ledger that only f + 1 members have online can never be continued.
 */
#define LIMIT(isGrown) ((isGrown) -> 2 : 1)

active proctype system() {
  bool hasGrown, isFileCurrent, doesCorrectPeerAnswer, isVouched, knowsGrowth, isVouchCase;
  byte liarCount, requiredCount;
  if :: hasGrown = true :: skip fi;
  if :: isFileCurrent = true :: skip fi;
  if :: doesCorrectPeerAnswer = true :: skip fi;
  if :: isVouched = true :: skip fi;
  select(liarCount : 0 .. LIMIT(hasGrown));
  knowsGrowth = hasGrown && (isFileCurrent || doesCorrectPeerAnswer);
#ifdef NO_QUORUM
  requiredCount = LIMIT(knowsGrowth) + 1;
#elif defined(VOUCH_NEEDS_QUORUM)
  requiredCount = 2 * LIMIT(knowsGrowth) + 1;
#else
  requiredCount = (isVouched -> 1 : 2) * LIMIT(knowsGrowth) + 1;
#endif
#ifndef NO_VOUCH_CASE
  isVouchCase = isVouched && !isFileCurrent && !doesCorrectPeerAnswer && liarCount > LIMIT(false);
#endif
  assert(liarCount < requiredCount || isVouchCase);
  assert(!isVouched || requiredCount <= LIMIT(hasGrown) + 1)
}
