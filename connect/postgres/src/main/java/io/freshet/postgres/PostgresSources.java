package io.freshet.postgres;

import io.freshet.connect.api.SourceAdmin;
import io.freshet.connect.api.UsedNames;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.feed.NameCheck;
import io.freshet.postgres.feed.Schema;
import io.freshet.postgres.server.DefaultZone;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Prerequisites;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** What the statements about a source do on its servers. */
public final class PostgresSources implements SourceAdmin {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(3);

    private interface Work {
        void run(Session session) throws SQLException, InterruptedException;
    }

    private final ClusterConfig config;

    public PostgresSources(ClusterConfig config) {
        this.config = config;
    }

    @Override
    public Outcome create(long id, String name, Listing listing, String publication) {
        if (config.names(Role.CAPTURE).isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a PostgreSQL source needs three nodes with the role \"capture\", and this cluster has none");
        }
        PostgresSourceDef asked = new PostgresSourceDef(id, name, servers(listing), publication, 0, 0);
        try (Sessions sessions = new Sessions(config)) {
            Prerequisites.Passed passed = Prerequisites.check(sessions, asked, true, _ -> listing.unlimitedSlots());
            PostgresSourceDef source = new PostgresSourceDef(
                            id, name, asked.servers(), publication, passed.position(), 0)
                    .withSlotsLimited(passed.slotsLimited());
            List<CatalogChange> changes = new ArrayList<>(List.of(new CatalogChange.CreateSource(source)));
            List<String> notices = new ArrayList<>(passed.notices());
            for (Followed each : Schema.first(source, passed.publication().layout())) {
                changes.add(new CatalogChange.CreateTable(each.table()));
                if (!each.table().name().equals(each.published().name())) {
                    notices.add("table " + each.published() + " appears as "
                            + each.table().qualifiedName());
                }
            }
            return new Outcome(changes, notices);
        }
    }

    @Override
    public Move move(PostgresSourceDef source, Listing listing) {
        PostgresSourceDef moved = source.on(servers(listing));
        try (Sessions sessions = new Sessions(config)) {
            Prerequisites.Passed passed = Prerequisites.check(
                    sessions,
                    moved,
                    false,
                    server -> listing.unlimitedSlots() || addressesOf(source).contains(server.toString()));
            return new Move(
                    new Outcome(
                            List.of(new CatalogChange.AlterSource(moved.withSlotsLimited(passed.slotsLimited()))),
                            passed.notices()),
                    after -> leave(source, after, passed.runs()));
        }
    }

    /** @param checked when each of the new servers had been started, as it was checked */
    List<String> leave(PostgresSourceDef before, PostgresSourceDef after, List<Long> checked) {
        List<String> kept = addressesOf(after);
        List<PostgresSourceDef.Server> gone = new ArrayList<>(before.servers());
        gone.removeIf(server -> kept.contains(server.toString()));
        // A server may have stayed under another address, which need not answer now, and may have been started again.
        if (!gone.isEmpty()) {
            List<Long> runs = new ArrayList<>(checked);
            after.servers().forEach(server -> runOf(server).ifPresent(runs::add));
            gone.removeIf(server -> runOf(server).filter(runs::contains).isPresent());
        }
        return clean(before, gone, false);
    }

    @Override
    public List<String> remove(PostgresSourceDef source) {
        return clean(source, source.servers(), true);
    }

    @Override
    public List<String> setHold(PostgresSourceDef source, @Nullable String owner, boolean installed) {
        PostgresSourceDef.Server server = owner == null ? primaryOf(source) : Urls.parse("USING", owner, config);
        if (owner != null && !isAmong(server, source.servers())) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the URL after USING leads to another database than that of source \"" + source.name() + "\"");
        }
        Hold hold = Hold.of(source, config);
        List<String> notices = new ArrayList<>();
        try {
            on(server, TIMEOUT, session -> {
                if (installed) {
                    notices.addAll(hold.install(
                            session,
                            Publication.describe(session, source.publication()).layout()));
                } else {
                    hold.remove(session);
                }
            });
            return notices;
        } catch (SQLException e) {
            boolean denied = SqlState.INSUFFICIENT_PRIVILEGE.code().equals(e.getSQLState());
            throw new SqlException(new SqlError(
                    denied ? SqlState.INSUFFICIENT_PRIVILEGE : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "could not " + (installed ? "install" : "remove") + " the hold on " + server + ": "
                            + Sessions.describe(e),
                    denied
                            ? "It needs CREATE on the database and TRIGGER on the tables. Grant those, or add USING and the URL of a role that has them."
                            : null));
        }
    }

    /** Loads the driver by asking a server something, which would otherwise take a second out of this node's first takeover. */
    public void rehearse(PostgresSourceDef source) {
        try {
            on(
                    source.servers().getLast(),
                    REMOVAL_TIMEOUT,
                    session -> Publication.describe(session, source.publication()));
        } catch (SQLException e) {
            // Whoever comes to need the server will say so.
        }
    }

    @Override
    public UsedNames.Verdict check(UsedNames names, List<PostgresSourceDef.Server> servers) {
        List<UsedNames.Verdict> verdicts = new ArrayList<>();
        for (PostgresSourceDef.Server server : servers) {
            try (Sessions sessions = new Sessions(config)) {
                Session session = sessions.open(server, REMOVAL_TIMEOUT);
                if (isPrimary(session)) {
                    verdicts.add(new NameCheck(names)
                            .on(Publication.describe(session, names.source().publication())
                                    .layout()));
                }
            } catch (SQLException e) {
                // Another may be the primary by now.
            }
        }
        return verdicts.stream().distinct().count() == 1 ? verdicts.getFirst() : new UsedNames.Verdict.Unknown();
    }

    @Override
    public Optional<String> defaultZone(PostgresSourceDef source) {
        for (PostgresSourceDef.Server server : source.servers()) {
            try {
                return Optional.of(DefaultZone.of(server, config));
            } catch (SQLException e) {
                // The next may answer.
            }
        }
        return Optional.empty();
    }

    private static List<String> addressesOf(PostgresSourceDef source) {
        return source.servers().stream().map(PostgresSourceDef.Server::toString).toList();
    }

    private static boolean isPrimary(Session session) throws SQLException {
        return session.one("SELECT NOT pg_is_in_recovery()", row -> row.getBoolean(1));
    }

    /** A server may have several addresses, and one that doesn't answer may be any. */
    private boolean isAmong(PostgresSourceDef.Server server, List<PostgresSourceDef.Server> listed) {
        Optional<Long> run = runOf(server);
        return listed.stream()
                .filter(other -> other.database().equals(server.database()))
                .map(this::runOf)
                .anyMatch(other -> run.isEmpty() || other.isEmpty() || other.equals(run));
    }

    /** When the server was started, if it answers. */
    private Optional<Long> runOf(PostgresSourceDef.Server server) {
        try (Sessions sessions = new Sessions(config)) {
            return Optional.of(sessions.runAt(server, REMOVAL_TIMEOUT));
        } catch (SQLException e) {
            return Optional.empty();
        }
    }

    private PostgresSourceDef.Server primaryOf(PostgresSourceDef source) {
        List<String> silences = new ArrayList<>();
        for (PostgresSourceDef.Server server : source.servers()) {
            try (Sessions sessions = new Sessions(config)) {
                if (isPrimary(sessions.open(server, TIMEOUT))) {
                    return server;
                }
            } catch (SQLException e) {
                silences.add("; " + server + ": " + Sessions.describe(e));
            }
        }
        throw new SqlException(
                SqlState.CONNECTION_FAILURE,
                "no server of source \"" + source.name() + "\" answers as a primary" + String.join("", silences));
    }

    private List<PostgresSourceDef.Server> servers(Listing listing) {
        List<PostgresSourceDef.Server> servers =
                new ArrayList<>(List.of(Urls.parse("primary", listing.primary(), config)));
        listing.standbys().forEach(url -> servers.add(Urls.parse("standby", url, config)));
        if (servers.stream().map(PostgresSourceDef.Server::toString).distinct().count() < servers.size()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a server is named twice. To decode on the primary, name no standby");
        }
        return servers;
    }

    private List<String> clean(PostgresSourceDef source, List<PostgresSourceDef.Server> servers, boolean withHold) {
        Slot slot = Slot.of(source, config);
        Hold hold = Hold.of(source, config);
        // The catalog no longer has these servers, so no leader has a right to its sessions, which could yet make a
        // slot.
        LeaderMark nobody = LeaderMark.of(source, config, () -> true);
        Work vacate = session -> {
            nobody.endOthers(session);
            slot.drop(session);
        };
        List<String> left = new ArrayList<>();
        AtomicBoolean metPrimary = new AtomicBoolean();
        Work unhold = session -> {
            if (isPrimary(session)) {
                metPrimary.set(true);
                if (session.one("SELECT " + hold.hasTraces(), row -> row.getBoolean(1))) {
                    hold.remove(session);
                }
            }
        };
        for (PostgresSourceDef.Server server : servers) {
            if (tryOn(server, vacate, "SELECT pg_drop_replication_slot('" + slot.name() + "')", left) && withHold) {
                tryOn(server, unhold, hold.removal(), left);
            }
        }
        if (withHold && !metPrimary.get()) {
            left.add("no primary could be asked whether it has the hold: run " + hold.removal() + " there");
        }
        return left;
    }

    private boolean tryOn(PostgresSourceDef.Server server, Work work, String byHand, List<String> left) {
        try {
            on(server, REMOVAL_TIMEOUT, work);
            return true;
        } catch (SQLException e) {
            left.add("could not clean up " + server + " (" + Sessions.describe(e) + "): run " + byHand + " there");
            return false;
        }
    }

    private void on(PostgresSourceDef.Server server, Duration timeout, Work work) throws SQLException {
        try (Sessions sessions = new Sessions(config)) {
            work.run(sessions.open(server, timeout));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SQLException("interrupted", e);
        }
    }
}
