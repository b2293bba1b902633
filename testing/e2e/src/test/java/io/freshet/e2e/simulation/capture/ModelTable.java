package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Part;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of three bigints, at one point of its history. It never changes. Like a long value, {@code doc} is not sent with an
 * update that leaves it alone.
 *
 * @param generation rises when DDL changes its values
 * @param stamp rises with any DDL
 * @param swapped whether two columns have each other's names
 */
record ModelTable(
        String name,
        boolean keyed,
        boolean partitioned,
        int generation,
        int stamp,
        boolean swapped,
        SortedMap<Long, Leaf> leaves) {
    static final long ADDRESSES = 200_000;

    record Row(long key, long value, long doc) {
        List<Long> values() {
            return List.of(key, value, doc);
        }
    }

    /** @param rows by their addresses */
    record Leaf(long file, SortedMap<Long, Row> rows) {}

    record Tuple(long address, Row row) {}

    /** An insert, update or delete. A row's new version has another address. */
    record Write(
            String table,
            long leaf,
            @Nullable Tuple before,
            @Nullable Tuple after) {
        Stream<Tuple> tuples() {
            return Stream.of(before, after).filter(Objects::nonNull);
        }
    }

    ModelTable after(Write write) {
        SortedMap<Long, Row> rows = new TreeMap<>(leaves.get(write.leaf).rows);
        if (write.before != null) {
            assertThat(rows.remove(write.before.address)).isEqualTo(write.before.row);
        }
        if (write.after != null) {
            assertThat(rows.put(write.after.address, write.after.row)).isNull();
        }
        return with(write.leaf, new Leaf(leaves.get(write.leaf).file, rows));
    }

    ModelTable with(long id, @Nullable Leaf leaf) {
        SortedMap<Long, Leaf> others = new TreeMap<>(leaves);
        others.compute(id, (_, _) -> leaf);
        return new ModelTable(name, keyed, partitioned, generation, stamp, swapped, others);
    }

    ModelTable altered(int generations, boolean swaps) {
        return new ModelTable(name, keyed, partitioned, generation + generations, stamp + 1, swapped ^ swaps, leaves);
    }

    Map<List<Long>, Long> counts() {
        return leaves.values().stream()
                .flatMap(leaf -> leaf.rows.values().stream())
                .collect(Collectors.groupingBy(Row::values, Collectors.counting()));
    }

    long tagOf(long leaf) {
        return partitioned ? Keys.tag(leaf, !keyed) : Keys.WHOLE;
    }

    List<Part> parts() {
        return leaves.entrySet().stream()
                .map(leaf -> new Part(
                        tagOf(leaf.getKey()),
                        partitioned ? leaf.getValue().file : 0,
                        !keyed,
                        List.of(new Part.Segment(leaf.getKey(), leaf.getValue().file))))
                .toList();
    }
}
