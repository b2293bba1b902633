package io.freshet.postgres.feed;

import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.server.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares known tables with those of another database, such as one that was loaded from a dump. That keeps only names, and the order of
 * columns and labels. So a name is taken at its word only if nothing else there could be what had it.
 */
final class Lookalikes {
    private final Map<String, Layout.Table> byName = new HashMap<>();
    private final boolean hasStrangers;

    /** @param names what each of the layout's tables is to be called, by its oid */
    Lookalikes(List<TableDef> known, Layout layout, Map<Long, String> names) {
        layout.tables().forEach(table -> byName.put(names.getOrDefault(table.oid(), ""), table));
        hasStrangers =
                known.stream().flatMap(table -> namesakeOf(table).stream()).count()
                        < layout.tables().size();
    }

    Optional<Layout.Table> namesakeOf(TableDef known) {
        return Optional.ofNullable(byName.get(known.name()));
    }

    /** Whether it may be there under another name: as a table that is not known, or as one that has its columns. */
    boolean mayBeRenamed(TableDef known) {
        int columns = known.visiblePlaces().size();
        return hasStrangers
                || byName.entrySet().stream()
                        .anyMatch(other ->
                                !other.getKey().equals(known.name()) && agreeing(known, other.getValue()) == columns);
    }

    /** The identities of its columns that have other places, and of the labels of each enum that has others. */
    Stream<Long> movedIn(TableDef known, Layout.Table now) {
        Stream<Long> columns =
                known.visiblePlaces().stream().skip(agreeing(known, now)).map(known::columnId);
        return Stream.concat(
                columns,
                known.visibleColumns().stream()
                        .flatMap(was -> was.type().scalar().detail() instanceof Enumeration ours
                                        && now.column(was.name())
                                                        .map(column -> column.type()
                                                                .scalar()
                                                                .detail())
                                                        .orElse(null)
                                                instanceof Enumeration theirs
                                        && !ours.labels().equals(theirs.labels())
                                ? ours.ids().stream()
                                : Stream.empty()));
    }

    /** How many of its first columns the other has too. A new column comes last. */
    private static int agreeing(TableDef known, Layout.Table other) {
        List<ColumnDef> columns = known.visibleColumns();
        return (int) IntStream.range(0, Math.min(columns.size(), other.columns().size()))
                .takeWhile(
                        i -> columns.get(i).name().equals(other.columns().get(i).name()))
                .count();
    }
}
