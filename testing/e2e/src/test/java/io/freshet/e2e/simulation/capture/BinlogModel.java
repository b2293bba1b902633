package io.freshet.e2e.simulation.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.Change;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.ChunkRows;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.KeyBound;
import io.freshet.connect.api.Keys;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.sim.Simulation;
import io.freshet.source.log.RowBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One table behind a binary log, as MySQL has them: transactions are known by GTIDs, a replica lags and is read, and only the server can
 * order the keys. Nothing can make an idle one's log move.
 */
final class BinlogModel extends NumberedModel {
    private static final long TABLE = 3;
    private static final int KEYS = 120;
    private static final int MOST_ROWS = 6;

    /** This row counts the transactions that changed the table, so any answer says which state it must be. */
    private static final long COUNTER = -1;

    /** Not the order of the keys' values, nor of their bytes. */
    private static final Comparator<Long> COLLATION = Comparator.comparingLong(Long::reverse);

    /**
     * The table after a transaction.
     *
     * @param generation rises when DDL changes its values, which logs no rows
     */
    private record State(Counters executed, NavigableMap<Long, Long> rows, int generation, long committedNanos) {}

    /** A chunk that has been read, and may have seen this many transactions. */
    private record Unpassed(long request, List<RowBlock> blocks, int high) {}

    /** How many rows chunks have read, and the most chunks that were being read at once. */
    int rowsRead;

    int mostSideBySide;
    int chunkMillis = 20;
    int lagMillis = 2;

    /** By the number of transactions. */
    private final List<State> states = new ArrayList<>();

    private int server = 1;
    private int replayed;
    private int purged;

    BinlogModel(Simulation sim, Flaw flaw) {
        super(sim, new SourceDef(12, "shop", "binlog", List.of(new SourceOption.Secret("password", "sealed"))), flaw);
        NavigableMap<Long, Long> rows = new TreeMap<>(COLLATION);
        LongStream.range(COUNTER, KEYS * 2 / 3).forEach(key -> rows.put(key, 0L));
        states.add(new State(Counters.NONE, rows, 0, 0));
    }

    int rows() {
        return states.getLast().rows.size();
    }

    @Override
    void commit() {
        NavigableMap<Long, Long> rows = new TreeMap<>(states.getLast().rows);
        // The others write to tables that are not followed.
        if (sim.random().nextInt(5) > 0) {
            for (int left = sim.random().nextInt(1, 5); left > 0; left--) {
                rows.compute(
                        sim.random().nextLong(KEYS),
                        (_, _) -> sim.random().nextInt(3) == 0
                                ? null
                                : sim.random().nextLong(1000));
            }
            rows.put(COUNTER, (long) states.size());
        }
        append(rows, 0);
    }

    @Override
    void strike() {
        switch (sim.random().nextInt(8)) {
            case 0 -> server++;
            case 1 -> purged = replayed;
            case 2 -> {
                NavigableMap<Long, Long> rows = new TreeMap<>(states.getLast().rows);
                rows.replaceAll((key, value) -> key == COUNTER ? states.size() : value + 1);
                append(rows, 1);
            }
            case 3 -> lagMillis = 800;
            default -> lagMillis = 2;
        }
    }

    @Override
    Counters acknowledged() {
        return states.getLast().executed;
    }

    @Override
    ModelDescription describe(ModelDescription known) {
        return describe(known, states.get(replayed).generation);
    }

    @Override
    String query() {
        return "SELECT k, v, doc FROM shop.t";
    }

    @Override
    Shown check(Map<List<Long>, Long> rows) {
        Map<Long, Long> shown = tableIn(rows, TABLE);
        State state = states.get(Math.toIntExact(shown.getOrDefault(COUNTER, 0L)));
        assertThat(shown).as("shop.t %s", CaptureScenario.WRONG_ROWS).isEqualTo(new HashMap<>(state.rows));
        return new Shown(
                state.committedNanos,
                states.stream()
                        .filter(later -> later.rows.get(COUNTER) > state.rows.get(COUNTER))
                        .mapToLong(State::committedNanos)
                        .findFirst()
                        .orElse(Long.MAX_VALUE));
    }

    /** Replicas keep the order of commits, so a set has just the transactions up to its count. */
    @Override
    ProbeReadings.Finding find(Pair readings, RecentLog log) {
        OptionalLong first = positionOf(readings.first(), log);
        OptionalLong second = positionOf(readings.second(), log);
        return second.isEmpty()
                ? new ProbeReadings.Finding.Nowhere()
                : new ProbeReadings.Finding.Found(
                        first.equals(second) ? first : OptionalLong.empty(), second.getAsLong());
    }

    @Override
    Feed connect(Watch link, Standing log, Consumer<Observation> observer) {
        return new Replica(link, log, observer);
    }

    private static OptionalLong positionOf(Counters set, RecentLog log) {
        return log.lastWithin(cursor -> set.covers(Counters.of(cursor)), (_, count) -> count <= set.total());
    }

    private void append(NavigableMap<Long, Long> rows, int generations) {
        State last = states.getLast();
        int count = states.size();
        states.add(new State(
                last.executed.with(server, last.executed.of(server) + 1),
                rows,
                last.generation + generations,
                sim.elapsed().toNanos()));
        sim.after(
                Duration.ofNanos(sim.random().nextLong(1, lagMillis * 1_000_000L)),
                () -> replayed = Math.max(replayed, count));
    }

