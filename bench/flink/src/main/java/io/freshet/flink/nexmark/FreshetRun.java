package io.freshet.flink.nexmark;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.Limits;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.ViewDelta;
import io.freshet.expr.value.Times;
import io.freshet.flink.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.LogicalType;

/** Freshet's dataflow, with a thread for each key range. They exchange the same messages as workers do. */
final class FreshetRun {
    private static final int OUTPUT_BYTES = 1 << 20;

    private final Dataflow dataflow;
    private final Events events;
    private final List<LogicalType> types;
    private final int ranges;
    private final Phaser stages;
    private final List<List<List<byte[]>>> mail;
    private volatile Run.Mark start;

    private FreshetRun(Query query, Events events, int ranges) {
        this.dataflow = query.compile(ranges);
        this.events = events;
        this.types = query.types();
        this.ranges = ranges;
        this.stages = new Phaser(ranges);
        this.mail = Stream.<List<List<byte[]>>>generate(() -> new ArrayList<>(Collections.nCopies(ranges, List.of())))
                .limit(2)
                .toList();
    }

    static Run of(Query query, Events events, int ranges) throws InterruptedException, ExecutionException {
        return new FreshetRun(query, events, ranges).run();
    }

    private Run run() throws InterruptedException, ExecutionException {
        List<Callable<Long>> tasks = IntStream.range(0, ranges)
                .<Callable<Long>>mapToObj(range -> {
                    List<List<RowBatch>> steps = IntStream.range(0, events.steps())
                            .mapToObj(step -> encode(step, range))
                            .toList();
                    return () -> runRange(range, steps);
                })
                .toList();
        System.gc();
        try (ExecutorService threads = Executors.newFixedThreadPool(ranges)) {
            long checksum = 0;
            for (Future<Long> done : threads.invokeAll(tasks)) {
                checksum += done.get();
            }
            return Run.between(start, Run.Mark.now(), checksum);
        }
    }

    private long runRange(int index, List<List<RowBatch>> steps) {
        RangeDataflow range = dataflow.open(index, Limits.NONE);
        long checksum = 0;
        try {
            for (int step = 0; step < steps.size(); step++) {
                if (step == events.warmUpSteps()) {
                    startTiming(index);
                }
                for (int input = 0; input < steps.get(step).size(); input++) {
                    range.feed(input, steps.get(step).get(input));
                }
                do {
                    pass(range, index);
                } while (!range.stepComplete());
                while (range.hasOutput()) {
                    for (ViewDelta delta : range.takeOutput(OUTPUT_BYTES)) {
                        checksum += checksum(delta.rows());
                    }
                }
            }
        } catch (RuntimeException | Error failure) {
            stages.forceTermination();
            throw failure;
        }
        return checksum;
    }

    private void startTiming(int index) {
        stages.arriveAndAwaitAdvance();
        if (index == 0) {
            start = Run.Mark.now();
        }
        stages.arriveAndAwaitAdvance();
    }

    /** The two boxes of mail take turns, so that a range can post its next messages while others still read the last. */
    private void pass(RangeDataflow range, int index) {
        for (List<byte[]> sent = range.beginPass(false); !sent.isEmpty(); ) {
            List<List<byte[]>> box = mail.get(stages.getPhase() % 2);
            box.set(index, sent);
            Check.that(stages.arriveAndAwaitAdvance() >= 0, "another range failed");
            sent = range.nextStage(
                    box.stream().map(messages -> messages.get(index)).toList());
        }
    }

    private List<RowBatch> encode(int step, int range) {
        RowBuilder encoded = new RowBuilder();
        return dataflow.inputs().stream()
                .map(input -> {
                    RowBatch.Builder batch = RowBatch.builder();
                    for (GenericRowData row : events.rows(step, input.table().name(), range, ranges)) {
                        encoded.clear();
                        input.columns().forEach(column -> add(row.getField(column), encoded));
                        batch.add(1, encoded);
                    }
                    return batch.build();
                })
                .toList();
    }

    private static void add(Object field, RowBuilder out) {
        switch (field) {
            case StringData text -> out.addBytes(text.toBytes());
            case TimestampData time -> out.addWord(time.getMillisecond() * 1000 + Times.UNIX_EPOCH);
            default -> out.addWord((Long) field);
        }
    }

    /** Hashes rows just as Flink's sink does. */
    private long checksum(RowBatch rows) {
        GenericRowData row = new GenericRowData(types.size());
        RowReader reader = new RowReader();
        long sum = 0;
        for (RowBatch.Cursor cursor = rows.cursor(); cursor.next(); ) {
            reader.wrap(cursor);
            for (int i = 0; i < types.size(); i++) {
                row.setField(
                        i,
                        switch (types.get(i).getTypeRoot()) {
                            case VARCHAR -> StringData.fromBytes(reader.data(), reader.offset(i), reader.length(i));
                            case BIGINT -> reader.word(i);
                            default -> TimestampData.fromEpochMillis((reader.word(i) - Times.UNIX_EPOCH) / 1000);
                        });
            }
            sum += cursor.diff() * Values.hash(row, types);
        }
        return sum;
    }
}
