package io.freshet.mysql.feed;

import io.freshet.mysql.log.Ledger;
import io.freshet.mysql.log.Outbox;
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
