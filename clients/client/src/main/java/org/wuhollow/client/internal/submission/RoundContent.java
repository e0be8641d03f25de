package org.wuhollow.client.internal.submission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.EndorseRequest;

/**
 * The signed proposals that one peer executes together.
 *
 * @param proposals one per operation, as in {@code request}
 * @param session that of the whole round. A collector's round has one per client instead.
 * @param peerIndex where the route starts in the order of the organization's peers
 */
record RoundContent(
    NetworkConfiguration configuration,
    List<? extends RoundOperation> operations,
    List<SaltedProposal> proposals,
    @Nullable RoundSession session,
    EndorseRequest request,
    int peerIndex) {}
