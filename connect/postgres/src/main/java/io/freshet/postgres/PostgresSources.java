package io.freshet.postgres;

import static io.freshet.postgres.server.PostgresSourceOptions.PRIMARY;
import static io.freshet.postgres.server.PostgresSourceOptions.PUBLICATION;
import static io.freshet.postgres.server.PostgresSourceOptions.STANDBY;
import static io.freshet.postgres.server.PostgresSourceOptions.UNLIMITED_SLOTS;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.GivenOptions;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.connect.api.UsedNames;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.feed.NameCheck;
import io.freshet.postgres.feed.Schema;
import io.freshet.postgres.server.DefaultZone;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.PaceFunction;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Prerequisites;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Urls;
import io.freshet.runtime.config.ClusterConfig;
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
    public Outcome create(long id, String name, GivenOptions options) {
        options.requireAmong(PRIMARY, STANDBY, PUBLICATION, UNLIMITED_SLOTS);
        boolean unlimited = acceptsUnlimitedSlots(options);
        String publication = options.only(PUBLICATION);
        SourceDef asked = PostgresSourceOptions.define(id, name, servers(options), publication);
        try (Sessions sessions = new Sessions(config)) {
            Prerequisites.Passed passed = Prerequisites.check(sessions, asked, true, _ -> unlimited);
            SourceDef source = PostgresSourceOptions.withSlotsLimited(asked, passed.slotsLimited())
                    .describedAt(passed.position());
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
    public Move alter(SourceDef source, GivenOptions options) {
        options.requireAmong(PRIMARY, STANDBY, UNLIMITED_SLOTS);
        boolean unlimited = acceptsUnlimitedSlots(options);
        SourceDef moved = PostgresSourceOptions.on(source, servers(options));
        try (Sessions sessions = new Sessions(config)) {
            Prerequisites.Passed passed = Prerequisites.check(
                    sessions,
                    moved,
                    false,
                    server -> unlimited || addressesOf(source).contains(server.toString()));
            return new Move(
                    new Outcome(
                            List.of(new CatalogChange.AlterSource(
                                    PostgresSourceOptions.withSlotsLimited(moved, passed.slotsLimited()))),
                            passed.notices()),
                    after -> leave(source, after, passed.runs()));
        }
    }

    /** @param checked when each of the new servers had been started, as it was checked */
    List<String> leave(SourceDef before, SourceDef after, List<Long> checked) {
        List<String> kept = addressesOf(after);
        List<ServerUrl> gone = new ArrayList<>(before.servers());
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
    public List<String> remove(SourceDef source) {
        return clean(source, source.servers(), true);
    }

    @Override
    public List<String> setHold(SourceDef source, @Nullable String owner, boolean installed) {
        Hold hold = Hold.of(source, config);
        List<String> notices = new ArrayList<>();
        String deed = (installed ? "install" : "remove") + " the hold";
        asOwner(source, owner, deed, "CREATE on the database and TRIGGER on the tables", session -> {
            if (installed) {
                notices.addAll(hold.install(
                        session,
                        Publication.describe(session, PostgresSourceOptions.publicationOf(source))
                                .layout()));
            } else {
                hold.remove(session);
            }
        });
        return notices;
    }

    @Override
    public void setPace(SourceDef source, @Nullable String owner, boolean installed) {
        if (installed) {
            asOwner(source, owner, "install keep_pace()", "CREATE on the database", PaceFunction::install);
        } else {
            asOwner(source, owner, "remove keep_pace()", "the rights of its owner", PaceFunction::remove);
        }
    }

    private void asOwner(SourceDef source, @Nullable String owner, String deed, String rights, Work work) {
        ServerUrl server = owner == null ? primaryOf(source) : Urls.parse("USING", owner, config);
        if (owner != null && !isAmong(server, source.servers())) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the URL after USING leads to another database than that of source \"" + source.name() + "\"");
        }
        try {
            on(server, TIMEOUT, work);
        } catch (SQLException e) {
            boolean denied = SqlState.INSUFFICIENT_PRIVILEGE.code().equals(e.getSQLState());
            throw new SqlException(new SqlError(
                    denied ? SqlState.INSUFFICIENT_PRIVILEGE : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "could not " + deed + " on " + server + ": " + Sessions.describe(e),
                    denied
                            ? "It needs " + rights + ". Grant those, or add USING and the URL of a role that has them."
                            : null));
        }
    }

    /** Loads the driver by asking a server something, which would otherwise take a second out of this node's first takeover. */
    public void rehearse(SourceDef source) {
        try {
            on(
                    source.servers().getLast(),
                    REMOVAL_TIMEOUT,
                    session -> Publication.describe(session, PostgresSourceOptions.publicationOf(source)));
        } catch (SQLException e) {
            // Whoever comes to need the server will say so.
        }
    }

    @Override
    public UsedNames.Verdict check(UsedNames names, List<ServerUrl> servers) {
        List<UsedNames.Verdict> verdicts = new ArrayList<>();
        for (ServerUrl server : servers) {
            try (Sessions sessions = new Sessions(config)) {
                Session session = sessions.open(server, REMOVAL_TIMEOUT);
                if (isPrimary(session)) {
                    verdicts.add(new NameCheck(names)
                            .on(Publication.describe(session, PostgresSourceOptions.publicationOf(names.source()))
                                    .layout()));
                }
            } catch (SQLException e) {
                // Another may be the primary by now.
            }
        }
        return verdicts.stream().distinct().count() == 1 ? verdicts.getFirst() : new UsedNames.Verdict.Unknown();
    }

    @Override
    public Optional<String> defaultZone(SourceDef source) {
        for (ServerUrl server : source.servers()) {
            try {
                return Optional.of(DefaultZone.of(server, config));
            } catch (SQLException e) {
                // The next may answer.
            }
        }
        return Optional.empty();
    }

    private static List<String> addressesOf(SourceDef source) {
        return source.servers().stream().map(ServerUrl::toString).toList();
    }

    private static boolean isPrimary(Session session) throws SQLException {
        return session.one("SELECT NOT pg_is_in_recovery()", row -> row.getBoolean(1));
    }

    /** A server may have several addresses, and one that doesn't answer may be any. */
    private boolean isAmong(ServerUrl server, List<ServerUrl> listed) {
        Optional<Long> run = runOf(server);
        return listed.stream()
                .filter(other -> other.database().equals(server.database()))
                .map(this::runOf)
                .anyMatch(other -> run.isEmpty() || other.isEmpty() || other.equals(run));
    }

    /** When the server was started, if it answers. */
    private Optional<Long> runOf(ServerUrl server) {
        try (Sessions sessions = new Sessions(config)) {
            return Optional.of(sessions.runAt(server, REMOVAL_TIMEOUT));
        } catch (SQLException e) {
            return Optional.empty();
        }
    }

    private ServerUrl primaryOf(SourceDef source) {
        List<String> silences = new ArrayList<>();
        for (ServerUrl server : source.servers()) {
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

    private static boolean acceptsUnlimitedSlots(GivenOptions options) {
        String value = options.all(UNLIMITED_SLOTS).isEmpty() ? "refuse" : options.only(UNLIMITED_SLOTS);
        if (!value.matches("accept|refuse")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the option \"" + UNLIMITED_SLOTS + "\" must be 'accept' or 'refuse'");
        }
        return value.equals("accept");
    }

    private List<ServerUrl> servers(GivenOptions options) {
        List<ServerUrl> servers = new ArrayList<>(List.of(Urls.parse(PRIMARY, options.only(PRIMARY), config)));
        options.all(STANDBY).forEach(url -> servers.add(Urls.parse(STANDBY, url, config)));
        if (servers.stream().map(ServerUrl::toString).distinct().count() < servers.size()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a server is named twice. To decode on the primary, name no standby");
        }
        return servers;
    }

    private List<String> clean(SourceDef source, List<ServerUrl> servers, boolean withHold) {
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
        for (ServerUrl server : servers) {
            if (tryOn(server, vacate, "SELECT pg_drop_replication_slot('" + slot.name() + "')", left) && withHold) {
                tryOn(server, unhold, hold.removal(), left);
            }
        }
        if (withHold && !metPrimary.get()) {
            left.add("no primary could be asked whether it has the hold: run " + hold.removal() + " there");
        }
        return left;
    }

    private boolean tryOn(ServerUrl server, Work work, String byHand, List<String> left) {
        try {
            on(server, REMOVAL_TIMEOUT, work);
            return true;
        } catch (SQLException e) {
            left.add("could not clean up " + server + " (" + Sessions.describe(e) + "): run " + byHand + " there");
            return false;
        }
    }

    private void on(ServerUrl server, Duration timeout, Work work) throws SQLException {
        try (Sessions sessions = new Sessions(config)) {
            work.run(sessions.open(server, timeout));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SQLException("interrupted", e);
        }
    }
}
