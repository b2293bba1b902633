package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Mark;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that servers still have the history that the log has taken, where no stream can: when the slot is gone, or a
 * server that is not decoded has restarted. The log keeps the runs that were seen with its history, and how far. That
 * counts only while a session with the run lasts, since a machine can be restored with its memory. Any other must show the last commit in its log files, or a slot that was saved after it.
 */
final class Continuity {
    private static final Logger LOG = LoggerFactory.getLogger(Continuity.class);
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final Duration RECENTLY = Duration.ofSeconds(1);

    private final Workbench bench;
    private final Sessions sessions;
    private final ServerUrl server;
    private final LogComparer logs;

    /** The runs of primaries whose log files have been searched. */
    private final Set<Long> searched = new HashSet<>();

    /** By run, the last match of a standby's log that has been weighed. */
    private final Map<Long, Long> weighed = new HashMap<>();

    private List<Sighting> followed = List.of();

    /** @param server the one that is read */
    Continuity(Workbench bench, Sessions sessions, ServerUrl server) {
        this.bench = bench;
        this.sessions = sessions;
        this.server = server;
        this.logs = new LogComparer(sessions, bench.servers());
    }

    /** The primaries that the server was shown to follow by {@link #requireFor}. */
    List<Sighting> kin() {
        return followed;
    }

    /** Returns only if a new snapshot of the server would hide no loss of commits. */
    void requireFor(Session control) throws SQLException, Stall, InterruptedException {
        Standing log = bench.log();
        Survey survey = bench.servers().ask(PATIENCE);
        Sighting own = own(survey, control);
        List<Sighting> primary = survey.answering().stream()
                .filter(seen -> seen.equals(survey.primary()) && !seen.equals(own))
                .toList();
        followed = primary.stream()
                .filter(seen -> seen.timeline().equals(own.timeline()) && logs.shared(own, own.position(), seen) > 0)
                .toList();
        if (survey.isStranded(own)) {
            throw Stall.waiting(own + " does not follow the primary");
        }
        Provenance origin = Provenance.of(log);
        // An earlier release kept no evidence.
        if (origin == null || origin.resyncs() != bench.source().resyncs() || origin.ledger() == null) {
            return;
        }
        boolean primaryProves = !primary.isEmpty() && proves(primary.getFirst(), origin, log);
        if (proves(own, origin, log)
                || (primaryProves && !followed.isEmpty())
                || isValidated(own, survey, origin, log)) {
            return;
        }
        if (primaryProves) {
            throw Stall.waiting(own + " has yet to replay as far as the primary keeps its log");
        }
        String message = "the server has been out of sight, and has neither the source's slot nor the log at position "
                + log.lastCommit() + ", so it may have been restored from an older copy. To accept it as it is, run "
                + Survey.resync(bench.source());
        throw survey.silences().isEmpty() ? Stall.stoppedForGood(message) : Stall.stopped(message);
    }

    /** A stream proves that its server has the last commit, but says nothing of DDL since. Throws if views have shown that. */
    boolean hasAlterations(Session control) throws SQLException, Stall {
        Standing log = bench.log();
        return TableMapping.of(log).map(TableMapping::altered).isEmpty()
                || hasAlterations(own(bench.servers().within(PATIENCE), control), log);
    }

    /** What a later run of a server must show, to have the DDL that has committed by this position. */
    Upstream.Witness witnessBy(long position) {
        Sighting own = bench.servers().within(PATIENCE).from(server).orElse(null);
        int timeline = own == null ? 0 : own.history().numberAt(position - 1);
        try {
            return new Upstream.Witness(timeline, position, own == null ? null : logs.digestBefore(own, position));
        } catch (SQLException e) {
            return new Upstream.Witness(timeline, position, null);
        }
    }

    /** Whether the server has the history in which these tables were defined. */
    Past pastOf(List<TableDef> tables, Session control) throws SQLException, Stall {
        Upstream.Witness last = lastWitnessOf(tables).orElse(null);
        return last == null ? Past.UNKNOWN : pastOf(own(bench.servers().within(PATIENCE), control), last);
    }

    /** The origin with all that has been learnt of other runs, now that the stream has come this far. */
    Provenance withNewlySeen(Provenance origin, long head) throws Stall {
        Survey survey = bench.servers().within(RECENTLY);
        Sighting own = survey.from(server)
                .filter(seen ->
                        origin.hasSeen(seen.startedAt()) && bench.servers().isProven(seen))
                .orElse(null);
        Provenance later = origin;
        for (Sighting seen : survey.answering()) {
            long run = seen.startedAt();
            boolean watched = bench.servers().isProven(seen);
            if (own == null
                    || run == own.startedAt()
                    || (watched && origin.validates(run, seen.standby(), Long.MAX_VALUE))
                    || !seen.timeline().equals(origin.timeline())
                    || seen.history().isRivalOf(origin.history())) {
                continue;
            }
            if (watched && seen.standby() && origin.hasSeen(run)) {
                later = withLatestMatch(later, run, bench.servers().sharedBy(own, seen));
                continue;
            }
            long shared = logs.shared(own, head, seen);
            if (shared > 0) {
                LOG.info(
                        "Server {} has the history of source {}",
                        seen.server(),
                        bench.source().name());
                bench.servers().noteProven(seen);
                later = seen.standby() ? later.seeing(run, shared) : later.seeing(List.of(run));
            } else if (seen.equals(survey.primary()) && searched.add(run)) {
                stopIfErased(seen);
            }
        }
        return later;
    }

