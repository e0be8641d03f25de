/** Whole orderers with each plugin, on real threads, files and gRPC, in one process. */
package org.wuhollow.consensus.node;
