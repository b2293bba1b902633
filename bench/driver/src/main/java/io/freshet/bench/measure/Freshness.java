package io.freshet.bench.measure;

/**
 * The freshness of a run, in milliseconds.
 *
 * @param probes of every commit, at the subscriber of each view that gets every frontier
 * @param others of the frontiers that brought rows to the other subscribers
 * @param resumedMaxMs the longest wait of a failed gateway's own clients, which is in none of the other figures
 */
public record Freshness(
        Percentiles probes, Percentiles others, String worstView, double worstViewP99Ms, double resumedMaxMs) {
    /** The figures that count. */
    public Percentiles worse() {
        return probes.worseOf(others);
    }
}
