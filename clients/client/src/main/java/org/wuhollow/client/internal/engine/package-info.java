/** Assembles the client from its parts, and serves its reads. */
package org.wuhollow.client.internal.engine;