    /** A standby is compared whenever its spare slot is moved. That is logged only if it makes it a proof, as of a quiet source. */
    private Provenance withLatestMatch(Provenance origin, long run, long shared) {
        if (shared <= weighed.getOrDefault(run, 0L)) {
            return origin;
        }
        weighed.put(run, shared);
        long needed = lastTaken(bench.log());
        return shared >= needed && !origin.validates(run, true, needed) ? origin.seeing(run, shared) : origin;
    }

    private Sighting own(Survey survey, Session control) throws SQLException, Stall {
        long run = control.startedAt();
        return survey.from(server)
                .filter(seen -> seen.startedAt() == run)
                .orElseThrow(() -> Stall.waiting(Confidential.mark(server) + " does not answer"));
    }

    /** Returns false if it lacks only DDL that no view has shown. */
    private boolean hasAlterations(Sighting seen, Standing log) throws SQLException, Stall {
        TableMapping.Alteration shown = TableMapping.shownIn(log).orElse(null);
        if (shown != null && !mayHave(seen, shown, seen.standby())) {
            throw Survey.erased(bench.source(), log);
        }
        TableMapping.Alteration last =
                TableMapping.of(log).map(TableMapping::altered).orElse(null);
        return last == null || last.equals(shown) || mayHave(seen, last, false);
    }

    /** A server that has recycled that part of its log has neither an earlier slot nor an earlier commit to show. */
    private boolean mayHave(Sighting seen, TableMapping.Alteration alteration, boolean mayLag) throws SQLException {
        return pastOf(seen, alteration, mayLag) != Past.ERASED;
    }

    private static Optional<Upstream.Witness> lastWitnessOf(List<TableDef> tables) {
        return tables.stream()
                .flatMap(table -> Stream.ofNullable(table.original()))
                .flatMap(original -> Stream.ofNullable(original.witness()))
                .max(Comparator.comparingLong(Upstream.Witness::position));
    }

    private Past pastOf(Sighting seen, Upstream.Witness witness) throws SQLException {
        return witness.timeline() != 0 && seen.history().numberAt(witness.position() - 1) != witness.timeline()
                ? Past.ERASED
                : pastOf(seen, new TableMapping.Alteration(witness.position(), witness.digest()), false);
    }

    private Past pastOf(Sighting seen, TableMapping.Alteration alteration, boolean mayLag) throws SQLException {
        if (alteration.digest() == null) {
            return Past.UNKNOWN;
        }
        try {
            Long digest = logs.digestBefore(seen, alteration.position());
            if (digest == null && mayLag) {
                return Past.UNKNOWN;
            }
            return alteration.digest().equals(digest) ? Past.KEPT : Past.ERASED;
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return Past.UNKNOWN;
        }
    }

    /** Its log files come first, since only they can show that commits are lost. */
    private boolean proves(Sighting seen, Provenance origin, Standing log) throws SQLException, Stall {
        Slot.State slot = seen.slot();
        long needed = lastTaken(log);
        return hasLastCommit(seen, log)
                || (bench.servers().isProven(seen) && origin.validates(seen.startedAt(), seen.standby(), needed))
                || (slot != null && slot.confirmed() >= needed)
                || hasLogPast(seen, needed, log)
                || hasWaymark(seen, needed, origin)
                || remembersLastCommit(seen, needed, log);
    }

    private boolean hasWaymark(Sighting seen, long needed, Provenance origin) throws SQLException {
        for (Upstream.Witness waymark : bench.waymarks().from(needed, origin)) {
            if (pastOf(seen, waymark) == Past.KEPT) {
                return true;
            }
        }
        return false;
    }

    /** This needs none of the log's files, which a hosted server may not let anyone read. */
    private boolean remembersLastCommit(Sighting seen, long needed, Standing log) throws SQLException {
        Mark mark = Mark.of(log);
        if (mark == null || mark.end() < needed) {
            return false;
        }
        try (Session session = sessions.open(seen.server(), PATIENCE)) {
            session.requireRun(seen.startedAt());
            return mark.isRememberedBy(session);
        }
    }

    /** A source that has had no commit since its snapshot, or since DDL, has a digest of the server's log from then. */
    private boolean hasLogPast(Sighting seen, long needed, Standing log) throws SQLException {
        Upstream.Witness last = TableMapping.of(log)
                .flatMap(ledger -> lastWitnessOf(ledger.definitions()))
                .orElse(null);
        return last != null && last.position() >= needed && pastOf(seen, last) == Past.KEPT;
    }

    /** Whether another standby has a proof, and the same log as this server at a later position. */
    private boolean isValidated(Sighting own, Survey survey, Provenance origin, Standing log)
            throws SQLException, Stall {
        for (Sighting other : survey.answering()) {
            if (other.standby()
                    && !other.equals(own)
                    && logs.shared(own, Math.min(own.position(), other.position()), other) >= lastTaken(log)
                    && proves(other, origin, log)) {
                return true;
            }
        }
        return false;
    }

    private void stopIfErased(Sighting primary) throws Stall {
        try {
            hasLastCommit(primary, bench.log());
        } catch (SQLException e) {
            // The stream does not need this server, and the next snapshot asks again.
        }
    }

    /** Throws if it is known not to have that, or the DDL that has been shown since. */
    private boolean hasLastCommit(Sighting seen, Standing log) throws SQLException, Stall {
        hasAlterations(seen, log);
        Mark mark = Mark.of(log);
        Session session = sessions.openForReplication(seen.server(), PATIENCE);
        try {
            session.requireRun(seen.startedAt());
            if (session.position() < Mark.lastDecoded(log)) {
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

    /** Where the last commit ends that the log has taken, or the last DDL that views may have shown. */
    private static long lastTaken(Standing log) {
        return Math.max(Mark.lastDecoded(log), TableMapping.lastShownIn(log));
    }
}
