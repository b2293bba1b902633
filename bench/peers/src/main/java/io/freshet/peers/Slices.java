package io.freshet.peers;

import io.freshet.catalog.Catalog;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.ViewDelta;
import io.freshet.dataflow.state.Overflow;
import io.freshet.runtime.real.ChannelFile;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The slices of one of Freshet's dataflows, run in turn on one thread. The property {@code room} gives them that many
 * megabytes in all, and files, as on a worker. Without it everything stays on the heap.
 */
final class Slices implements ScratchFiles {
    static final int COUNT = Integer.getInteger("slices", 1);
    private static final Executor WRITERS =
            Executors.newFixedThreadPool(4, Thread.ofPlatform().daemon().factory());

    final Tally tally = new Tally();
    private final List<RangeDataflow> slices;
    private final IntPredicate isText;
    private final RowReader reader = new RowReader();

    /** @param isText which columns of the view are text */
    Slices(Dataflow dataflow, IntPredicate isText) {
        this.slices = IntStream.range(0, COUNT)
                .mapToObj(slice -> dataflow.open(slice, limits()))
                .toList();
        this.isText = isText;
    }

    static Catalog define(String statements) {
        Catalog catalog = Catalog.empty(List.of("s"));
        AtomicLong ids = new AtomicLong();
        for (Parsed statement : Sql.parse(statements)) {
            Environment environment = new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
            Bound.Define bound =
                    (Bound.Define) Sql.bind(statement, environment, List.of()).statement();
            catalog = catalog.apply(bound.changes());
        }
        return catalog;
    }

    private Limits limits() {
        Long room = Long.getLong("room");
        if (room == null) {
            return Limits.NONE;
        }
        long structure = (Long.getLong("structure", 8) << 20) / Math.ceilDiv(COUNT, 8);
        Overflow overflow =
                new Overflow(this, WRITERS, System::nanoTime, () -> (room << 20) / COUNT, structure, Long.MAX_VALUE);
        return new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, overflow);
    }

    /** Takes a batch for each slice. */
    void feed(int input, RowBatch[] batches) {
        for (int slice = 0; slice < COUNT; slice++) {
            if (!batches[slice].isEmpty()) {
                slices.get(slice).feed(input, batches[slice]);
            }
        }
    }

    void pass(boolean moreInput) {
        List<List<byte[]>> sent =
                slices.stream().map(slice -> slice.beginPass(moreInput)).toList();
        while (!sent.getFirst().isEmpty()) {
            List<List<byte[]>> mail = sent;
            sent = IntStream.range(0, COUNT)
                    .mapToObj(to -> slices.get(to)
                            .nextStage(mail.stream().map(from -> from.get(to)).toList()))
                    .toList();
        }
    }

    /** Ends a step, and then does all the tidying that a worker would do while it waits. */
    void completeStep() {
        do {
            pass(false);
        } while (!slices.getFirst().stepComplete());
        for (RangeDataflow slice : slices) {
            while (slice.hasOutput()) {
                slice.takeOutput(1 << 20).forEach(this::count);
            }
            while (slice.isUntidy() && slice.tidy()) {}
        }
    }

    private void count(ViewDelta delta) {
        if (!delta.errors().isEmpty()) {
            throw new IllegalStateException("the view has errors");
        }
        for (RowBatch.Cursor row = delta.rows().cursor(); row.next(); ) {
            long hash = 0;

            reader.wrap(row);
            for (int column = 0; column < reader.columns(); column++) {
                hash = Tally.mix(hash, isText.test(column) ? reader.text(column).hashCode() : reader.word(column));
            }
            tally.add(hash, row.diff());
        }
    }

    long neededBytes() {
        return slices.stream().mapToLong(RangeDataflow::neededBytes).sum();
    }

    long diskBytes() {
        return slices.stream().mapToLong(RangeDataflow::diskBytes).sum();
    }

    @Override
    public ScratchFile newFile() {
        try {
            return new ChannelFile(Files.createTempFile("peer-", ".sorted"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }
}
