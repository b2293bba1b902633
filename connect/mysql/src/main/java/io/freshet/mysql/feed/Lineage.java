package io.freshet.mysql.feed;

import io.freshet.connect.api.Stall;
import io.freshet.mysql.log.Header;
import io.freshet.mysql.log.Ledger;
import io.freshet.mysql.log.PastLog;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Sighting;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whether a server's history is the one that has been taken. It would stream on without a word, whatever it lacks. */
record Lineage(Sighting server, PastLog log) {
    /** Nothing waits for more transactions than this to be searched. */
    private static final long MOST_SEARCHED = 1_000_000;

    static final String SKIPPED = "the primary has skipped a transaction that the last snapshot has";

    private static final String PURGED = "the servers have purged log that it needs";

    sealed interface Verdict {
        /**
         * The stream may go on, and the ledger has what was found.
         *
         * @param unseen a crash that may have taken rows of these tables, which need new copies
         */
        record Proved(Place place, PastLog.@Nullable Crash unseen) implements Verdict {}

        /** Nothing shows that commits were lost, or that none were. That takes a new snapshot. */
        record Unknown(String reason) implements Verdict {}

        /** It is not final if the server may yet apply the rest of what it had received, or another may have it. */
        record Lost(String reason, boolean isFinal) implements Verdict {
            Stall toStall(String source) {
                String message = reason + ". To accept that they are lost, run ALTER SOURCE " + source + " RESYNC";
                return isFinal ? Stall.stoppedForGood(message) : Stall.stopped(message);
            }
        }
    }

    /** What its log has under the GTIDs of its debt. */
    enum Audit {
        SAME,
        PURGED,
        /** Some are empty there and were not, or the other way round, as under a filter. */
        EMPTIED,
        OTHERS
    }

    Lineage(Sighting server, Sessions sessions) {
        this(server, new PastLog(() -> sessions.open(server.server(), server.uuid(), Route.TIMEOUT)));
    }

    Place.Run run() throws IOException {
        try (Session session = log.server().open()) {
            String start = session.value("""
                    SELECT UNIX_TIMESTAMP() - CAST(VARIABLE_VALUE AS SIGNED) FROM performance_schema.global_status
                    WHERE VARIABLE_NAME = 'Uptime'""");
            return new Place.Run(server.uuid(), Long.parseLong(start), server.isDurable());
        }
    }

    /** @param watched whether one session with it has lasted since it was last followed */
    Verdict ofPrimary(Place place, boolean watched) throws IOException {
        String erased = "a failover or restore erased commits that Freshet has taken";
        Gtids lacking = place.taken().minus(server.known());
        if (!lacking.isEmpty()) {
            return new Verdict.Lost(
                    erased + ": " + lacking, !lacking.from(server.uuid()).isEmpty());
        }
        Verdict replaced = new Verdict.Lost(erased + ", and others have their GTIDs", true);
        Ledger ledger = place.ledger();
        Place.Stamp last = place.last();
        if (last != null && !server.purged().has(last.gtid())) {
            Header found = log.headerOf(last.gtid());
            if (!found.stamp().equals(last)) {
                return replaced;
            }
            // It has replayed a transaction of its own, as a recovery to a point in time does, which may leave out
            // others.
            if (!watched && last.gtid().isFrom(server.uuid()) && !found.isFirstHand()) {
                ledger = ledger.without(server.uuid());
            }
        } else if (!watched && !place.taken().isEmpty()) {
            return new Verdict.Unknown(
                    place.taken().covers(server.purged())
                            ? "the primary has been out of sight, and has purged the proof of its history"
                            : PURGED);
        }
        Ledger.Tally debt = ledger.debtOf(server.uuid());
        return switch (audit(debt)) {
            case OTHERS -> replaced;
            case PURGED -> new Verdict.Unknown("the primary's log no longer shows that it skipped no commit");
            case EMPTIED -> new Verdict.Unknown("the primary may have filtered what it replicated");
            case SAME ->
                place.taken().covers(server.purged())
                        ? ofRows(place, ledger.settled(server.uuid(), debt))
                        : new Verdict.Unknown(PURGED);
        };
    }

    /** For a primary whose log has all that was taken. Its rows may yet be others. */
    private Verdict ofRows(Place place, Ledger settled) throws IOException {
        Place.Run then = place.run();
        Place.Run now = run();
        Ledger ledger = then == null ? settled.searched(server.uuid(), false) : settled;
        Gtids early = beforeSnapshot(place);
        if (!ledger.skippers().containsKey(server.uuid()) && early.size() <= MOST_SEARCHED) {
            ledger = ledger.searched(server.uuid(), log.skipsAnyOf(early));
        }
        if (ledger.skippers().getOrDefault(server.uuid(), false)) {
            return new Verdict.Unknown(SKIPPED);
        }
        Place.Stamp last = place.last();
        Verdict sound = new Verdict.Proved(new Place(place.taken(), last, ledger, now), null);
        if (then == null || !then.uuid().equals(now.uuid()) || then.startedAt() == now.startedAt()) {
            return sound;
        }
        // Unless InnoDB syncs at each commit, a crash can take rows and leave their transactions executed.
        PastLog.Crash crash = last == null
                ? null
                : log.crashSince(last.gtid(), place.taken(), server.server().database())
                        .orElse(null);
        if (!(then.isDurable() && now.isDurable()) && (last == null || crash != null)) {
            return new Verdict.Unknown("the primary has crashed, and may have lost rows that its log has");
        }
        if (crash == null || crash.written().isEmpty()) {
            return sound;
        }
        // The setting was last seen after the last batch. The cursor keeps the run that crashed, since it is logged
        // before the new copies are.
        return new Verdict.Proved(new Place(place.taken(), last, ledger, then), crash);
    }

    /** The other servers' transactions that a place's snapshot has, and that this one has not purged. */
    Gtids beforeSnapshot(Place place) {
        Gtids early = place.taken().minus(place.ledger().all().gtids()).minus(server.purged());
        return early.minus(server.own(early));
    }

    /** The server must have executed them. */
    Audit audit(Ledger.Tally debt) throws IOException {
        Gtids owed = debt.gtids();
        if (!owed.minus(server.purged()).equals(owed)) {
            return Audit.PURGED;
        }
        Ledger.Tally found = log.tallyOf(owed);
        return found.digest() != debt.digest()
                ? Audit.OTHERS
                : found.empties() != debt.empties() ? Audit.EMPTIED : Audit.SAME;
    }

    /** Those of these names that may have passed to other tables between two places. That is all, unless its log leads from one to the other. */
    Set<String> vacated(Place from, Place to, List<String> names, boolean watched) throws IOException {
        Gtids gap = to.taken().minus(from.taken());
        Place.Stamp last = from.last();
        boolean leads = !names.isEmpty()
                && to.taken().covers(from.taken())
                && from.taken().covers(server.purged())
                && gap.size() <= MOST_SEARCHED
                && ((last == null || server.purged().has(last.gtid()))
                        ? watched
                        : log.headerOf(last.gtid()).stamp().equals(last));
        return leads ? log.vacatedBy(gap, server.server().database(), names) : Set.copyOf(names);
    }
}
