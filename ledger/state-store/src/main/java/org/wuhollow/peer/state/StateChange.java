package org.wuhollow.peer.state;

import org.jspecify.annotations.Nullable;

/**
 * A key's new content.
 *
 * @param entry null for a delete
 */
public record StateChange(StateKey key, @Nullable StateEntry entry) {}
