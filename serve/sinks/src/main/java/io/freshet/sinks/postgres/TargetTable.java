package io.freshet.sinks.postgres;

import static io.freshet.sinks.run.TargetException.refusal;
import static java.util.stream.Collectors.joining;

import io.freshet.catalog.SinkDef;
import io.freshet.plan.ColumnDef;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.postgres.TableLayout.Attribute;
import io.freshet.sinks.postgres.TableLayout.Index;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A table that can hold a sink's view.
 *
 * @param columns one for each of the view's, in the view's order. The table may have more.
 */
record TargetTable(TableLayout layout, SinkColumns view, List<Column> columns) {
    /**
     * @param name as SQL
     * @param type as SQL, without a modifier or a domain
     * @param exactType that in which a value has the text that the column must give back. A cast to it never cuts one.
     * @param equality as {@link Attribute#equality}
     */
    record Column(
            int place, String name, String type, String exactType, String equality, boolean isKey, boolean notNull) {}

    /** The search path decides only where a table is first looked for, or made. */
    static String schemaOf(SinkDef.Table table, TargetConnection connection) throws SQLException, TargetException {
        if (table.schema() != null) {
            return table.schema();
        }
        return connection.query("""
                SELECT nspname FROM pg_namespace WHERE oid = (SELECT relnamespace FROM pg_class WHERE oid = to_regclass(?))
                UNION ALL SELECT current_schema() WHERE current_schema() IS NOT NULL""", row -> row.getString(1), Session.identifier(table.name())).stream()
                .findFirst()
                .orElseThrow(() -> refusal("the role's search path has no schema to make the table in"));
    }

    static String quoted(String schema, String name) {
        return Session.identifier(schema) + "." + Session.identifier(name);
    }

    /** Its index is built at the end of the first load, which is much quicker. A key may be null, so it can't be the replica identity. */
    static void create(String table, SinkColumns view, TargetConnection connection) throws SQLException {
        connection.execute("CREATE TABLE " + table
                + view.all().stream()
                        .map(column -> Session.identifier(column.name()) + " " + ColumnTypes.chosenFor(column.type()))
                        .collect(joining(", ", " (", ")"))
                + "; ALTER TABLE " + table + " REPLICA IDENTITY FULL");
    }

    /** Refuses a table that can't hold the view. */
    static TargetTable of(TableLayout layout, SinkColumns view) throws TargetException {
        List<Column> columns = new ArrayList<>();
        for (ColumnDef wanted : view.all()) {
            String column = Session.identifier(wanted.name());
            Attribute match = layout.attribute(wanted.name()).orElseThrow(() -> refusal("it has no column " + column));
            if (!ColumnTypes.holds(match, wanted.type())) {
                throw refusal("its column " + column + " is of type " + match.declared() + ", which can't hold every "
                        + wanted.type() + " exactly");
            }
            if (match.isGenerated() || match.isAlwaysIdentity()) {
                throw refusal("its column " + column + " is GENERATED ALWAYS, and can't be given the view's values");
            }
            columns.add(new Column(
                    columns.size(),
                    column,
                    match.bare(),
                    ColumnTypes.exactFor(match, wanted.type()),
                    match.equality(),
                    view.key().contains(columns.size()),
                    match.notNull()));
        }
        TargetTable table = new TargetTable(layout, view, columns);
        table.requireLoadable();
        return table;
    }

    static String list(List<Column> columns, String separator, Function<Column, String> each) {
        return columns.stream().map(each).collect(joining(separator));
    }

    /** Refuses a table with an index that a sink of 0.4.0 has made for another key. Its name doesn't show that it may be dropped. */
    void requireNoFormerKey() throws TargetException {
        for (Index index : otherIndexes()) {
            if (!keyIndex().exists() && index.takesNullsAsEqual() && !index.isConstraint()) {
                throw refusal(
                        "its unique index " + Session.identifier(index.name()) + " is that of another key: drop it");
            }
        }
    }

    /** The hash of the key of a row {@code t}. */
    String keyHash() {
        return Digest.hashOf(keyNames(view));
    }

    String quoted() {
        return layout.quoted();
    }

    List<Column> key() {
        return columns.stream().filter(Column::isKey).toList();
    }

    String columnNames() {
        return list(columns, ", ", Column::name);
    }

    KeyIndex keyIndex() {
        return new KeyIndex(this);
    }

    /** Those that can refuse two of the view's rows, though their keys differ. */
    List<Index> otherIndexes() {
        return layout.indexes().stream()
                .filter(index -> !index.columns().containsAll(keyNames(view)))
                .filter(index -> index.columns().stream().anyMatch(column -> column.isEmpty() || isOfView(column)))
                .filter(index -> !KeyIndex.formerIn(layout, view).contains(index))
                .filter(index -> keyIndex().all().noneMatch(index::equals))
                .toList();
    }

    /** Whether nothing comes of deleting a row and inserting it again. */
    boolean mayRewriteRows() {
        return !layout.hasRules() && !layout.hasTriggers() && !layout.isReferredTo();
    }

    /**
     * Whether all of a transaction's changes must be one statement. A foreign key acts at the end of each, and must meet no state but the
     * view's. Rules allow no such statement.
     */
    boolean isWrittenAtOnce() {
        return layout.isReferredTo() && !layout.hasRules();
    }

    /** Whether it may take two keys for one that the sink tells apart, as {@code citext} does. */
    boolean mayEquateKeys() {
        return key().stream()
                .anyMatch(column -> ColumnTypes.mayEquate(
                        attributeOf(column), view.all().get(column.place()).type()));
    }

    /** Whether it may store something else than it is given. */
    boolean mayAlterValues() {
        return layout.hasRules()
                || layout.hasTriggers()
                || columns.stream()
                        .anyMatch(column -> !attributeOf(column).declared().equals(column.exactType()));
    }

    Attribute attributeOf(Column column) {
        return layout.attribute(view.all().get(column.place()).name()).orElseThrow();
    }

    /** The columns that the view lacks, and that can be given a value. */
    List<Attribute> extras() {
        return layout.attributes().stream()
                .filter(attribute -> !attribute.isGenerated() && !isOfView(attribute.name()))
                .toList();
    }

    /** What must begin a transaction that changes rows. Until that ends, no other table can take its name. */
    List<String> preamble() {
        String lock = "LOCK TABLE ONLY " + quoted() + " IN ACCESS SHARE MODE";
        String pass = TableGuard.pass(quoted());
        return layout.isReferredTo() || otherIndexes().stream().anyMatch(Index::isDeferrable)
                ? List.of(lock, pass, "SET CONSTRAINTS ALL DEFERRED")
                : List.of(lock, pass);
    }

    private void requireLoadable() throws TargetException {
        Optional<Attribute> unfilled = extras().stream()
                .filter(extra -> extra.needsValue() && !layout.hasTriggers())
                .findFirst();
        if (unfilled.isPresent()) {
            throw refusal("its column " + Session.identifier(unfilled.get().name())
                    + " is NOT NULL, but has no default and is not in the view");
        }
        if (!keyIndex().exists() && !keyNames(view).containsAll(layout.partitionKey())) {
            throw refusal("it is partitioned by something outside the key, which so can't have a unique index");
        }
        if (!keyIndex().exists() && !layout.isOwned()) {
            throw refusal("its key has no unique index, and only its owner may make one: "
                    + keyIndex().suggestion());
        }
    }

    private boolean isOfView(String column) {
        return ColumnDef.indexOf(view.all(), column) >= 0;
    }

    static List<String> keyNames(SinkColumns view) {
        return view.ofKey().stream().map(ColumnDef::name).toList();
    }
}
