package io.freshet.mysql.feed;

import io.freshet.connect.api.Stall;
import io.freshet.core.ClusterVersion;
import io.freshet.mysql.log.Ledger;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Sighting;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replicas' logs with what was taken from the primary, beside one connection's stream. So a promotion leaves little to
 * compare, and none of that has been purged.
 */
final class Auditor {
    private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
    private static final Duration FIRST_REST = Duration.ofSeconds(3);

    /** A server finds a transaction by reading its file from the start. */
    private static final Duration REST = Duration.ofMinutes(1);

    private final Servers lookouts;
    private final Sessions sessions;
    private final Outbox outbox;

    /** By UUID, a debt that a replica may have yet to apply. */
    private final Map<String, Ledger.Tally> due = new HashMap<>();

    private final Set<String> failed = new HashSet<>();

    Auditor(Servers lookouts, Sessions sessions, Outbox outbox) {
        this.lookouts = lookouts;
        this.sessions = sessions;
        this.outbox = outbox;
    }

    /** Returns only when the thread is interrupted. */
    void run() throws InterruptedException {
        for (Duration rest = FIRST_REST; ; rest = REST) {
            for (Sighting seen : lookouts.lately().answering()) {
                due.computeIfAbsent(seen.uuid(), outbox::debtOf);
            }
            Thread.sleep(rest);
            for (Sighting seen : lookouts.lately().answering()) {
                Ledger.Tally debt = due.get(seen.uuid());
                if (debt != null
                        && !failed.contains(seen.uuid())
                        && seen.executed().covers(debt.gtids())) {
                    audit(seen, debt);
                }
            }
        }
    }

    /**
     * Searches each server's log from before the snapshot, once. Returns only by an exception.
     *
     * @param start where the stream began
     */
    void searchForSkips(Place start, Sighting primary) throws InterruptedException, Stall {
        Set<String> searched = new HashSet<>(start.ledger().skippers().keySet());
        for (Duration rest = FIRST_REST; ; rest = REST) {
            Thread.sleep(rest);
            for (Sighting seen : lookouts.lately().answering()) {
                Lineage lineage = new Lineage(seen, sessions);
                Gtids early = lineage.beforeSnapshot(start);
                if (ClusterVersion.spoken() < 8
                        || searched.contains(seen.uuid())
                        || !seen.executed().covers(early)) {
                    continue;
                }
                try {
                    boolean hasSkipped = lineage.log().skipsAnyOf(early);
                    if (hasSkipped && seen.uuid().equals(primary.uuid())) {
                        throw new Stall(Stall.Kind.INVALID, Lineage.SKIPPED);
                    }
                    outbox.noteSearch(seen.uuid(), hasSkipped);
                    searched.add(seen.uuid());
                } catch (IOException e) {
                    // It is tried again.
                }
            }
        }
    }

    private void audit(Sighting replica, Ledger.Tally debt) {
        try {
            Lineage.Audit audit = new Lineage(replica, sessions).audit(debt);
            due.remove(replica.uuid());
            if (audit == Lineage.Audit.SAME) {
                outbox.settle(replica.uuid(), debt);
                return;
            }
            failed.add(replica.uuid());
            if (audit != Lineage.Audit.PURGED) {
                LOG.warn(
                        "The replica {} has skipped or filtered commits, so its promotion would cost a new snapshot",
                        replica.server());
            }
        } catch (IOException e) {
            // It is tried again, at the latest when that server is promoted.
        }
    }
}
