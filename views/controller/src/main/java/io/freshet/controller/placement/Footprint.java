package io.freshet.controller.placement;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** The workers, machines and zones that some runs depend on. */
final class Footprint {
    /** The smallest thing whose failure would stop both of two runs, from the best to the worst. */
    enum Overlap {
        NONE,
        ZONE,
        MACHINE,
        WORKER
    }

    private final Set<Seat> seats = new HashSet<>();
    private final Set<String> machines = new HashSet<>();
    private final Set<String> zones = new HashSet<>();

    void add(Collection<Seat> more) {
        for (Seat seat : more) {
            seats.add(seat);
            machines.add(seat.machine);
            zones.add(seat.zone);
        }
    }

    Overlap overlap(Seat seat) {
        if (seats.contains(seat)) {
            return Overlap.WORKER;
        }
        if (machines.contains(seat.machine)) {
            return Overlap.MACHINE;
        }
        return zones.contains(seat.zone) ? Overlap.ZONE : Overlap.NONE;
    }

    Overlap overlap(Collection<Seat> run) {
        return run.stream().map(this::overlap).max(Overlap::compareTo).orElse(Overlap.NONE);
    }
}
