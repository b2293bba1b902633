package io.freshet.mysql.feed;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Stall;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Sighting;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The primary of one connection, which gives tables' shapes, rows and log. A replica's would not do: nothing shows that its rows are the
 * primary's, and it doesn't log an update that leaves its own row as it was.
 */
record Route(Sighting primary, Sessions sessions, Trust trust) {
    static final Duration TIMEOUT = Duration.ofSeconds(15);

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

    Session open() throws IOException {
        return sessions.open(primary.server(), primary.uuid(), TIMEOUT);
    }

    /**
     * Whether the primary has committed all that was taken. Its log has a commit before that, for as long as it waits for a semisynchronous
     * replica, and no session sees it meanwhile.
     *
     * @param now asked after they were taken
     */
    boolean isCommitted(Gtids taken, Sighting now) throws Stall {
        if (!now.known().covers(taken)) {
            throw Stall.movingOn(primary + " has lost transactions that it had logged");
        }
        return now.executed().covers(taken);
    }

    /**
     * Throws unless this is still the server to follow, and gives what it says now.
     *
     * @param taken by the stream
     */
    Sighting require(Survey survey, Gtids taken) throws Stall {
        Sighting now = survey.primary(
                primary.executed(), seen -> seen.uuid().equals(primary.uuid()), trust.deposedAmong(survey));
        if (!now.continues(primary)) {
            throw Stall.movingOn(primary + " has been out of sight, or another server is the primary");
        }
        if (!now.settings().isLike(primary.settings()) || now.isDurable() != primary.isDurable()) {
            throw Stall.movingOn("the settings of " + primary + " have changed");
        }
        // An operator can declare transactions purged that no log has ever had.
        if (!taken.covers(now.purged())) {
            throw Stall.movingOn(primary + " has transactions that are not in its log");
        }
        return now;
    }
}
