package io.freshet.e2e.simulation;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The simulation's views over {@code a.t} and {@code b.t}, each with a recomputation that shares no code with it. */
enum ViewKind {
    COPY("SELECT id, k, v FROM a.t") {
        @Override
        void compute(Collection<Row> a, Collection<Row> b, Map<List<Long>, Long> out) {
            a.forEach(row -> add(out, row.id(), row.k(), row.v()));
        }
    },
    TOTALS("SELECT k, count(*) AS n, max(v) AS most FROM b.t GROUP BY k") {
        @Override
        void compute(Collection<Row> a, Collection<Row> b, Map<List<Long>, Long> out) {
            b.stream().map(Row::k).distinct().forEach(k -> {
                var group =
                        b.stream().filter(row -> row.k() == k).mapToLong(Row::v).summaryStatistics();
                add(out, k, group.getCount(), group.getMax());
            });
        }
    },
    PAIRS("SELECT x.k, y.v FROM a.t x JOIN b.t y ON x.k = y.k") {
        @Override
        void compute(Collection<Row> a, Collection<Row> b, Map<List<Long>, Long> out) {
            a.forEach(x -> b.stream().filter(y -> y.k() == x.k()).forEach(y -> add(out, x.k(), y.v())));
        }
    },
    UNMATCHED("SELECT y.id FROM b.t y WHERE NOT EXISTS (SELECT 1 FROM a.t x WHERE x.k = y.k)") {
        @Override
        void compute(Collection<Row> a, Collection<Row> b, Map<List<Long>, Long> out) {
            b.stream().filter(y -> a.stream().noneMatch(x -> x.k() == y.k())).forEach(y -> add(out, y.id()));
        }
    };

    record Row(long id, long k, long v) {}

    final String query;

    ViewKind(String query) {
        this.query = query;
    }

    /** The sources that its frontiers must name. */
    List<String> sources() {
        return Stream.of("a", "b")
                .filter(source -> query.contains(" " + source + ".t"))
                .toList();
    }

    /** Adds each row of the view, with its number of copies, to {@code out}. */
    abstract void compute(Collection<Row> a, Collection<Row> b, Map<List<Long>, Long> out);

    Map<List<Long>, Long> over(Collection<Row> a, Collection<Row> b) {
        Map<List<Long>, Long> rows = new HashMap<>();
        compute(a, b, rows);
        return rows;
    }

    private static void add(Map<List<Long>, Long> out, Long... row) {
        out.merge(List.of(row), 1L, Long::sum);
    }
}
