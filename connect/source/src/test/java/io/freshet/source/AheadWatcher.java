package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Does what a controller and a shadow do. It steps from moment to moment in several key ranges, takes big transactions ahead from random
 * points on, holds and releases their seals, and goes back to an earlier state when it loses one.
 */
final class AheadWatcher {
    private static final int RANGES = 2;

    private final SimulatedSource source;
    private final Env env;
    private final RandomGenerator random;
    private final SourceChanges logs;
    private final long table;
    private final LongSupplier lastMoment;
    private final BiConsumer<Long, Map<List<Long>, Long>> onRealRows;
    private final List<SourceChanges.Reader> readers = new ArrayList<>();
    private final List<SourceChanges.Ahead> ahead = new ArrayList<>();
    private final List<SourceReader.Stream> filling = new ArrayList<>();

    /** By key, so that a change which comes too early, too late or twice is noticed as it comes. */
    private Map<Long, List<Long>> rows = new HashMap<>();

    private Map<Long, List<Long>> rowsBefore = Map.of();
    private long positionBefore;
    private List<BigTransaction> open = List.of();

    /** The last that was reported, which may have ended since. */
    private BigTransaction.@Nullable Id reported;

    private BigTransaction.@Nullable Id taken;
    private long target;
    private int unfinished;
    long position;
    int sealedAhead;
    int lost;

    /** @param onRealRows gets the rows at each position at which they hold nothing that has not committed */
    AheadWatcher(
            SimulatedSource source,
            Env env,
            long table,
            LongSupplier lastMoment,
            BiConsumer<Long, Map<List<Long>, Long>> onRealRows) {
        this.source = source;
        this.env = env;
        this.random = source.sim.random();
        this.logs = SourceChanges.connect(env);
        this.table = table;
        this.lastMoment = lastMoment;
        this.onRealRows = onRealRows;
        source.probe.watchBigTransactions(this::onOpen);
        reopen();
        env.every(Duration.ofMillis(15), this::step);
    }

    boolean isAhead() {
        return taken != null;
    }

    private void onOpen(List<BigTransaction> now) {
        open = now;
        for (BigTransaction big : now) {
            boolean isReady = big.id().equals(taken)
                    && ahead.stream().allMatch(range -> range.progress().hasLastPiece());
            if (isReady || random.nextInt(8) == 0) {
                source.probe.releaseSeal(big.id());
            } else {
                source.probe.deferSeal(big.id());
            }
        }
    }

    private void step() {
        readers.forEach(reader -> reader.setReading(random.nextInt(6) > 0));
        if (unfinished > 0) {
            return;
        }
        position = target;
        if (taken != null && ahead.getFirst().progress().isSealed()) {
            assertThat(ahead.stream().map(range -> range.progress().sealPosition()))
                    .containsOnly(ahead.getFirst().progress().sealPosition())
                    .allMatch(seal -> seal > positionBefore && seal <= position);
            sealedAhead++;
            taken = null;
            ahead.clear();
        }
        if (taken == null) {
            Map<List<Long>, Long> real = new HashMap<>();
            rows.values().forEach(row -> real.put(row, 1L));
            onRealRows.accept(position, real);
            takeNext();
        }
        target = random.nextInt(4) == 0
                ? random.nextLong(position, Math.max(position, lastMoment.getAsLong()) + 1)
                : Math.max(position, lastMoment.getAsLong());
        for (int range = 0; range < RANGES; range++) {
            if (target > position) {
                readers.get(range).changes(position, target, sink());
            }
            if (taken != null) {
                ahead.get(range).pieces(target, 1L << random.nextInt(8, 20), sink());
            }
        }
    }

    private void takeNext() {
        if (!open.isEmpty()) {
            reported = open.get(random.nextInt(open.size())).id();
        }
        if (reported != null && random.nextInt(3) == 0) {
            BigTransaction.Id id = reported;
            reported = null;
            taken = id;
            rowsBefore = new HashMap<>(rows);
            positionBefore = position;
            readers.forEach(reader -> ahead.add(reader.readAhead(id, this::onLost)));
        }
    }

    private void onLost() {
        lost++;
        rows = new HashMap<>(rowsBefore);
        target = positionBefore;
        reopen();
    }

    private void reopen() {
        readers.forEach(SourceReader.Stream::close);
        filling.forEach(SourceReader.Stream::close);
        readers.clear();
        filling.clear();
        ahead.clear();
        taken = null;
        unfinished = 0;
        for (int range = 0; range < RANGES; range++) {
            readers.add(logs.open(env, SimulatedSource.NAME, selection(new KeyRange(range, RANGES))));
        }
    }

    private void refill() {
        reopen();
        rows = new HashMap<>();
        target = lastMoment.getAsLong();
        SourceReader.RowStream stream =
                SourceReader.connect(env, SimulatedSource.NAME).open(selection(KeyRange.ALL));
        filling.add(stream);
        stream.snapshot(target, sink());
    }

    private Selection selection(KeyRange range) {
        return new Selection(List.of(new Selection.TableColumns(table, new int[] {0, 1, 2})), range);
    }

    private SourceReader.Sink<SourceReader.TableRows> sink() {
        unfinished++;
        return new SourceReader.Sink<>() {
            @Override
            public void onChunk(SourceReader.TableRows chunk) {
                for (RowBatch.Cursor cursor = chunk.rows().cursor(); cursor.next(); ) {
                    List<Long> row = Statements.wordsOf(cursor.copyRow());
                    boolean follows = cursor.diff() > 0
                            ? rows.putIfAbsent(row.getFirst(), row) == null
                            : rows.remove(row.getFirst(), row);
                    if (!follows) {
                        throw new AssertionError(cursor.diff() + " of " + row + " after " + position);
                    }
                }
            }

            @Override
            public void onComplete() {
                unfinished--;
            }

            @Override
            public void onNotKept() {
                refill();
            }
        };
    }
}
