package io.freshet.mysql.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Confidential;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Settings;
import io.freshet.mysql.server.Sighting;
import io.freshet.runtime.real.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Watches one server, on a thread of its own, so that a silent one holds nothing else up. */
final class Lookout {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** How often it checks the settings, and where a new login leads. */
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    private final ServerUrl server;
    private final Sessions sessions;
    final Polling polling = new Polling(PERIOD);
    private @Nullable Sighting latest;
    private String failure = "";

    /** What a new login has last found, and when it began. */
    private volatile @Nullable Review review;

    private record Review(String uuid, Settings settings, long atNanos) {}

    Lookout(ServerUrl server, Sessions sessions) {
        this.server = server;
        this.sessions = sessions;
    }

    ServerUrl server() {
        return server;
    }

    /** Returns only when the thread is interrupted. */
    void watch() throws InterruptedException {
        while (true) {
            long watch = ThreadLocalRandom.current().nextLong();
            try (Session session = sessions.open(server, TIMEOUT)) {
                long openedAt = System.nanoTime();
                Settings first = Settings.of(session);
                for (Gtids had = Gtids.NONE; ; polling.rest()) {
                    Review last = review;
                    boolean reviewed = last != null && last.atNanos - openedAt > 0;
                    Sighting seen =
                            Sighting.of(session, server, last != null && reviewed ? last.settings : first, watch);
                    if (last != null && reviewed && !last.uuid.equals(seen.uuid())) {
                        throw new IOException("its address has come to lead to another server");
                    }
                    if (!seen.executed().covers(had)) {
                        throw new IOException("its GTIDs have been reset");
                    }
                    had = seen.executed();
                    finish(seen, "", seen.atNanos());
                }
            } catch (IOException | RuntimeException e) {
                finish(null, " (" + Confidential.mark(Sessions.describe(e)) + ")", System.nanoTime());
                Thread.sleep(PERIOD);
            }
        }
    }

    /** For a second thread, since a login is slow and verdicts wait for the first. Returns only when that is interrupted. */
    void review() throws InterruptedException {
        while (true) {
            Thread.sleep(REVIEW_PERIOD);
            long now = System.nanoTime();
            try (Session session = sessions.open(server, TIMEOUT)) {
                review = new Review(session.value("SELECT @@server_uuid"), Settings.of(session), now);
            } catch (IOException | RuntimeException e) {
                // A full server or a changed password is no reason to leave a stream that works.
            }
        }
    }

    /** What the server has said since this instant, if anything. */
    synchronized @Nullable Sighting since(long nanos) {
        return latest != null && latest.atNanos() - nanos >= 0 ? latest : null;
    }

    /** Why the server was not heard. */
    synchronized String silence() {
        return Confidential.mark(server) + " does not answer" + failure;
    }

    private synchronized void finish(@Nullable Sighting seen, String failed, long askedAt) {
        latest = seen;
        failure = failed;
        polling.finished(askedAt);
    }
}
