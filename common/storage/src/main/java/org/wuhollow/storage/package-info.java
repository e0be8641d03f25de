/**
 * Durable files: the segmented log, small atomic files and state files. All I/O goes through {@link
 * org.wuhollow.storage.FileSystem}. An I/O error surfaces as {@link java.io.UncheckedIOException},
 * and a failed integrity check as {@link org.wuhollow.storage.DamagedFileException}.
 */
package org.wuhollow.storage;
