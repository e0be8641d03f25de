/**
 * A log-structured state store: memtables over immutable, memory-mapped sorted runs whose tables
 * carry a hash index. Its files are described in docs/reference/storage-formats.md.
 */
package org.wuhollow.peer.state.runs;
