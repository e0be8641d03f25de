package org.wuhollow.orderer.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.wuhollow.storage.FileSystem;

/**
 * Everything that a plugin may use during one epoch.
 *
 * @param epoch the configuration's number
 * @param ordererIds the configuration's orderers, ascending; includes {@code selfId}
 * @param quorumSize how many orderers form a quorum under this plugin
 * @param signer signs in the consensus message domain
 * @param directory private to this plugin and epoch; may not exist yet, and is deleted after the
 *     epoch ends
 * @param scheduler drops its pending timers and completions when the plugin is closed
 * @param random unpredictable in production, so it can supply nonces
 * @param lastApplied the application needs the decisions after this one. After a restart it can be
 *     lower than a decision that was delivered before, and after the loss of a disk lower than the
 *     plugin's pruned prefix or higher than the end of its log
 * @param isContinuation whether this process ran an earlier epoch and {@link
 *     Consensus#isFreshDecision} held for its last decision, so that no rejoin is needed
 */
public record ConsensusContext(
    long epoch,
    List<Integer> ordererIds,
    int quorumSize,
    int selfId,
    MessageSigner signer,
    FileSystem fileSystem,
    Path directory,
    Scheduler scheduler,
    ConsensusNetwork network,
    RandomGenerator random,
    DecisionPosition lastApplied,
    boolean isContinuation) {}
