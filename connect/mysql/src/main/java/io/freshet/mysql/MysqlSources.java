package io.freshet.mysql;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.GivenOptions;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.connect.api.UsedNames;
import io.freshet.connect.api.UsedNames.Verdict;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Settings;
import io.freshet.mysql.server.Sighting;
import io.freshet.mysql.server.Urls;
import io.freshet.mysql.table.Describer;
import io.freshet.mysql.table.Followed;
import io.freshet.mysql.table.Tables;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the statements about a source ask of its servers. They change nothing there. */
record MysqlSources(ClusterConfig config) implements SourceAdmin {
    private static final String PRIMARY = "primary";
    private static final String REPLICAS = "replicas";
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Override
    public Outcome create(long id, String name, GivenOptions options) {
        SourceDef source = new SourceDef(id, name, MysqlConnector.KIND, serversIn(options));
        Tables tables = inspect(source);
        return new Outcome(
                Stream.<CatalogChange>concat(
                                Stream.of(new CatalogChange.CreateSource(source)),
                                tables.firstDefinitions().stream().map(CatalogChange.CreateTable::new))
                        .toList(),
                tables.leftOut());
    }

    @Override
    public Move alter(SourceDef source, GivenOptions options) {
        SourceDef moved = source.with(serversIn(options));
        String database = source.servers().getFirst().database();
        if (!moved.servers().getFirst().database().equals(database)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "source \"" + source.name() + "\" follows the database " + database
                            + ". For another, make another source");
        }
        inspect(moved);
        return new Move(new Outcome(List.of(new CatalogChange.AlterSource(moved)), List.of()), _ -> List.of());
    }

    @Override
    public List<String> remove(SourceDef source) {
        return List.of();
    }

    @Override
    public Verdict check(UsedNames names, List<ServerUrl> servers) {
        for (ServerUrl server : servers) {
            try (Sessions sessions = new Sessions(config)) {
                Session session = sessions.open(server, TIMEOUT);
                if (session.value("SELECT @@global.read_only").equals("0")) {
                    return compare(names, new Describer(names.source(), true).describe(session, Tables.NONE));
                }
            } catch (IOException e) {
                // Another may be the primary by now.
            }
        }
        return new Verdict.Unknown();
    }

    private static Verdict compare(UsedNames names, Tables present) {
        Map<String, Followed> byName = present.byName();
        for (TableDef table : names.named()) {
            Followed now = byName.get(table.name());
            if (now == null) {
                return new Verdict.Gone(table);
            }
            if (names.use() == UsedNames.Use.COLUMNS && !now.table().columns().equals(table.columns())) {
                return new Verdict.Changed("table " + table.qualifiedName());
            }
        }
        return new Verdict.Same();
    }

    private List<SourceOption> serversIn(GivenOptions options) {
        options.requireAmong(PRIMARY, REPLICAS);
        ServerUrl primary = Urls.parse(PRIMARY, options.only(PRIMARY), config);
        List<ServerUrl> replicas = options.all(REPLICAS).stream()
                .flatMap(list -> Stream.of(list.split("\\s*,\\s*(?=mysql://)", -1)))
                .map(url -> Urls.parse(REPLICAS, url, config))
                .toList();
        if (replicas.stream().anyMatch(replica -> !replica.database().equals(primary.database()))) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "all of a source's URLs must name one database");
        }
        return Stream.<SourceOption>concat(
                        Stream.of(new SourceOption.Server(PRIMARY, primary)),
                        replicas.stream().map(replica -> new SourceOption.Server(REPLICAS, replica)))
                .toList();
    }

    /** Names all that is missing in one error, and otherwise gives the primary's tables. */
    private Tables inspect(SourceDef source) {
        List<String> objections = new ArrayList<>();
        List<Sighting> seen = new ArrayList<>();
        Tables tables = Tables.NONE;
        for (ServerUrl server : source.servers()) {
            try (Sessions sessions = new Sessions(config)) {
                Session session = sessions.open(server, TIMEOUT);
                Settings settings = Settings.of(session);
                List<String> own = new ArrayList<>(settings.objections());
                if (settings.isOfKnownVersion()) {
                    seen.add(Sighting.of(session, server, settings, 0));
                    own.addAll(objectionsTo(
                            session, seen, server.equals(source.servers().getFirst())));
                }
                own.forEach(objection -> objections.add(server + " " + objection));
                if (objections.isEmpty() && seen.size() == 1) {
                    tables = new Describer(source, settings.logsCascades()).describe(session, Tables.NONE);
                }
            } catch (IOException e) {
                throw new SqlException(
                        SqlState.CONNECTION_FAILURE, "could not read " + server + ": " + Sessions.describe(e));
            }
        }
        if (!objections.isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "MySQL is not ready to be followed. " + String.join(". ", objections));
        }
        return tables;
    }

    /** Those to the last of the servers, beyond its settings. */
    private static List<String> objectionsTo(Session session, List<Sighting> seen, boolean isPrimary)
            throws IOException {
        Sighting own = seen.getLast();
        String database = own.server().database();
        List<String> objections =
                new ArrayList<>(isPrimary ? List.of() : own.settings().asReplica());
        // The log has a name as the server keeps it, whatever case the server ignores.
        if (!session.rows("SHOW DATABASES").contains(List.of(database))) {
            objections.add("has no database " + database + " that Freshet's user may read: run GRANT SELECT ON "
                    + Session.identifier(database) + ".* TO " + session.account());
        }
        if (own.settings().foldsNames() != seen.getFirst().settings().foldsNames()) {
            objections.add("has another lower_case_table_names than the primary: leave it out");
        }
        if (seen.stream().filter(other -> other.uuid().equals(own.uuid())).count() > 1) {
            objections.add("is named twice. To read the primary, name no replica");
        } else if (own.writable() != isPrimary) {
            objections.add(
                    isPrimary ? "is read_only, so it is no primary" : "takes writes: run SET PERSIST read_only = ON");
        }
        return objections;
    }
}
