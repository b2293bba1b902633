package io.freshet.postgres.feed;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether the stream can take a table's rows from one description of it to a later one. Anything may have been done
 * and undone in between, so it goes by what can't be undone: stamps, file numbers and the count of columns ever made.
 */
final class Evidence {
    static final String REWRITTEN = "its rows were rewritten";

    private Evidence() {}

    /**
     * Why it may not, or null if it can.
     *
     * @param byLeaf whether its partitions are judged and copied one by one, as {@link Followed#parts}
     * @param isEmpty whether a leaf has never had a row
     */
    static @Nullable String doubt(Layout.Table old, Layout.Table now, boolean byLeaf, LongPredicate isEmpty) {
        if (!numbersOfKey(old).equals(numbersOfKey(now))) {
            return "its key was changed";
        }
        if (byLeaf
                ? !now.namesItsLeaves()
                : now.leaves().stream()
                        .anyMatch(leaf ->
                                leaf.ownKey() != null && old.leaf(leaf.oid()).isEmpty())) {
            return "its partitions' rows are told apart in another way";
        }
        String leaves = byLeaf ? null : doubtOfLeaves(old, now, isEmpty);
        return leaves != null ? leaves : doubtOfColumns(old, now);
    }

    /**
     * Whether a table that is not in doubt may be kept only with a proof from {@link Truncations}. With no TOAST table, enough
     * moves between tablespaces make a rewrite look like a TRUNCATE.
     */
    static boolean needsTruncation(Layout.Table old, Layout.Table now) {
        return !now.partitioned()
                && now.leaves().stream()
                        .anyMatch(leaf -> leaf.storage().toast() == 0
                                && old.leaf(leaf.oid())
                                        .filter(was -> was.storage().file()
                                                != leaf.storage().file())
                                        .isPresent());
    }

    /** The column's value in the rows that are older than it, if they all have one that Freshet's type can hold. */
    static Optional<Datum> backfillOf(Layout.Column column) {
        if (column.differsByLeaf() != null) {
            return Optional.empty();
        }
        try {
            String text = column.inOlderRows();
            return Optional.of(
                    text == null
                            ? Datum.NULL
                            : ValueType.of(column.type().storedAs()).parse(text));
        } catch (SqlException e) {
            return Optional.empty();
        }
    }

    /** Whether values of the two types that have the same text have the same bytes. */
    static boolean areStoredAlike(SqlType one, SqlType other) {
        return one.storedAs().withoutModifier().equals(other.storedAs().withoutModifier());
    }

    private static @Nullable String doubtOfLeaves(Layout.Table old, Layout.Table now, LongPredicate isEmpty) {
        for (Layout.Leaf was : old.leaves()) {
            Layout.Leaf leaf = now.leaf(was.oid()).orElse(null);
            if (leaf == null) {
                return "a partition was detached or dropped";
            }
            if (!leaf.stamp().equals(was.stamp())) {
                return "its place in the publication was changed";
            }
            // A partition's TRUNCATE may not be sent.
            if (leaf.storage().file() != was.storage().file()
                    && (now.partitioned() || mayBeAltered(old, was.storage(), now, leaf.storage()))) {
                return REWRITTEN;
            }
        }
        return now.leaves().stream().allMatch(leaf -> old.leaf(leaf.oid()).isPresent() || isEmpty.test(leaf.oid()))
                ? null
                : "a partition with rows was attached";
    }

    /** A rewrite by ALTER TABLE can change values, or end a time in which no change was logged. */
    private static boolean mayBeAltered(Layout.Table old, Layout.Storage was, Layout.Table now, Layout.Storage is) {
        return is.toast() != was.toast()
                || (is.toast() == 0
                        && !(is.truncatedLast()
                                && Objects.equals(is.tablespace(), was.tablespace())
                                && stampsOfColumns(now).equals(stampsOfColumns(old))));
    }

    private static List<String> stampsOfColumns(Layout.Table table) {
        return table.columns().stream().map(Layout.Column::stamp).toList();
    }

    private static @Nullable String doubtOfColumns(Layout.Table old, Layout.Table now) {
        int added = now.highestColumn() - old.highestColumn();
        int dropped = now.droppedColumns() - old.droppedColumns();
        if (added < 0 || dropped < 0 || (added > 0 && dropped > 0)) {
            return "it has both gained and lost columns";
        }
        if (now.key().isEmpty() && added + dropped > 0) {
            return "its rows are known by all their columns, and those were changed";
        }
        if (dropped == 0
                && old.columns().stream()
                        .anyMatch(column -> now.column(column.number()).isEmpty())) {
            return "a column is no longer sent";
        }
        boolean rewritten = old.leaves().stream()
                .anyMatch(was -> now.leaf(was.oid())
                        .filter(leaf -> leaf.storage().file() != was.storage().file())
                        .isPresent());
        for (Layout.Column column : now.columns()) {
            Layout.Column was = old.column(column.number()).orElse(null);
            if (was == null
                    && (column.number() <= old.highestColumn()
                            || rewritten
                            || !column.typeStamps().isEmpty()
                            || backfillOf(column).isEmpty())) {
                return "the values of its new column " + column.name() + " are not known";
            }
            if (was != null && !keepsValues(was, column)) {
                return "the type of its column " + column.name() + " was changed";
            }
            // Changes from before a drop are read by their columns' names.
            if (was != null && dropped > 0 && !was.stamp().equals(column.stamp())) {
                return "one column was dropped and another altered";
            }
        }
        return null;
    }

    /** One new label is either in the stream as it is now, or is refused there. Two may have changed places. */
    private static boolean keepsValues(Layout.Column was, Layout.Column now) {
        return now.isWrittenAs(was.typeOid())
                && areStoredAlike(was.type(), now.type())
                && Set.copyOf(now.typeStamps()).containsAll(was.typeStamps())
                && now.typeStamps().size() - was.typeStamps().size()
                        <= (now.type().scalar().kind() == TypeKind.ENUM ? 1 : 0);
    }

    private static List<Integer> numbersOfKey(Layout.Table table) {
        return table.key().stream()
                .map(part -> table.column(part).orElseThrow().number())
                .toList();
    }
}
