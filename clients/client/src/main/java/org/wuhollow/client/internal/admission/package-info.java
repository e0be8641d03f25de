/** Bounds the work that a client has in flight at each organization. */
package org.wuhollow.client.internal.admission;
