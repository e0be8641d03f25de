/**
 * gRPC over mutual TLS between the members of a network, the key files behind it, and the batching
 * and flow control that its users share.
 */
package org.wuhollow.transport;
