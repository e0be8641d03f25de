/** The SDK's implementation. Nothing in or below this package is API. */
package org.wuhollow.client.internal;
