package io.freshet.postgres.feed;

import io.freshet.postgres.log.Mark;
import io.freshet.postgres.log.Origin;
import io.freshet.postgres.log.Standing;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proves that servers still have the history that the log has taken, where no stream can: when the slot is gone, or a
 * server that is not decoded has restarted. A server can't be restored while it runs, so the log keeps the runs that were
 * seen with its history. Any other must show the last commit in its log files, or a slot that was saved after it.
 */
final class Continuity {
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final Duration RECENTLY = Duration.ofSeconds(1);

    private final Workbench bench;
    private final Sessions sessions;
    /** The runs of primaries whose log files have been searched. */
    private final Set<Long> searched = new HashSet<>();

    /** Runs that count as seen once the stream has passed {@link #candidatesAt}, which a stranded standby never does. */
    private List<Long> candidates = List.of();

    private long candidatesAt;

    Continuity(Workbench bench, Sessions sessions) {
        this.bench = bench;
        this.sessions = sessions;
    }

    /** Returns only if a new snapshot of this server would hide no loss of commits. */
    void requireFor(Session control) throws SQLException, Stall, InterruptedException {
        Standing log = bench.log().flush();
        Origin origin = log.origin();
        // An earlier release kept no evidence.
        if (origin == null || origin.resyncs() != bench.source().resyncs() || origin.ledger() == null) {
            return;
        }
        long run = control.startedAt();
        Survey survey = bench.servers().ask(PATIENCE);
        boolean proven = false;
        for (Sighting seen : survey.answering()) {
            if (seen.startedAt() == run || seen.equals(survey.primary())) {
                proven |= origin.hasSeen(seen.startedAt()) || hasLastCommit(seen, log) || hasLaterSlot(seen, log);
            }
        }
        if (!proven) {
            String message = "the server has restarted and has neither the source's slot nor the log at position "
                    + log.lastCommit()
                    + ", so it may have been restored from an older copy. To accept it as it is, run "
                    + Survey.resync(bench.source());
            throw survey.silences().isEmpty() ? Stall.stoppedForGood(message) : Stall.stopped(message);
        }
    }

    /** The runs that the log should add to those it has seen, now that the stream has come this far. */
    List<Long> newlySeen(Origin origin, long head) throws Stall {
        Survey survey = bench.servers().within(RECENTLY);
        List<Sighting> unseen = survey.answering().stream()
                .filter(seen -> !origin.hasSeen(seen.startedAt())
                        && seen.timeline().equals(origin.timeline())
                        && !seen.history().isRivalOf(origin.history()))
                .toList();
        for (Sighting seen : unseen) {
            if (seen.equals(survey.primary()) && searched.add(seen.startedAt()) && mayShowLastCommit(seen)) {
                return List.of(seen.startedAt());
            }
        }
        if (!candidates.isEmpty() && head <= candidatesAt) {
            return List.of();
        }
        List<Long> passed =
                candidates.stream().filter(run -> !origin.hasSeen(run)).toList();
        candidates = unseen.stream().map(Sighting::startedAt).toList();
        candidatesAt = Stream.concat(
                        Stream.of(head), survey.answering().stream().map(Sighting::position))
                .reduce(0L, Math::max);
        return passed;
    }

    private boolean mayShowLastCommit(Sighting primary) throws Stall {
        try {
            return hasLastCommit(primary, bench.log().standing());
        } catch (SQLException e) {
            // The stream does not need this server, and the next snapshot asks again.
            return false;
        }
    }

    /** Throws if it is known not to. */
    private boolean hasLastCommit(Sighting seen, Standing log) throws SQLException, Stall {
        Mark mark = log.mark();
        Session session = sessions.openForReplication(seen.server(), PATIENCE);
        try {
            if (session.position() < log.lastDecoded()) {
                if (seen.standby()) {
                    return false;
                }
                throw Survey.erased(bench.source(), log);
            }
            WalFiles.Finding finding = mark == null
                    ? WalFiles.Finding.UNKNOWN
                    : new WalFiles(session, seen.history().numberAt(mark.start())).find(mark);
            if (finding == WalFiles.Finding.ABSENT) {
                throw Survey.erased(bench.source(), log);
            }
            return finding == WalFiles.Finding.PRESENT;
        } finally {
            session.abort();
        }
    }

    private static boolean hasLaterSlot(Sighting seen, Standing log) {
        Slot.State slot = seen.slot();
        return slot != null && slot.confirmed() >= log.lastDecoded();
    }
}
