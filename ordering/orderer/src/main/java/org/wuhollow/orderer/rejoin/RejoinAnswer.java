package org.wuhollow.orderer.rejoin;

/**
 * One orderer's answer in a {@link RejoinRound}.
 *
 * @param provesDecision whether the answer shows that the epoch may have decided a value. Under
 *     Byzantine faults, set it only after verifying a certificate.
 * @param content the plugin's part: a term, a log position or a lock
 */
public record RejoinAnswer<T>(RejoinStatus rejoinStatus, boolean provesDecision, T content) {}
