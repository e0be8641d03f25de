package org.wuhollow.peer.state.runs;

import java.nio.file.Path;
import java.util.function.ToLongFunction;
import org.wuhollow.storage.FileSystem;

/**
 * Where a store is, and how large its parts are.
 *
 * @param tableBytes the size of a memtable, and of a table of the base
 * @param pageCacheBytes the memory that the tables can expect
 * @param savepointHeight returns the height of a savepoint
 */
record StoreOptions(
    FileSystem fileSystem,
    Path directory,
    int tableBytes,
    long pageCacheBytes,
    ToLongFunction<byte[]> savepointHeight) {}
