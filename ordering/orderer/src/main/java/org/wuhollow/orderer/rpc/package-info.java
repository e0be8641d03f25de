/** Connects the orderer's core to threads and to gRPC. */
package org.wuhollow.orderer.rpc;
