package io.freshet.mysql.server;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Confidential;
import java.io.IOException;
import java.util.List;

/**
 * What one server said of itself.
 *
 * @param isDurable whether InnoDB keeps through a crash all that the log does
 * @param known what it has executed, and what it is committing or applying
 * @param purged what its log no longer has
 * @param channels as of now if it is read-only, and otherwise as of its settings
 * @param watch tells its lookout's sessions apart. A server can't be restored while one lasts.
 * @param atNanos when it was asked
 */
public record Sighting(
        ServerUrl server,
        String uuid,
        boolean writable,
        boolean isDurable,
        Gtids executed,
        Gtids known,
        Gtids purged,
        Settings settings,
        Channels channels,
        long watch,
        long atNanos) {

    public static Sighting of(Session session, ServerUrl server, Settings settings, long watch) throws IOException {
        long askedAt = System.nanoTime();
        Gtids owned = session.owned();
        List<String> said = session.rows(
                        "SELECT @@server_uuid, @@global.read_only, @@global.gtid_executed, @@global.gtid_purged,"
                                + " @@global.innodb_flush_log_at_trx_commit")
                .getFirst();
        Gtids executed = Gtids.parse(said.get(2));
        boolean writable = said.get(1).equals("0");
        return new Sighting(
                server,
                said.get(0),
                writable,
                said.get(4).equals("1"),
                executed,
                executed.union(owned),
                Gtids.parse(said.get(3)),
                settings,
                writable || !settings.objections().isEmpty() ? settings.channels() : Channels.of(session),
                watch,
                askedAt);
    }

    /** Those of a set that it can have committed first. */
    public Gtids own(Gtids set) {
        return settings.own(set, uuid);
    }

    /** Whether it is this server, with no break in between. */
    public boolean continues(Sighting earlier) {
        return server.equals(earlier.server) && watch == earlier.watch;
    }

    /** As a reason names it. */
    @Override
    public String toString() {
        return (writable ? "the primary " : "the replica ") + Confidential.mark(server);
    }
}
