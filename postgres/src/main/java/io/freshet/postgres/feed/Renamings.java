package io.freshet.postgres.feed;

import io.freshet.core.Hashing;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns whose number now has another name, or that have a label whose oid has. They have been renamed, unless the
 * database has been taken back or made again, and the number has passed to another. Its catalog looks the same either way.
 */
record Renamings(SourceDef source, TableDef known, Layout.Table now) {
    /** Their identities, for a table that this release defined. */
    Stream<Long> since(Upstream.Original original) {
        List<Integer> places = known.visiblePlaces();
        return find(
                original.salt(),
                number -> original.numbers().contains(number)
                        ? places.get(original.numbers().indexOf(number))
                        : -1);
    }

    /** The same for one of release 0.2.0, which made a column's identity from its number. */
    Stream<Long> sinceEarlierRelease() {
        return find(
                source.resyncs(),
                number -> known.visiblePlaces().stream()
                        .filter(place -> known.columnId(place) == Hashing.combine(known.relation(), number))
                        .findFirst()
                        .orElse(-1));
    }

    private Stream<Long> find(long salt, IntUnaryOperator placeOfNumber) {
        return now.columns().stream().flatMap(column -> {
            int place = placeOfNumber.applyAsInt(column.number());
            return place >= 0 && differs(known.columns().get(place), column, salt)
                    ? Stream.of(known.columnId(place))
                    : Stream.empty();
        });
    }

    private boolean differs(ColumnDef was, Layout.Column column, long salt) {
        return !was.name().equals(column.name()) || isRelabelled(was.type(), column.type(), salt);
    }

    private boolean isRelabelled(SqlType was, SqlType type, long salt) {
        return was.scalar().detail() instanceof Enumeration ours
                && type.scalar().detail() instanceof Enumeration theirs
                && IntStream.range(0, theirs.ids().size()).anyMatch(i -> {
                    int place = ours.ids()
                            .indexOf(
                                    Schema.identityOf(source, salt, theirs.ids().get(i)));
                    return place >= 0
                            && !ours.labels().get(place).equals(theirs.labels().get(i));
                });
    }
}
