package io.freshet.store.serve;

import io.freshet.runtime.Env;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.shard.Fork;
import io.freshet.store.shard.Lease;
import io.freshet.store.shard.Shard;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the leases and forks that go unused for a whole term, by the leader's own clock. A new leader starts each term afresh. */
final class LeaseExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseExpiry.class);
    private static final Duration TERM = Duration.ofSeconds(30);

    private final Env env;
    private final Shard shard;
    private final Consumer<Command> propose;
    private Map<FencingToken, Sighting> sightings = new HashMap<>();

    private record Sighting(long uses, long sinceNanos) {}

    LeaseExpiry(Env env, Shard shard, Consumer<Command> propose) {
        this.env = env;
        this.shard = shard;
        this.propose = propose;
    }

    void check() {
        Map<FencingToken, Sighting> current = new HashMap<>();
        for (Lease lease : shard.leases().all()) {
            if (expires(lease.token(), lease.uses(), current)) {
                LOG.warn(
                        "The lease of run {} ({}) has expired unused, and another run may take it. If none does, check the"
                                + " workers.",
                        lease.holder().run(),
                        lease.token());
            }
        }
        for (Fork fork : shard.forks().all()) {
            if (expires(fork.token(), fork.uses(), current)) {
                LOG.info("The fork of run {} ({}) has expired unused", fork.run(), fork.token());
            }
        }
        sightings = current;
    }

    private boolean expires(FencingToken token, long uses, Map<FencingToken, Sighting> current) {
        long now = env.nanoTime();
        Sighting seen = sightings.get(token);
        if (seen == null || seen.uses != uses) {
            current.put(token, new Sighting(uses, now));
        } else if (now - seen.sinceNanos < TERM.toNanos()) {
            current.put(token, seen);
        } else {
            propose.accept(new Command.Expire(token, uses));
            return true;
        }
        return false;
    }
}
