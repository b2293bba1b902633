package io.freshet.mysql.feed;

import io.freshet.mysql.server.Sighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The lookouts of all of a source's servers. Any thread may ask them. */
record Servers(List<Lookout> lookouts) {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration FOR_OTHERS = Duration.ofMillis(100);
    private static final Duration LATELY = Duration.ofMillis(500);

    /** Asks every server now, and waits for each. */
    Survey ask() throws InterruptedException {
        return ask(_ -> PATIENCE);
    }

    /** The same, but all but the primary get little time, or none if they have been silent. */
    Survey askAgain(Sighting primary) throws InterruptedException {
        long lately = System.nanoTime() - LATELY.toNanos();
        return ask(lookout -> lookout.server().equals(primary.server())
                ? PATIENCE
                : lookout.since(lately) == null ? Duration.ZERO : FOR_OTHERS);
    }

    Survey lately() {
        return since(System.nanoTime() - PATIENCE.toNanos());
    }

    private Survey ask(Function<Lookout, Duration> patience) throws InterruptedException {
        long now = System.nanoTime();
        lookouts.forEach(lookout -> lookout.polling.poke());
        for (Lookout lookout : lookouts) {
            lookout.polling.await(now, now + patience.apply(lookout).toNanos());
        }
        return since(now);
    }

    private Survey since(long nanos) {
        List<Sighting> answering = new ArrayList<>();
        List<String> silences = new ArrayList<>();
        for (Lookout lookout : lookouts) {
            Sighting seen = lookout.since(nanos);
            if (seen == null) {
                silences.add(lookout.silence());
            } else {
                answering.add(seen);
            }
        }
        return new Survey(answering, silences);
    }
}
