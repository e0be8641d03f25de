/** Which peer or orderer gets a request, from what the client has seen of each. */
package org.wuhollow.client.internal.routing;
