package io.freshet.sinks.postgres;

import io.freshet.plan.ColumnDef;
import io.freshet.postgres.server.Session;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Drops the index of an earlier key, and gives a table that looks as a sink makes them the types that its view has come to have. */
record TableAdapter(TableSession session, TableLayout layout, DigestRow.@Nullable Contents digest, SinkColumns view) {
    static TableAdapter of(TableSession session, TableLayout layout, SinkColumns view) throws SQLException {
        return new TableAdapter(session, layout, session.digests().read().orElse(null), view);
    }

    /** Whether it would change a type. Before that is committed, the {@link OlderReaders} must have ended. */
    boolean retypes() {
        return !newTypes().isEmpty();
    }

    /**
     * A column of the key whose values may have been converted otherwise than the table's since the last load, if a row that goes would
     * take anything of the user's with it.
     */
    Optional<String> doubtfulKey() {
        if (digest == null || holdsOnlyTheView()) {
            return Optional.empty();
        }
        DigestRow.Subject then = digest.subject();
        return view.all().stream()
                .filter(column -> then.key().contains(column.name()))
                .filter(column -> !ColumnTypes.keepsKeys(
                        then.viewTypes().get(then.columns().indexOf(column.name())), ColumnTypes.nameOf(column.type())))
                .map(ColumnDef::name)
                .findFirst();
    }

    /** Works within the open transaction, and gives the table as it then is. */
    TableLayout adapt() throws SQLException, TargetException {
        List<TableLayout.Index> former = KeyIndex.formerIn(layout, view);
        Map<String, String> types = newTypes();
        if (former.isEmpty() && types.isEmpty()) {
            return layout;
        }
        // A key's text, and so its hash, may change with its type.
        List<String> key = digest != null && digest.subject().hasKeyIn(layout)
                ? digest.subject().key()
                : List.of();
        String hash = Collections.disjoint(types.keySet(), key) ? null : Digest.hashOf(key);
        return session.patiently(() -> {
            if (hash != null) {
                session.excludeWriters();
            }
            boolean isAllWritten = hash != null && !session.keys().lacksARow(hash);
            // What the server refuses, as when a view depends on the column, holds the sink up only once it matters.
            for (TableLayout.Index index : former) {
                var _ = session.connection().attempt("DROP INDEX " + TargetTable.quoted(layout.schema(), index.name()));
            }
            for (Map.Entry<String, String> each : types.entrySet()) {
                retype(each.getKey(), each.getValue(), key.contains(each.getKey()), isAllWritten);
            }
            if (hash != null && isAllWritten) {
                session.keys().replace(hash, layout.quoted() + " t");
            }
            return session.layout().orElseThrow(ProgressRow::moved);
        });
    }

    /** Values that can't be converted are given up, since a load follows. Under a key, so are their rows, if those hold nothing of the user's. */
    private void retype(String name, String type, boolean isKey, boolean isAllWritten) throws SQLException {
        String column = Session.identifier(name);
        String alter = "ALTER TABLE %s ALTER %s TYPE %s USING ".formatted(layout.quoted(), column, type);
        if (isAccepted(alter + column + "::" + type)) {
            return;
        }
        if (!isKey) {
            var _ = isAccepted(alter + "NULL");
        } else if (isAllWritten && holdsOnlyTheView()) {
            var _ = isAccepted(
                    TableGuard.pass(layout.quoted()) + "; DELETE FROM " + layout.quoted() + "; " + alter + "NULL");
        }
    }

    private boolean isAccepted(String sql) throws SQLException {
        return session.connection().isAccepted(() -> session.connection().execute(sql));
    }

    private boolean holdsOnlyTheView() {
        return !layout.isReferredTo()
                && !layout.hasTriggers()
                && !layout.hasRules()
                && layout.attributes().stream()
                        .allMatch(each -> each.isGenerated() || ColumnDef.indexOf(view.all(), each.name()) >= 0);
    }

    /** By the columns' names. */
    private Map<String, String> newTypes() {
        Map<String, String> types = new LinkedHashMap<>();
        if (layout.isFullyIdentified() && layout.indexes().stream().anyMatch(index -> !index.isConstraint())) {
            for (ColumnDef column : view.all()) {
                layout.attribute(column.name())
                        .filter(attribute -> hasOutgrown(column, attribute))
                        .flatMap(attribute -> ColumnTypes.widened(
                                attribute,
                                column.type(),
                                TargetTable.keyNames(view).contains(column.name())))
                        .ifPresent(type -> types.put(column.name(), type));
            }
        }
        return types;
    }

    /** Whether the view's type has changed since the last load, and the table's has not. */
    private boolean hasOutgrown(ColumnDef column, TableLayout.Attribute attribute) {
        if (digest == null) {
            return !ColumnTypes.holds(attribute, column.type());
        }
        int place = digest.subject().columns().indexOf(column.name());
        return place >= 0
                && digest.subject().types().get(place).equals(attribute.declared())
                && !digest.subject().viewTypes().get(place).equals(ColumnTypes.nameOf(column.type()));
    }
}
