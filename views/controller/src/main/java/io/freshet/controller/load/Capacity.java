package io.freshet.controller.load;

/**
 * What a worker can give one key range.
 *
 * @param rangeBytes the most state that it lets the range hold
 */
public record Capacity(int cores, long rangeBytes) {
    /** A range that takes more than this share of either has outgrown its worker. */
    public static final double MOST_SHARE = 0.6;

    /** For when there is no worker to ask. */
    public static final Capacity UNKNOWN = new Capacity(1, Long.MAX_VALUE);

    /** What both this worker and another can give. */
    public Capacity least(Capacity other) {
        return new Capacity(Math.min(cores, other.cores), Math.min(rangeBytes, other.rangeBytes));
    }

    public boolean isBusyWith(double usedCores) {
        return usedCores > MOST_SHARE * cores;
    }

    public boolean isFullWith(long stateBytes) {
        return stateBytes > MOST_SHARE * rangeBytes;
    }
}
