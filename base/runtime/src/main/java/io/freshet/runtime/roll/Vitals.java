package io.freshet.runtime.roll;

import io.freshet.runtime.NodeStatus;
import java.util.List;
import java.util.Map;

/**
 * How a node is.
 *
 * @param cpuMillis the CPU time of its process so far
 * @param milliCores its use of CPU since its last heartbeat, in thousandths of a core
 * @param periodSeconds how long it will be until its next heartbeat
 */
public record Vitals(
        NodeStatus status,
        long cpuMillis,
        long milliCores,
        long residentBytes,
        long heapBytes,
        long maxHeapBytes,
        List<Meter> meters,
        int periodSeconds) {

    /** The present value of one of the node's gauges or counters. */
    public record Meter(String name, String description, boolean isCounter, Map<String, String> tags, double value) {}
}
