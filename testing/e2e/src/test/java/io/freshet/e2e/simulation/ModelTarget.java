package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.KeyedChanges;
import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.SinkColumns;
import io.freshet.sinks.run.Staged;
import io.freshet.sinks.run.Target;
import io.freshet.sinks.run.Target.Claim;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.TargetException.Kind;
import io.freshet.sinks.run.ViewVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sink's target in memory. Its calls can fail before or after they take effect, and it can lose its latest commits. */
final class ModelTarget {
    private record State(
            @Nullable Holder holder,
            long stamp,
            @Nullable ViewVersion shown,
            Map<List<Long>, List<Long>> rows,
            @Nullable Staged staged,
            List<List<Long>> stagedRows) {}

    /** The chance that a call fails. */
    double failures;

    Kind failureKind = Kind.UNREACHABLE;
    int failedCalls;
    /** That of the latest connection. */
    Duration patience = Duration.ZERO;

    boolean losesReleases;
    int loadsBegun;
    long rowsStaged;

    private final RandomGenerator random;
    private final boolean enforcesKey;
    private final Observer observer;
    private final List<State> commits = new ArrayList<>(List.of(new State(null, 0, null, Map.of(), null, List.of())));
    private long stamps;

    /** Sees all that a reader could. */
    @FunctionalInterface
    interface Observer {
        void shown(Frontier before, Frontier frontier, Map<List<Long>, Long> rows);
    }

    ModelTarget(RandomGenerator random, boolean enforcesKey, Observer observer) {
        this.random = random;
        this.enforcesKey = enforcesKey;
        this.observer = observer;
    }

    Map<List<Long>, Long> rows() {
        return commits.getLast().rows().values().stream().collect(Collectors.toMap(row -> row, _ -> 1L));
    }

    void loseCommits(int count) {
        commits.subList(Math.max(1, commits.size() - count), commits.size()).clear();
    }

    void release(Holder released) throws TargetException {
        mayFail();
        State last = commits.getLast();
        if (!losesReleases && (last.holder() == null || released.outranks(last.holder()))) {
            commits.add(new State(released.over(last.holder()), ++stamps, last.shown(), last.rows(), null, List.of()));
        }
    }

    int commitCount() {
        return commits.size();
    }

    private void mayFail() throws TargetException {
        if (random.nextDouble() < failures) {
            failedCalls++;
            throw new TargetException(failureKind, "broken");
        }
    }

    Target connect(SinkColumns columns, Duration given) {
        patience = given;
        return new Connection(columns.key());
    }

    private final class Connection implements Target {
        private final List<Integer> key;
        private long stamp = -1;
        private Permit permit = () -> false;

        Connection(List<Integer> key) {
            this.key = key;
        }

        @Override
        public Inspection prepare(Holder holder) {
            throw new UnsupportedOperationException("only statements prepare a target");
        }

        @Override
        public void rehearse() {}

        @Override
        public Claim claim(Holder holder, Permit given) throws TargetException {
            permit = given;
            mayFail();
            State last = commits.getLast();
            if (last.holder() != null && last.holder().outranks(holder)) {
                return new Outranked(last.holder());
            }
            boolean continues = last.holder() != null && holder.continues(last.holder());
            State next = new State(
                    holder,
                    ++stamps,
                    continues ? last.shown() : null,
                    last.rows(),
                    continues ? last.staged() : null,
                    last.stagedRows());
            store(next);
            return new Granted(next.shown(), next.staged(), enforcesKey);
        }

        @Override
        public void commit(KeyedChanges changes, ViewVersion version) throws TargetException {
            State last = own();
            Map<List<Long>, List<Long>> rows = new HashMap<>(last.rows());
            Set<List<Long>> deleted = new HashSet<>();
            changes.<RuntimeException>forEach((operation, reader) -> {
                List<Long> row = IntStream.range(0, reader.columns())
                        .mapToObj(reader::word)
                        .toList();
                assertThat(deleted)
                        .as("the keys that this transaction has deleted")
                        .doesNotContain(keyOf(row));
                switch (operation) {
                    case DELETE -> {
                        assertThat(rows.remove(keyOf(row))).isEqualTo(row);
                        deleted.add(keyOf(row));
                    }
                    case UPDATE ->
                        assertThat(rows.put(keyOf(row), row)).isNotNull().isNotEqualTo(row);
                    case INSERT -> insert(row, rows);
                }
            });
            show(last, version, rows);
        }

        @Override
        public void stage(List<RowBatch> piece, boolean isFirst, Staged progress) throws TargetException {
            State last = own();
            List<List<Long>> rows = new ArrayList<>(isFirst ? List.of() : last.stagedRows());
            Set<List<Long>> added = History.accumulate(new HashMap<>(), piece).keySet();
            rows.addAll(added);
            assertThat(rows).hasSize((int) progress.rows());
            loadsBegun += isFirst ? 1 : 0;
            rowsStaged += added.size();
            store(new State(last.holder(), ++stamps, last.shown(), last.rows(), progress, rows));
        }

        @Override
        public void publish(ViewVersion version) throws TargetException {
            State last = own();
            Map<List<Long>, List<Long>> rows = new HashMap<>();
            for (List<Long> row : last.stagedRows()) {
                insert(row, rows);
            }
            show(last, version, rows);
        }

        @Override
        public void verify(boolean isLoaded) throws TargetException {
            var _ = own();
        }

        @Override
        public RowBuilder addKey(RowReader row, RowBuilder out) {
            return row.project(key.stream().mapToInt(Integer::intValue).toArray(), out);
        }

        /** A call that is on its way still arrives. */
        @Override
        public void close() {}

        private void insert(List<Long> row, Map<List<Long>, List<Long>> rows) throws TargetException {
            if (rows.put(keyOf(row), row) != null) {
                assertThat(enforcesKey)
                        .as("the key of %s came twice to a target that can't refuse it", row)
                        .isTrue();
                throw new TargetException(Kind.DUPLICATE_KEY, "duplicate key");
            }
        }

        private void show(State last, ViewVersion version, Map<List<Long>, List<Long>> rows) throws TargetException {
            permit.require();
            try {
                store(new State(last.holder(), ++stamps, version, rows, null, List.of()));
            } finally {
                observer.shown(
                        last.shown() == null ? Frontier.EMPTY : last.shown().frontier(), version.frontier(), rows());
            }
        }

        private List<Long> keyOf(List<Long> row) {
            return key.stream().map(row::get).toList();
        }

        private State own() throws TargetException {
            mayFail();
            if (commits.getLast().stamp() != stamp) {
                throw new TargetException(Kind.MOVED, "moved");
            }
            return commits.getLast();
        }

        private void store(State next) throws TargetException {
            permit.require();
            commits.add(next);
            stamp = next.stamp();
            mayFail();
        }
    }
}
