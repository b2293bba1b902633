package io.freshet.mysql.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Stall;
import io.freshet.mysql.log.Binlog;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Sighting;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The servers of one connection: the primary, whose history it has proved, and the one that it reads, which is a replica if one will do. */
final class Route {
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** How long a replica must have kept up before a stream moves to it. */
    private static final Duration PROBATION = Duration.ofSeconds(1);

    private final Sessions sessions;
    private final Sighting primary;
    private final Sighting read;

    /** The replicas that were found to have another history. */
    private final Set<String> passedOver;

    /** What the primary had executed a while ago, and when. They belong to the thread that asks for batches. */
    private Gtids earlier = Gtids.NONE;

    private long earlierNanos = System.nanoTime();

    private Route(Sessions sessions, Sighting primary, Sighting read, Set<String> passedOver) {
        this.passedOver = passedOver;
        this.sessions = sessions;
        this.primary = primary;
        this.read = read;
    }

    /** @param place the log's, or null if the servers are to be taken as they are */
    static Route choose(SourceDef source, Survey survey, Sessions sessions, @Nullable Place place)
            throws IOException, Stall {
        Place.Stamp last = place == null ? null : place.last();
        Sighting primary = survey.primary(
                place == null ? Gtids.NONE : place.taken(),
                seen -> last == null
                        ? seen.server().equals(source.servers().getFirst())
                        : last.gtid().isFrom(seen.uuid()));
        requireSettings(primary);
        if (place != null) {
            prove(source, primary, sessions, place);
        }
        Gtids from = place == null ? primary.executed() : place.taken();
        Sighting replica = survey.replicaFor(from, primary).orElse(null);
        if (replica != null) {
            try (Session session = sessions.open(replica.server(), replica.uuid(), TIMEOUT)) {
                if (session.awaitExecuted(from)) {
                    return place == null || hasSameLast(replica, sessions, place)
                            ? new Route(sessions, primary, replica, Set.of())
                            : new Route(sessions, primary, primary, Set.of(replica.uuid()));
                }
            }
        }
        return new Route(sessions, primary, primary, Set.of());
    }

    Sighting primary() {
        return primary;
    }

    Sighting read() {
        return read;
    }

    boolean uses(ServerUrl server) {
        return primary.server().equals(server) || read.server().equals(server);
    }

    /** Whether the primary's log still had the last transaction of a place to compare, when it was chosen. */
    boolean hasCompared(Place place) {
        Place.Stamp last = place.last();
        return last == null ? place.taken().isEmpty() : !primary.purged().has(last.gtid());
    }

    /** A session with the server that is read. */
    Session open() throws IOException {
        return sessions.open(read.server(), read.uuid(), TIMEOUT);
    }

    /** Where a new stream starts: at the present of the server that is read. */
    Place present() throws IOException {
        try (Session session = open()) {
            Gtids executed = session.executed();
            Gtids purged = Gtids.parse(session.value("SELECT @@global.gtid_purged"));
            Gtid last = executed.minus(purged).last(primary.uuid()).orElse(null);
            return new Place(executed, last == null ? null : Binlog.stampOf(last, session));
        }
    }

    /** A replica's own transactions are none of the primary's. Or it has been promoted, which the next connection will find. */
    void admit(Gtid next) throws Stall {
        if (!read.equals(primary) && next.isFrom(read.uuid())) {
            throw Stall.movingOn(read + " has committed a transaction of its own");
        }
    }

    /**
     * Throws unless these are still the servers to follow.
     *
     * @param taken by the stream
     */
    void require(Survey survey, Gtids taken) throws Stall {
        Sighting now = survey.primary(primary.executed(), seen -> seen.uuid().equals(primary.uuid()));
        if (!now.continues(primary) || survey.after(read).isEmpty()) {
            throw Stall.movingOn("a server has been out of sight, or another is the primary");
        }
        requireSettings(now);
        // An operator can declare transactions purged that no log has ever had.
        if (!taken.covers(survey.after(read).orElseThrow().purged())) {
            throw Stall.movingOn(read + " has transactions that are not in its log");
        }
        if (!read.equals(primary)
                && !survey.after(read).orElseThrow().settings().isLike(read.settings())) {
            throw Stall.movingOn("the settings of " + read + " have changed");
        }
        if (System.nanoTime() - earlierNanos >= PROBATION.toNanos()) {
            Predicate<Sighting> keepsUp =
                    seen -> !earlier.isEmpty() && seen.executed().covers(earlier);
            Sighting better = survey.replicaFor(taken, now)
                    .filter(keepsUp.and(seen -> !passedOver.contains(seen.uuid())))
                    .filter(_ -> read.equals(primary)
                            || survey.after(read).filter(keepsUp).isEmpty())
                    .orElse(null);
            if (better != null) {
                throw Stall.movingOn(better + " can take over");
            }
            earlier = now.executed();
            earlierNanos = System.nanoTime();
        }
    }

    private static void requireSettings(Sighting primary) throws Stall {
        if (!primary.settings().objections().isEmpty()) {
            throw Stall.stopped(
                    primary + " " + String.join(", and ", primary.settings().objections()));
        }
    }

    /** A server streams on without a word, whatever it lacks. One that was promoted may yet apply the rest of what it had received. */
    private static void prove(SourceDef source, Sighting primary, Sessions sessions, Place place)
            throws IOException, Stall {
        String remedy = ". To accept that they are lost, run ALTER SOURCE " + source.name() + " RESYNC";
        Gtids lacking = place.taken().minus(primary.known());
        if (!lacking.isEmpty()) {
            String message = "a failover or restore erased commits that Freshet has taken: " + lacking + remedy;
            throw lacking.from(primary.uuid()).isEmpty() ? Stall.stopped(message) : Stall.stoppedForGood(message);
        }
        if (!hasSameLast(primary, sessions, place)) {
            throw Stall.stoppedForGood(
                    "a failover or restore erased commits that Freshet has taken, and others have their GTIDs"
                            + remedy);
        }
    }

    /** A transaction that has been purged can't be compared. */
    private static boolean hasSameLast(Sighting seen, Sessions sessions, Place place) throws IOException {
        Place.Stamp last = place.last();
        if (last == null || seen.purged().has(last.gtid())) {
            return true;
        }
        try (Session session = sessions.open(seen.server(), seen.uuid(), TIMEOUT)) {
            return Binlog.stampOf(last.gtid(), session).equals(last);
        }
    }
}
