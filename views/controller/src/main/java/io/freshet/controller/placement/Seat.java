package io.freshet.controller.placement;

import io.freshet.controller.load.Capacity;

/** A live worker, where it stands, and the work that one round of planning has counted on it. */
final class Seat {
    final WorkerId worker;
    final Capacity capacity;
    final String machine;
    final String zone;
    /** False while it drains, or is shunned for being sick. */
    final boolean open;

    /** The weight of its ranges, in cores. */
    double load;

    int ranges;
    /** How many of its ranges are of primary runs. */
    int primaries;

    Seat(WorkerId worker, Capacity capacity, String machine, String zone, boolean open) {
        this.capacity = capacity;
        this.worker = worker;
        this.machine = machine;
        this.zone = zone;
        this.open = open;
    }

    /** Counts a range of this weight or, with a {@code sign} of -1, takes it off. */
    void count(double weight, boolean primary, int sign) {
        load += sign * weight;
        ranges += sign;
        primaries += primary ? sign : 0;
    }
}
