package io.freshet.store.serve;

import io.freshet.runtime.Env;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.shard.Lease;
import io.freshet.store.shard.LeaseTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the leases that go unused for a whole term, by the leader's own clock. A new leader starts each term afresh. */
final class LeaseExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseExpiry.class);
    private static final Duration TERM = Duration.ofSeconds(30);

    private final Env env;
    private final LeaseTable leases;
    private final Consumer<Command> propose;
    private Map<FencingToken, Sighting> sightings = new HashMap<>();

    private record Sighting(long uses, long sinceNanos) {}

    LeaseExpiry(Env env, LeaseTable leases, Consumer<Command> propose) {
        this.env = env;
        this.leases = leases;
        this.propose = propose;
    }

    void check() {
        long now = env.nanoTime();
        Map<FencingToken, Sighting> current = new HashMap<>();
        for (Lease lease : leases.all()) {
            Sighting seen = sightings.get(lease.token());
            if (seen == null || seen.uses != lease.uses()) {
                current.put(lease.token(), new Sighting(lease.uses(), now));
            } else if (now - seen.sinceNanos < TERM.toNanos()) {
                current.put(lease.token(), seen);
            } else {
                LOG.warn(
                        "The lease of run {} ({}) has expired unused, and another run may take it. If none does, check the"
                                + " workers.",
                        lease.holder().run(),
                        lease.token());
                propose.accept(new Command.Expire(lease.token(), seen.uses));
            }
        }
        sightings = current;
    }
}
