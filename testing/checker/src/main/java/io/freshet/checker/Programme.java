package io.freshet.checker;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.Faults;
import io.freshet.checker.fault.Stage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** The faults of a run: the named ones, then random ones for some time. */
record Programme(List<String> named, Duration randomFor, long seed) {
    /** Every machine looks at the cluster this long before a fault, so that all pick the same victim. */
    private static final Duration LOOK_AHEAD = Duration.ofSeconds(5);

    /** A machine that is this late still plays its part. Otherwise it would leave a frozen worker asleep for good. */
    private static final Duration GRACE = Duration.ofSeconds(4);

    /** Plays this machine's part of a fault. */
    interface Player {
        /** Returns whether another fault can follow. */
        boolean play(String name, Status status, SplittableRandom random) throws IOException;
    }

    /** Plays each fault as soon as the last is over. */
    void playInTurn(Stage.Setting setting, Inspector inspector, Player player) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        for (String name : named) {
            if (!player.play(name, inspector.cluster().status(), random.split())) {
                return;
            }
        }
        Instant end = Instant.now().plus(randomFor);
        List<String> played = new ArrayList<>(named);
        while (Instant.now().isBefore(end)) {
            Status status = inspector.cluster().status();
            played.add(Faults.draw(Faults.inTurn(setting, status, played), random));
            if (!player.play(played.getLast(), status, random.split())) {
                return;
            }
        }
    }

    /**
     * Plays each fault at a time that follows from the start and the seed, which keeps several machines in step without
     * a word between them. A fault is left out if the cluster is not whole when it is due.
     */
    void playByClock(Instant start, Inspector inspector, Player player) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Instant due = start;
        for (String name : named) {
            playAt(due, name, inspector, player, random.split());
            due = due.plus(Faults.timeFor(name)).plus(LOOK_AHEAD);
        }
        for (Instant end = due.plus(randomFor); due.isBefore(end); ) {
            String name = Faults.draw(Faults.byClock(), random);
            playAt(due, name, inspector, player, random.split());
            due = due.plus(Faults.timeFor(name)).plus(LOOK_AHEAD);
        }
    }

    private static void playAt(Instant due, String name, Inspector inspector, Player player, SplittableRandom random)
            throws IOException {
        Pause.until(due.minus(LOOK_AHEAD));
        Status status = inspector.cluster().status();
        Optional<String> missing = inspector.missing(status);
        if (missing.isPresent() || Instant.now().isAfter(due.plus(GRACE))) {
            inspector.verdict().announce("LEFT OUT " + name + ": " + missing.orElse("this machine is late for it"));
            inspector.verdict().tally().leaveOut(name);
        } else {
            Pause.until(due);
            player.play(name, status, random);
        }
    }
}
