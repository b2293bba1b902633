package io.freshet.mysql.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Stall;
import io.freshet.mysql.log.Header;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Channels;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Sighting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers of one connection. The primary gives tables' shapes and rows, and vouches for every batch. The log is read from a replica,
 * if one will do: nothing shows that a replica's rows are the primary's, but its log can be watched as it grows.
 */
final class Route {
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** How long a replica must have kept up before a stream moves to it. */
    private static final Duration PROBATION = Duration.ofSeconds(1);

    /** How long one is left alone after it has logged what the primary may not have. */
    private static final Duration SUSPICION = Duration.ofMinutes(1);

    private final Sessions sessions;
    private final Trust trust;
    private final Sighting primary;
    private final Sighting read;

    /** What the primary had executed a while ago, and when. They belong to the thread that asks for batches. */
    private Gtids earlier = Gtids.NONE;

    private long earlierNanos = System.nanoTime();

    private Route(Sessions sessions, Trust trust, Sighting primary, Sighting read) {
        this.sessions = sessions;
        this.trust = trust;
        this.primary = primary;
        this.read = read;
    }

    /** @param place the log's, or null if the servers are to be taken as they are */
    static Sighting primaryIn(Survey survey, SourceDef source, Trust trust, @Nullable Place place) throws Stall {
        Sighting followed = trust.followed();
        Place.Stamp last = place == null ? null : place.last();
        return survey.primary(
                place == null ? Gtids.NONE : place.taken(),
                seen -> followed != null
                        ? seen.uuid().equals(followed.uuid())
                        : last != null
                                ? last.gtid().isFrom(seen.uuid())
                                : seen.server().equals(source.servers().getFirst()),
                trust.deposedAmong(survey));
    }

    /** @param place one of the primary's history */
    static Route from(Place place, Sighting primary, Survey survey, Sessions sessions, Trust trust) throws IOException {
        Route direct = new Route(sessions, trust, primary, primary);
        Sighting replica = direct.replicaIn(survey, primary, place.taken()).orElse(null);
        if (replica == null) {
            return direct;
        }
        try (Session session = sessions.open(replica.server(), replica.uuid(), TIMEOUT)) {
            if (!session.awaitExecuted(place.taken())) {
                return direct;
            }
        }
        if (new Lineage(replica, sessions).hasSameLast(place)) {
            return new Route(sessions, trust, primary, replica);
        }
        direct.avoid(replica, Trust.FOR_GOOD);
        return direct;
    }

    Sighting primary() {
        return primary;
    }

    Sighting read() {
        return read;
    }

    boolean isDirect() {
        return read.equals(primary);
    }

    /** The UUIDs of the servers that have all that it takes. */
    List<String> witnesses() {
        return Stream.of(read.uuid(), primary.uuid()).distinct().toList();
    }

    boolean uses(ServerUrl server) {
        return primary.server().equals(server) || read.server().equals(server);
    }

    Session openPrimary() throws IOException {
        return sessions.open(primary.server(), primary.uuid(), TIMEOUT);
    }

    Session openRead() throws IOException {
        return sessions.open(read.server(), read.uuid(), TIMEOUT);
    }

    void avoid(Sighting replica, Duration time) {
        trust.avoid(replica, primary, time);
    }

    /** Ends the connection, and keeps the next ones from this one's replica for a time. */
    Stall leave(String because, Duration time) {
        avoid(read, time);
        return Stall.movingOn(read + " " + because);
    }

    /**
     * A replica's own transactions are none of the primary's, unless it has been promoted, which the next connection will find. An empty
     * one is what a filter leaves.
     */
    void admit(Header next, boolean isEmpty) throws Stall {
        if (isDirect()) {
            return;
        }
        if (next.gtid().isFrom(read.uuid())) {
            throw Stall.movingOn(read + " has committed a transaction of its own");
        }
        if (next.isFirstHand() || (isEmpty && read.channels().filters() == Channels.Filters.NONE)) {
            throw leave("may have skipped the transaction " + next.gtid(), SUSPICION);
        }
    }

    /** The log has other columns for a table than the primary had. A replica may have columns of its own. */
    void admitMisfit() throws Stall {
        if (!isDirect()) {
            throw leave("has other columns for a table than the primary", SUSPICION);
        }
    }

    /**
     * Whether the primary has committed all that was taken. Its log has a commit before that, for as long as it waits for a semisynchronous
     * replica, and no session sees it meanwhile.
     *
     * @param now asked after they were taken
     */
    boolean isCommitted(Gtids taken, Sighting now) throws Stall {
        if (!now.known().covers(taken)) {
            throw isDirect()
                    ? Stall.movingOn(primary + " has lost transactions that it had logged")
                    : leave("has transactions that the primary lacks", SUSPICION);
        }
        return now.executed().covers(taken);
    }

    /**
     * Throws unless these are still the servers to follow, and gives what the primary says now.
     *
     * @param taken by the stream
     */
    Sighting require(Survey survey, Gtids taken) throws Stall {
        Sighting now = survey.primary(
                primary.executed(), seen -> seen.uuid().equals(primary.uuid()), trust.deposedAmong(survey));
        Sighting reading = survey.after(read).orElse(null);
        if (!now.continues(primary) || reading == null) {
            throw Stall.movingOn("a server has been out of sight, or another is the primary");
        }
        if (!now.settings().isLike(primary.settings()) || now.isDurable() != primary.isDurable()) {
            throw Stall.movingOn("the settings of " + primary + " have changed");
        }
        // An operator can declare transactions purged that no log has ever had.
        if (!taken.covers(reading.purged())) {
            throw Stall.movingOn(read + " has transactions that are not in its log");
        }
        if (!isDirect()
                && !(reading.settings().isLike(read.settings())
                        && reading.settings().asReplica().isEmpty()
                        && trust.mayRead(reading, now, taken))) {
            throw Stall.movingOn("the settings of " + read + " have changed, or its log is not the primary's");
        }
        return now;
    }

    /** Throws if another server would be better to read. The survey has passed {@link #require}. */
    void requireBest(Survey survey, Sighting now, Gtids taken) throws Stall {
        if (System.nanoTime() - earlierNanos < PROBATION.toNanos()) {
            return;
        }
        Predicate<Sighting> keepsUp =
                seen -> !earlier.isEmpty() && seen.executed().covers(earlier);
        Sighting better = replicaIn(survey, now, taken)
                .filter(keepsUp)
                .filter(_ -> isDirect() || survey.after(read).filter(keepsUp).isEmpty())
                .orElse(null);
        if (better != null) {
            throw Stall.movingOn(better + " can take over");
        }
        // A former primary that has only been made read-only would be waited for in vain.
        if (!isDirect()
                && !earlier.isEmpty()
                && survey.after(read).filter(keepsUp.or(Sighting::isFed)).isEmpty()) {
            throw leave("is behind, and does not replicate", PROBATION);
        }
        earlier = now.executed();
        earlierNanos = System.nanoTime();
    }

    private Optional<Sighting> replicaIn(Survey survey, Sighting now, Gtids taken) {
        return survey.replicaFor(taken, now, seen -> trust.mayRead(seen, now, taken));
    }
}
