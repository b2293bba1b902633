package io.freshet.bench.measure;

import org.HdrHistogram.Histogram;

/** A distribution of durations, in milliseconds. Each figure is rounded up by at most 1%. */
public record Percentiles(double p50, double p99, double p999, double max) {
    static final int DIGITS = 2;

    public static Percentiles of(Histogram nanos) {
        return new Percentiles(
                Clock.millis(nanos.getValueAtPercentile(50)),
                Clock.millis(nanos.getValueAtPercentile(99)),
                Clock.millis(nanos.getValueAtPercentile(99.9)),
                Clock.millis(nanos.getMaxValue()));
    }

    @Override
    public String toString() {
        return "p50 " + p50 + ", p99 " + p99 + ", p99.9 " + p999 + ", max " + max;
    }

    Percentiles worseOf(Percentiles other) {
        return new Percentiles(
                Math.max(p50, other.p50),
                Math.max(p99, other.p99),
                Math.max(p999, other.p999),
                Math.max(max, other.max));
    }
}
