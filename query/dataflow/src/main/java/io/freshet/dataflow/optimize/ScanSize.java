package io.freshet.dataflow.optimize;

import java.util.List;
/**
 * What is known of the relation that a scan reads.
 *
 * @param given about how many of its rows the scan gives
 * @param key columns on which no two rows agree, or none
 */
public record ScanSize(long rows, long given, List<Integer> key) {
    public static final ScanSize UNKNOWN = new ScanSize(0, 0, List.of());
}
