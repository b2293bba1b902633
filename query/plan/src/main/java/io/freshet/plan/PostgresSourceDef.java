package io.freshet.plan;

import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL cluster that is followed as a source.
 *
 * @param id a random 63-bit number that tells this source from any earlier one of the same name
 * @param servers the one that was named as the primary, then the standbys; a promotion changes their roles, not this list
 * @param describedAt how far the primary had come when its tables were first put in the catalog
 * @param resyncs how often an operator has asked for a new snapshot
 * @param held true while a restore is still defining its views, which a snapshot of altered tables would outdate; else null
 * @param slotsLimited true if every server limited the log that a slot keeps when they were last listed; else null
 */
public record PostgresSourceDef(
        long id,
        String name,
        List<Server> servers,
        String publication,
        long describedAt,
        long resyncs,
        @Nullable Boolean held,
        @Since(7) @Nullable Boolean slotsLimited) {
    private static final Set<String> RESERVED = Set.of(
            Frontier.TIME, "public", "freshet", "information_schema", "controller", "capture", "worker", "gateway");

    /**
     * How to log in to one server.
     *
     * @param sealedPassword encrypted with the cluster's secret, which the catalog does not hold
     * @param parameters those of the URL, such as {@code sslmode}
     */
    public record Server(
            String host,
            int port,
            String database,
            String user,
            String sealedPassword,
            Map<String, String> parameters) {
        @Override
        public String toString() {
            return host + ":" + port;
        }
    }

    public PostgresSourceDef {
        servers = List.copyOf(servers);
    }

    public PostgresSourceDef(
            long id, String name, List<Server> servers, String publication, long describedAt, long resyncs) {
        this(id, name, servers, publication, describedAt, resyncs, null, null);
    }

    /** This source, which the capture nodes leave alone until it is altered. */
    public PostgresSourceDef onHold() {
        return new PostgresSourceDef(id, name, servers, publication, describedAt, resyncs, true, slotsLimited);
    }

    public PostgresSourceDef resynced() {
        return new PostgresSourceDef(id, name, servers, publication, 0, resyncs + 1, null, slotsLimited);
    }

    public PostgresSourceDef on(List<Server> others) {
        return new PostgresSourceDef(id, name, others, publication, describedAt, resyncs, null, slotsLimited);
    }

    public PostgresSourceDef withSlotsLimited(boolean limited) {
        Boolean recorded = (limited && ClusterVersion.spoken() >= 7) ? true : null;
        return new PostgresSourceDef(id, name, servers, publication, describedAt, resyncs, held, recorded);
    }

    /** Why no source, built-in or not, may have this name; or null if one may. */
    public static @Nullable String objectionTo(String name) {
        if (!name.matches("[a-z][a-z0-9_]{0,62}")) {
            return "'" + name
                    + "' can't name a source: use up to 63 lower-case letters, digits and '_', a letter first";
        }
        // A frontier's entry for now(), the schemas that exist already, and names that other nodes have.
        return RESERVED.contains(name) || name.startsWith("pg_")
                ? "'" + name + "' can't name a source: the name is reserved"
                : null;
    }
}
