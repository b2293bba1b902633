package io.freshet.controller.placement;

import java.util.Collection;

/** A live worker, where it stands, and the work that one round of planning has counted on it. */
final class Seat {
    final WorkerId worker;
    final String machine;
    final String zone;
    /** False while it drains. */
    final boolean open;

    /** The weight of its ranges, in cores. */
    double load;
    /** How many of its ranges are of primary runs. */
    int primaries;

    Seat(WorkerId worker, String machine, String zone, boolean open) {
        this.worker = worker;
        this.machine = machine;
        this.zone = zone;
        this.open = open;
    }

    static double totalLoad(Collection<Seat> seats) {
        return seats.stream().mapToDouble(seat -> seat.load).sum();
    }

    static long withoutPrimary(Collection<Seat> seats) {
        return seats.stream().filter(seat -> seat.primaries == 0).count();
    }
}
