package io.freshet.mysql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Description;
import io.freshet.mysql.server.Session;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Reads a database's tables from a server's catalog, which may be well ahead of the stream. The queries need not agree with each other,
 * since DDL that comes between them is in the stream, and has its tables described again.
 *
 * @param logsCascades whether every server logs the rows that foreign keys change
 */
public record Describer(SourceDef source, boolean logsCascades) {
    private static final int MOST_NAME_BYTES = 63;
    private static final Set<Integer> DENIED = Set.of(1044, 1142, 1143);
    private static final String UNREADABLE = "Freshet's user lacks SELECT on it";

    private static final String TABLES = """
            SELECT TABLE_NAME, ENGINE, TABLE_ROWS FROM information_schema.TABLES
            WHERE TABLE_TYPE = 'BASE TABLE' AND TABLE_SCHEMA = ? ORDER BY 1""";
    private static final String COLUMNS = """
            SELECT TABLE_NAME, COLUMN_NAME, DATA_TYPE, COLUMN_TYPE, COALESCE(CHARACTER_MAXIMUM_LENGTH, NUMERIC_PRECISION, 0),
                   COALESCE(NUMERIC_SCALE, 0), CHARACTER_SET_NAME, COLLATION_NAME, EXTRA
            FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? ORDER BY ORDINAL_POSITION""";
    private static final String KEYS = """
            SELECT TABLE_NAME, COLUMN_NAME, COLLATION FROM information_schema.STATISTICS
            WHERE INDEX_NAME = 'PRIMARY' AND TABLE_SCHEMA = ? ORDER BY SEQ_IN_INDEX""";
    private static final String CASCADES = """
            SELECT TABLE_NAME FROM information_schema.REFERENTIAL_CONSTRAINTS
            WHERE CONSTRAINT_SCHEMA = ? AND (UPDATE_RULE IN ('CASCADE', 'SET NULL') OR DELETE_RULE IN ('CASCADE', 'SET NULL'))""";

    /** Why a table is left out. */
    private static final class Unfit extends Exception {
        private static final long serialVersionUID = 1;

        Unfit(String reason) {
            super(reason, null, false, false);
        }
    }

    public String database() {
        return source.servers().getFirst().database();
    }

    /** The tables that the server has now: those that are kept and have the same shape as they are, and a new copy of each other. */
    public Tables describe(Session session, Tables kept) throws IOException {
        String since = session.executed().toString();
        List<List<String>> listed = session.rows(about(TABLES));
        Map<String, List<List<String>>> columns = byTable(session, COLUMNS);
        Map<String, List<List<String>>> keys = byTable(session, KEYS);
        Map<String, List<List<String>>> cascades = byTable(session, CASCADES);
        List<Followed> tables = new ArrayList<>();
        Map<String, Followed> known = kept.byName();
        List<String> leftOut = new ArrayList<>();
        for (List<String> table : listed) {
            String name = table.getFirst();
            Followed before = known.get(name);
            try {
                require(name.getBytes(UTF_8).length <= MOST_NAME_BYTES, "its name is too long");
                require(table.get(1).equals("InnoDB"), "its engine is not InnoDB");
                require(keys.containsKey(name), "it has no primary key");
                require(
                        logsCascades || !cascades.containsKey(name),
                        "MySQL doesn't log what its cascading foreign key changes. That takes version 9.6, with innodb_native_foreign_keys off, on every server that its changes pass");
                require(before != null || mayRead(session, name), UNREADABLE);
                Followed described = define(
                        table,
                        columns.getOrDefault(name, List.of()),
                        keys.getOrDefault(name, List.of()),
                        since,
                        cascades.containsKey(name),
                        leftOut);
                if (before != null && before.isShapedLike(described) && before.cascades() == described.cascades()) {
                    tables.add(before);
                } else {
                    require(before == null || mayRead(session, name), UNREADABLE);
                    tables.add(described);
                }
            } catch (Unfit e) {
                leftOut.add(Tables.leftOutBecause(name) + e.getMessage());
            }
        }
        return new Tables(kept.revision(), tables, leftOut);
    }

    private Followed define(
            List<String> table,
            List<List<String>> declared,
            List<List<String>> keyParts,
            String since,
            boolean cascades,
            List<String> leftOut)
            throws Unfit {
        String name = table.getFirst();
        long relation = Identities.of(source.id(), name);
        List<String> keyNames = keyParts.stream().map(part -> part.get(1)).toList();
        List<Column> columns = new ArrayList<>();
        List<ColumnDef> own = new ArrayList<>();
        for (List<String> row : declared) {
            Types.Declared column = new Types.Declared(
                    row.get(1),
                    row.get(2),
                    row.get(3),
                    Long.parseLong(row.get(4)),
                    Integer.parseInt(row.get(5)),
                    row.get(6),
                    row.get(7));
            Types.Mapped mapped = column.name().getBytes(UTF_8).length > MOST_NAME_BYTES
                    ? Types.leftOut(column, "its name is too long")
                    : row.get(8).contains("VIRTUAL GENERATED")
                            ? Types.leftOut(column, "it is virtual, so its value may depend on each session's settings")
                            : Types.map(column, source.name(), name, identityOf(relation, column.name()));
            boolean inKey = keyNames.contains(column.name());
            require(
                    !inKey || mapped.column().mayBeInKey(),
                    "its primary key has the column " + column.name() + ", of type " + column.type() + " "
                            + column.charset());
            columns.add(mapped.column());
            if (mapped.type() == null) {
                leftOut.add("column " + name + "." + column.name() + " is left out, because " + mapped.reason());
            } else {
                own.add(new ColumnDef(column.name(), mapped.type(), inKey, null));
            }
        }
        List<String> names = columns.stream().map(Column::name).toList();
        require(names.containsAll(keyNames), "it is being altered");
        return new Followed(
                new TableDef(
                                Description.newId(ThreadLocalRandom.current()),
                                source.name(),
                                name,
                                own,
                                keyNames.stream()
                                        .map(part -> ColumnDef.indexOf(own, part))
                                        .toList())
                        .with(Identities.upstreamOf(
                                relation,
                                own.stream()
                                        .map(column -> identityOf(relation, column.name()))
                                        .toList(),
                                false)),
                columns,
                keyParts.stream()
                        .map(part -> new Followed.KeyPart(
                                names.indexOf(part.get(1)), part.get(2).equals("D")))
                        .toList(),
                since,
                table.get(2).isEmpty() ? 0 : Long.parseLong(table.get(2)),
                cascades,
                declared.stream().anyMatch(row -> row.get(8).contains("STORED GENERATED")));
    }

    /** The catalog hides the columns that the user has no right to. Any other error is of DDL that is under way. */
    private boolean mayRead(Session session, String table) throws IOException {
        try {
            session.rows(
                    "SELECT * FROM " + Session.identifier(database()) + "." + Session.identifier(table) + " LIMIT 0");
            return true;
        } catch (IOException e) {
            if (Session.codeOf(e) == 0) {
                throw e;
            }
            return !DENIED.contains(Session.codeOf(e));
        }
    }

    private static long identityOf(long relation, String column) {
        return Identities.of(relation, column.toLowerCase(Locale.ROOT));
    }

    private Map<String, List<List<String>>> byTable(Session session, String query) throws IOException {
        return session.rows(about(query)).stream().collect(Collectors.groupingBy(List::getFirst));
    }

    private String about(String query) {
        return query.replace("?", Session.literal(database()));
    }

    private static void require(boolean fit, String otherwise) throws Unfit {
        if (!fit) {
            throw new Unfit(otherwise);
        }
    }
}
