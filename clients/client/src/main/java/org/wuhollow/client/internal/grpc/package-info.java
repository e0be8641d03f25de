/** Binds the client to gRPC and to an organization directory. */
package org.wuhollow.client.internal.grpc;
