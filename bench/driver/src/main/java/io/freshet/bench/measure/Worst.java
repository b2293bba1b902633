package io.freshet.bench.measure;

/**
 * The longest waits that ended within some time.
 *
 * @param view the one whose subscriber waited longest
 * @param commitMs of the workload's own commits
 */
public record Worst(double freshnessMs, String view, double readMs, double commitMs) {}
