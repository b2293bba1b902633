package io.freshet.servers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A primary and a standby that are ready to be a source, each also behind a {@link Relay}. Freshet logs in as a role
 * that has only what the manual asks for.
 */
public final class PostgresCluster implements AutoCloseable {
    /** The standby's name, for {@code synchronous_standby_names}. */
    public static final String STANDBY = "standby";

    public static final String PASSWORD = "s3cret-of-the-source";

    private static final List<String> SETTINGS = List.of(
            "wal_level = logical", "hot_standby_feedback = on", "max_wal_senders = 40", "max_replication_slots = 40");

    private final PostgresServer primary;
    private final List<PostgresServer> servers = new ArrayList<>();
    private final Map<PostgresServer, Relay> relays = new HashMap<>();

    /** Starts both servers, with further lines for {@code postgresql.conf}. */
    public PostgresCluster(String... settings) {
        this(PostgresServer.start(
                Stream.concat(SETTINGS.stream(), Stream.of(settings)).toArray(String[]::new)));
    }

    private PostgresCluster(PostgresServer started) {
        primary = add(started);
        primary.execute(
                "postgres",
                "CREATE ROLE freshet LOGIN REPLICATION PASSWORD '" + PASSWORD + "' IN ROLE pg_read_all_data");
        addStandby(STANDBY);
    }

    /** Servers that pass for those of a cluster which is gone, at a later place in its log. */
    public static PostgresCluster withSystemId(long id) {
        PostgresServer primary = PostgresServer.start(SETTINGS.toArray(String[]::new));
        primary.stop("fast");
        primary.setSystemId(id);
        primary.startAgain();
        return new PostgresCluster(primary);
    }

    /** The server that began as the primary. */
    public PostgresServer primary() {
        return primary;
    }

    /** The server that began as its first standby. */
    public PostgresServer standby() {
        return servers.get(1);
    }

    public PostgresServer addStandby(String name) {
        return add(primary.startStandby(name));
    }

    /** Makes a database, with a publication {@code freshet} of all the tables that it will have. */
    public void createDatabase(String name, String... options) {
        primary.execute("postgres", "CREATE DATABASE " + name + " " + String.join(" ", options));
        primary.execute(
                name,
                "CREATE PUBLICATION freshet FOR ALL TABLES",
                "GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot() TO freshet");
        standby().await("EXISTS (SELECT FROM pg_database WHERE datname = '" + name + "')");
    }

    /** What {@link #url} leads through. Traffic between the servers, and the superuser's, goes directly. */
    public Relay relay(PostgresServer server) {
        return Objects.requireNonNull(relays.get(server));
    }

    /** Freshet's URL for a server, through its relay. */
    public String url(PostgresServer server, String database) {
        return url(relay(server).port(), database);
    }

    /** Freshet's URL for a server, without the relay's delay. */
    public String directUrl(PostgresServer server, String database) {
        return url(server.port(), database);
    }

    /** The statement that makes a database a source of the same name, through the relays. */
    public String createSource(String database) {
        return "CREATE SOURCE %s FROM POSTGRES (primary '%s', standby '%s', publication 'freshet')"
                .formatted(database, url(primary, database), url(standby(), database));
    }

    /** The same, with changes decoded on the primary. */
    public String createSourceOnPrimary(String database) {
        return "CREATE SOURCE %s FROM POSTGRES (primary '%s', publication 'freshet')"
                .formatted(database, url(primary, database));
    }

    /** Cuts Freshet off from every server. */
    public void cut() {
        relays.values().forEach(Relay::cut);
    }

    public void heal() {
        relays.values().forEach(Relay::heal);
    }

    @Override
    public void close() {
        relays.values().forEach(Relay::close);
        servers.forEach(PostgresServer::close);
    }

    private PostgresServer add(PostgresServer server) {
        servers.add(server);
        relays.put(server, new Relay(server.port()));
        return server;
    }

    private static String url(int port, String database) {
        return "postgres://freshet:%s@127.0.0.1:%d/%s".formatted(PASSWORD, port, database);
    }
}
