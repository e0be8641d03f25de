/**
 * The crash-tolerant consensus plugin. Apache Ratis keeps the log, the term and the vote, and
 * applies Raft's rules for voting, appending and committing. This package carries Ratis's messages
 * over the orderer's own connections, and decides which of them pass and when an election starts,
 * so that Ratis obeys the rejoin rule of docs/reference/rejoin.md.
 *
 * <p>{@link org.wuhollow.consensus.raft.RaftConsensus} runs on the orderer's event loop. All else
 * runs on one replica thread, because Ratis blocks to persist a term, unless stated otherwise.
 */
package org.wuhollow.consensus.raft;
