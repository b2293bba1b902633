package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Timeline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a slot just behind the log's head on each standby that is not being read, so that changing to one needs no new
 * snapshot, and keeps none on a primary that is not being read. A source that is stopped for good keeps none at all.
 */
final class SpareSlots {
    private static final Logger LOG = LoggerFactory.getLogger(SpareSlots.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    /** Each advance reads the log again from the slot's restart point, which moves only every 15 s. */
    private static final int PERIODS_BETWEEN_ADVANCES = 10;

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Sessions sessions;
    private final Slot slot;
    private final Servers servers;
    private final WalHeartbeat hastener;
    private final Workbench bench;
    private final LogComparer logs;

    SpareSlots(Sessions sessions, Workbench bench) {
        this.sessions = sessions;
        this.slot = bench.slot();
        this.servers = bench.servers();
        this.hastener = bench.hastener();
        this.bench = bench;
        this.logs = new LogComparer(sessions, servers);
    }

    /**
     * Returns only when the thread is interrupted.
     *
     * @param streaming gives the server that changes are coming from, or null while they are not
     */
    void keep(Supplier<@Nullable ServerUrl> streaming, Supplier<Standing> log) throws InterruptedException {
        for (int round = 0; ; round++) {
            Thread.sleep(PERIOD);
            Survey survey = servers.within(PERIOD);
            for (Sighting seen : survey.answering()) {
                Standing now = log.get();
                Provenance origin = Provenance.of(now);
                Sighting read = Optional.ofNullable(streaming.get())
                        .flatMap(survey::from)
                        .filter(run -> origin != null && origin.hasSeen(run.startedAt()))
                        .orElse(null);
                try {
                    if (seen.slot() != null && isOfNoUse(seen, now)) {
                        giveUp(seen);
                    } else if (!seen.standby() && seen.hasFailoverSlot() && !bench.wantsFailoverSlot()) {
                        makeOrdinary(seen);
                    } else if (read != null
                            && read.startedAt() != seen.startedAt()
                            && mayTouch(survey, seen, now.head())) {
                        keep(seen, read, now.head(), round % PERIODS_BETWEEN_ADVANCES == 0);
                    }
                } catch (Stall e) {
                    LOG.debug("The spare slot {} on {} waits: {}", slot.name(), seen.server(), e.getMessage());
                } catch (SQLException e) {
                    LOG.warn(
                            "Could not keep the spare slot {} on {}: {}",
                            slot.name(),
                            seen.server(),
                            Sessions.describe(e));
                    Thread.sleep(PERIOD.multipliedBy(PERIODS_BETWEEN_ADVANCES));
                }
            }
        }
    }

    /**
     * A slot that is past a commit stands for proof that its server has that commit, so a standby's log is compared too. And
     * a primary's slot is the only way on until the log has followed its promotion.
     */
    private static boolean mayTouch(Survey survey, Sighting seen, long head) {
        History logged = survey.logged();
        return seen.standby()
                ? survey.continues(seen, head)
                : logged != null && !seen.timeline().isAfter(logged.timeline());
    }

    /** An upgrade of the server makes another cluster of it, and brings the slot along. */
    private boolean isOfNoUse(Sighting seen, Standing log) {
        Origin origin = log.origin();
        return origin != null
                && origin.resyncs() == bench.source().resyncs()
                && (log.stop() != null
                        || seen.timeline().systemId()
                                != Timeline.of(origin.historyId()).systemId());
    }

    /** Only a new snapshot can go on, and that makes its own slot. Whoever leads after a RESYNC ends this session. */
    private void giveUp(Sighting seen) throws SQLException, Stall, InterruptedException {
        try (Session session = sessions.open(seen.server(), TIMEOUT)) {
            session.requireRun(seen.startedAt());
            bench.confirmForSlot();
            slot.drop(session);
            LOG.info("Dropped the slot {} on {}, since its source is stopped", slot.name(), seen.server());
        }
    }

    /** Until then a standby that has come to be listed has a copy of the slot, and can't have its own. */
    private void makeOrdinary(Sighting primary) throws SQLException {
        try (Session session = sessions.openForReplication(primary.server(), TIMEOUT)) {
            slot.setFailover(session, false);
        }
    }

    private void keep(Sighting seen, Sighting read, long head, boolean advance)
            throws SQLException, Stall, InterruptedException {
        Slot.State state = seen.slot();
        boolean usable = state != null && !state.lost();
        boolean behind = state != null && state.confirmed() < Math.min(head, seen.position());
        if (seen.standby() ? usable && !(advance && behind) : state == null) {
            return;
        }
        long shared = seen.standby() ? logs.shared(read, head, seen) : 0;
        if (seen.standby() && (shared == 0 || (usable && state != null && shared <= state.confirmed()))) {
            return;
        }
        try (Session session = sessions.openForReplication(seen.server(), TIMEOUT)) {
            session.requireRun(seen.startedAt());
            if (!seen.standby()) {
                slot.drop(session);
            } else if (usable && !slot.isOfAnotherDatabase(session)) {
                slot.advance(session, shared);
            } else {
                bench.confirmForSlot();
                hastener.create(() -> slot.create(session));
            }
        }
    }
}
