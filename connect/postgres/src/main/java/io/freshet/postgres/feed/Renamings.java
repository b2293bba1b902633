package io.freshet.postgres.feed;

import io.freshet.catalog.SourceDef;
import io.freshet.core.Hashing;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Layout;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns and labels whose number or oid now has another name. They have been renamed, unless the
 * database has been taken back or made again, and the number has passed to another. Its catalog looks the same either way.
 */
record Renamings(SourceDef source, TableDef known, Layout.Table now) {
    /**
     * Their identities, for a table that this release defined. In a database that has been taken back they go by their names, so
     * there only those count whose name another has now.
     */
    Stream<Long> since(Upstream.Original original, Past past) {
        List<Integer> places = known.visiblePlaces();
        return find(
                original.salt(),
                past == Past.ERASED,
                number -> original.numbers().contains(number)
                        ? places.get(original.numbers().indexOf(number))
                        : -1);
    }

    /** The same for one of release 0.2.0, which made a column's identity from its number. */
    Stream<Long> sinceEarlierRelease() {
        return find(
                source.resyncs(),
                false,
                number -> known.visiblePlaces().stream()
                        .filter(place -> known.columnId(place) == Hashing.combine(known.relation(), number))
                        .findFirst()
                        .orElse(-1));
    }

    private Stream<Long> find(long salt, boolean onlyIfTaken, IntUnaryOperator placeOfNumber) {
        return now.columns().stream().flatMap(column -> {
            int place = placeOfNumber.applyAsInt(column.number());
            if (place < 0) {
                return Stream.empty();
            }
            ColumnDef was = known.columns().get(place);
            return Stream.concat(
                    Stream.of(known.columnId(place))
                            .filter(_ -> !was.name().equals(column.name())
                                    && (!onlyIfTaken || now.column(was.name()).isPresent())),
                    relabelled(was.type(), column.type(), salt, onlyIfTaken));
        });
    }

    private Stream<Long> relabelled(SqlType was, SqlType type, long salt, boolean onlyIfTaken) {
        if (!(was.scalar().detail() instanceof Enumeration ours
                && type.scalar().detail() instanceof Enumeration theirs)) {
            return Stream.empty();
        }
        return IntStream.range(0, theirs.ids().size()).boxed().flatMap(i -> {
            long id = Schema.identityOf(source, salt, theirs.ids().get(i));
            int place = ours.ids().indexOf(id);
            return Stream.of(id)
                    .filter(_ -> place >= 0
                            && !ours.labels().get(place).equals(theirs.labels().get(i))
                            && (!onlyIfTaken
                                    || theirs.labels().contains(ours.labels().get(place))));
        });
    }
}
