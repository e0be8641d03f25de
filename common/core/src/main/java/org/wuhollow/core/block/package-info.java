/** Block headers, batches, and the checks that make a block self-authenticating. */
package org.wuhollow.core.block;
