/** Hosts the SDK's collector, which builds shared bundles for the organization's small clients. */
package org.wuhollow.peer.collect;
