/** The HTTP server that hosts the SDK for one organization, and serves the web console. */
package org.wuhollow.gateway;
