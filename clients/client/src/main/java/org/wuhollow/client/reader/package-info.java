/** Reports, events, blocks and proofs: the blocking reads of the SDK. */
package org.wuhollow.client.reader;
