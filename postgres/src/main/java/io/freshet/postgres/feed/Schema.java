package io.freshet.postgres.feed;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Publication;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What DDL on the server means for Freshet's tables. */
public final class Schema {
    private static final String USUAL_SCHEMA = "public";

    private Schema() {}

    /** Freshet's tables for a layout: the known ones, altered to match, and new ones for the rest. */
    public static List<Followed> follow(SourceDef source, Layout layout, Map<Long, TableDef> known) {
        Set<String> taken = new HashSet<>();
        layout.tables().stream()
                .map(table -> known.get(table.idIn(source)))
                .filter(Objects::nonNull)
                .forEach(table -> taken.add(table.name()));
        List<Followed> followed = new ArrayList<>();
        for (Layout.Table table : layout.tables().stream()
                .sorted(Comparator.comparing(each -> !each.schema().equals(USUAL_SCHEMA)))
                .toList()) {
            TableDef before = known.get(table.idIn(source));
            followed.add(new Followed(
                    table,
                    before == null ? define(source, table, taken) : withAdded(withoutGone(before, table), table)));
        }
        return followed;
    }

    /** The table without the columns that the server has dropped, renamed or given another type. */
    static TableDef withoutGone(TableDef table, Layout.Table published) {
        TableDef next = table;
        for (int place : table.visiblePlaces()) {
            ColumnDef column = table.columns().get(place);
            if (published
                    .column(column.name())
                    .filter(now -> now.storedAs().equals(Layout.Column.storedAs(column.type())))
                    .isEmpty()) {
                next = next.withoutColumn(place);
            }
        }
        return next;
    }

    /**
     * Why the decoded changes can't take the rows from one layout to the next, or null if they can.
     *
     * @param caughtUp whether the log has passed the instant at which {@code before} was read
     */
    static @Nullable String gapBetween(SourceDef source, Layout before, Publication now, boolean caughtUp) {
        if (!before.stamp().equals(now.layout().stamp())) {
            return "the publication was altered";
        }
        for (Layout.Table table : now.layout().tables()) {
            Layout.Table old = before.table(table.oid())
                    .filter(each -> each.idIn(source) == table.idIn(source))
                    .orElse(null);
            if (old == null
                    || !old.stamp().equals(table.stamp())
                    || !old.filter().equals(table.filter())) {
                return table + " is new in the publication";
            }
            if (table.partitioned() && !keepsPartitions(old, table, now.pages())) {
                return "partitions of " + table + " were attached, detached, dropped or truncated";
            }
            if (!keepsValues(old, table, caughtUp)) {
                return "the values in " + table + " were changed by DDL";
            }
        }
        return null;
    }

    /** Whether a decoder for one layout does for the other. */
    static boolean decodesAlike(SourceDef source, Layout one, Layout other) {
        Function<Layout, List<?>> shape = layout -> layout.tables().stream()
                .map(table -> List.of(
                        table.idIn(source),
                        table.leaves().stream().map(Layout.Leaf::oid).toList(),
                        table.columns().stream()
                                .map(column -> List.of(column.name(), column.storedAs()))
                                .toList()))
                .toList();
        return shape.apply(one).equals(shape.apply(other));
    }

    /** A new partition that has no page can't have brought rows with it. */
    private static boolean keepsPartitions(Layout.Table old, Layout.Table table, Map<Long, Long> pages) {
        return table.leaves().containsAll(old.leaves())
                && table.leaves().stream()
                        .allMatch(leaf -> old.leaves().contains(leaf) || pages.getOrDefault(leaf.oid(), 0L) == 0);
    }

    private static boolean keepsValues(Layout.Table old, Layout.Table table, boolean caughtUp) {
        boolean rewritten = !table.leaves().containsAll(old.leaves());
        int added = 0;
        for (Layout.Column column : table.columns()) {
            Layout.Column was = old.column(column.name()).orElse(null);
            boolean kept = was == null
                    ? column.number() > old.highestColumn()
                            && !rewritten
                            && caughtUp
                            && backfillOf(column).isPresent()
                    : was.number() == column.number()
                            && was.storedAs().equals(column.storedAs())
                            && column.labels().containsAll(was.labels())
                            && (!rewritten || was.stamp().equals(column.stamp()));
            if (!kept) {
                return false;
            }
            added += was == null ? 1 : 0;
        }
        // A column that came and went meanwhile may have had a new one's name.
        return added == 0 || added == table.highestColumn() - old.highestColumn();
    }

    /** NOT NULL can be dropped under a view, so only the key is declared to be. */
    private static TableDef define(SourceDef source, Layout.Table table, Set<String> taken) {
        String name = table.name();
        while (!taken.add(name)) {
            name = table.schema() + "_" + name;
        }
        List<ColumnDef> columns = table.columns().stream()
                .map(column ->
                        new ColumnDef(column.name(), column.type(), table.key().contains(column.name()), null))
                .toList();
        List<Integer> key = table.key().stream()
                .map(part -> ColumnDef.indexOf(columns, part))
                .toList();
        return new TableDef(table.idIn(source), source.name(), name, columns, key);
    }

    private static TableDef withAdded(TableDef table, Layout.Table published) {
        TableDef next = table;
        for (Layout.Column column : published.columns()) {
            if (ColumnDef.indexOf(table.columns(), column.name()) < 0) {
                next = next.withColumn(
                        ColumnDef.of(column.name(), column.type()),
                        backfillOf(column).orElse(Datum.NULL));
            }
        }
        return next;
    }

    /** The column's value in the rows that are older than it, if Freshet's type can hold that. */
    private static Optional<Datum> backfillOf(Layout.Column column) {
        try {
            String text = column.inOlderRows();
            return Optional.of(
                    text == null ? Datum.NULL : ValueType.of(column.storedAs()).parse(text));
        } catch (SqlException e) {
            return Optional.empty();
        }
    }
}
