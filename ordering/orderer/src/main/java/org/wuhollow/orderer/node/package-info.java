/** Runs an orderer on real threads, files and gRPC. */
package org.wuhollow.orderer.node;
