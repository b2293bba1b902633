package io.freshet.bench.data;

import java.util.Locale;

/** The sources of each workload, in the order in which a frontier lists them. */
public enum Source {
    CARRIERS(Workload.LUMEN, 0.15),
    ORDERS(Workload.LUMEN, 0.25),
    SHIPMENTS(Workload.LUMEN, 0.6),

    LIBRARY(Workload.CHORUS, 0.04),
    MEMBERS(Workload.CHORUS, 0.14),
    PLAYBACK(Workload.CHORUS, 0.82);

    private final Workload workload;
    private final double share;
    private final String sqlName = name().toLowerCase(Locale.ROOT);

    Source(Workload workload, double share) {
        this.workload = workload;
        this.share = share;
    }

    public Workload workload() {
        return workload;
    }

    /** The part of its workload's commits that it takes. */
    public double share() {
        return share;
    }

    public String sqlName() {
        return sqlName;
    }
}
