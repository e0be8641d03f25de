/**
 * The ordering node. {@link Orderer} is its deterministic, single-threaded core, and {@link
 * OrdererNode} runs that core on real threads, files and gRPC.
 */
package org.wuhollow.orderer;

import org.wuhollow.orderer.node.OrdererNode;
