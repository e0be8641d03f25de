package org.wuhollow.contract;

import java.util.List;

/**
 * A key with its value. The value must not be modified.
 *
 * @param guards ascending IDs of the stored guards, without those derived from the key
 */
@SuppressWarnings("ArrayRecordComponent")
public record StateEntry(String key, byte[] value, List<Integer> guards) {}
