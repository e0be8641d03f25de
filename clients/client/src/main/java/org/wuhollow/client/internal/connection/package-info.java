/** Request and response matching over one stream per node, with timeouts and reconnection. */
package org.wuhollow.client.internal.connection;