    private ModelDescription describe(ModelDescription known, int generation) {
        ModelDescription now = known.following(
                source.name(),
                List.of(new ModelTable("t", true, false, generation, 0, false, new TreeMap<>())),
                sim.random());
        Part whole = new Part(Keys.WHOLE, 0, false, List.of(new Part.Segment(0, 0, true)));
        return new ModelDescription(
                now.revision(),
                List.of(new ModelDescription.Entry(now.named("t").table(), generation, 0, false, List.of(whole))));
    }

    private final class Replica extends Feed {
        private final List<Unpassed> unpassed = new ArrayList<>();

        /** A chunk can then see what the stream has yet to send. */
        private final long streamLagNanos = strikes(2) ? 200_000_000 : 0;

        private int reading;

        Replica(Watch link, Standing log, Consumer<Observation> observer) {
            super(link, log, observer);
        }

        @Override
        boolean canGoOn() {
            return cursor.total() >= purged;
        }

        @Override
        ModelDescription startAgain() {
            cursor = states.get(replayed).executed;
            return tables;
        }

        /** DDL is in the stream, and starts a batch. */
        @Override
        void fetch(long ticket) {
            Observation.Described described = null;
            int next = cursor.total() + 1;
            if (isSent(next) && isAlteredBy(next)) {
                tables = describe(tables, states.get(next).generation);
                described = new Observation.Described(origin(), Set.of(), numbering.head());
            }
            List<Change> changes = new ArrayList<>();
            for (; isSent(next) && !isAlteredBy(next) && sim.random().nextInt(30) > 0; next++) {
                RowBuilder edits = editsOf(states.get(next - 1), states.get(next));
                if (edits.length() > 0 && sim.random().nextInt(15) == 0) {
                    changes.add(numbering.take(cursor.toCursor()));
                    changes.add(numbering.piece(edits.toBytes()));
                    changes.add(numbering.seal(next, states.get(next).executed.toCursor()));
                } else if (!states.get(next).rows.equals(states.get(next - 1).rows)) {
                    numbering.commit(next, edits);
                }
                cursor = states.get(next).executed;
            }
            changes.add(numbering.take(cursor.toCursor()));
            tell(new Observation.Batch(null, described, changes, ticket));
            answerPassedChunks();
        }

        @Override
        public void snapshot(Chunk chunk) {
            Chunk.KeyRange range = (Chunk.KeyRange) chunk.rows();
            mostSideBySide = Math.max(mostSideBySide, ++reading);
            soon(3, () -> {
                List<Long> keys = List.copyOf(after(range.after()).keySet());
                int count = (int) Math.min(range.size(), sim.random().nextInt(1, MOST_ROWS));
                Long last = count < keys.size() ? keys.get(count - 1) : null;
                tell(new Observation.Bounded(
                        chunk.request(),
                        last == null ? null : new KeyBound(last.toString().getBytes(UTF_8)),
                        keys.size() - count));
                soon(chunkMillis, () -> {
                    reading--;
                    read(
                            chunk,
                            last == null
                                    ? after(range.after())
                                    : after(range.after()).headMap(last, true));
                });
            });
        }

        private void read(Chunk chunk, Map<Long, Long> rows) {
            if (rows.size() > MOST_ROWS || strikes(20)) {
                Observation.Refused.Cause[] causes = Observation.Refused.Cause.values();
                tell(new Observation.Refused(
                        chunk.request(), causes[sim.random().nextInt(causes.length)], "it failed"));
                return;
            }
            ChunkRows blocks = new ChunkRows(chunk.part(), 0);
            rows.forEach((key, value) -> blocks.add(keyOf(key), rowOf(key, value, TABLE)));
            rowsRead += rows.size();
            unpassed.add(
                    new Unpassed(chunk.request(), blocks.finish(), flaw == Flaw.LETS_CHUNKS_OVERTAKE ? 0 : replayed));
            answerPassedChunks();
        }

        private void answerPassedChunks() {
            unpassed.removeIf(chunk -> {
                if (chunk.high <= cursor.total()) {
                    tell(new Observation.Read(chunk.request, chunk.blocks, numbering.head(), 0));
                }
                return chunk.high <= cursor.total();
            });
        }

        private NavigableMap<Long, Long> after(@Nullable KeyBound bound) {
            NavigableMap<Long, Long> rows = states.get(replayed).rows;
            return bound == null ? rows : rows.tailMap(Long.valueOf(new String(bound.bytes(), UTF_8)), false);
        }

        private boolean isSent(int transaction) {
            return transaction <= replayed
                    && states.get(transaction).committedNanos + streamLagNanos
                            <= sim.elapsed().toNanos();
        }

        private boolean isAlteredBy(int transaction) {
            return states.get(transaction).generation > tables.named("t").generation();
        }

        private RowBuilder editsOf(State before, State after) {
            RowBuilder edits = new RowBuilder();
            long id = tables.named("t").table().id();
            for (long key = COUNTER; key < KEYS && before.generation == after.generation; key++) {
                Long old = before.rows.get(key);
                Long value = after.rows.get(key);
                if (old == null && value != null) {
                    Edits.insert(edits, id, keyOf(key), rowOf(key, value, TABLE));
                } else if (old != null && value == null) {
                    Edits.delete(edits, id, keyOf(key));
                } else if (!Objects.equals(old, value)) {
                    Edits.update(edits, id, keyOf(key), keyOf(key), rowOf(key, value, TABLE));
                }
            }
            return edits;
        }
    }
}
