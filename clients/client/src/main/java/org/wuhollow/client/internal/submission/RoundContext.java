package org.wuhollow.client.internal.submission;

import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.Topology;

/** What all rounds of a client, or of a collector, share. */
record RoundContext(
    Topology topology, ConfigurationFollower follower, LoadAdvice advice, RoundListener listener) {}
