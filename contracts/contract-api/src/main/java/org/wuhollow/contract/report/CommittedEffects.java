package org.wuhollow.contract.report;

import java.util.List;
import java.util.Set;

/**
 * What a valid transaction did, whatever its function is meant to do.
 *
 * @param endorserIds the organizations whose endorsements its validity required
 */
public record CommittedEffects(
    String function, List<String> changedKeys, Set<Integer> endorserIds) {}
