/** The public API of the Java SDK. {@link org.wuhollow.client.LedgerClient} is the entry point. */
package org.wuhollow.client;
