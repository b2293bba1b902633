package io.freshet.worker;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.KeyRange;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.Patience;
import io.freshet.dataflow.RangeDataflow;
import io.freshet.dataflow.Usage;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool.Priority;
import io.freshet.store.publish.RangeOutput;
import io.freshet.worker.exchange.SliceOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dataflows of one key range, one for each of its slices. They run a stage side by side, and hand each other rows in memory.
 * Each method that takes a {@code done} starts a job, and until that has run on the loop no other may be started.
 */
final class Slices {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int WIDE_TIDYING_ROUNDS = 16;

    private final Env env;
    private final KeyRange range;
    private final int count;
    private final long freeOutputBytes;
    private final RangeMemory memory;
    private final SliceScheduler scheduler;
    private final List<Slice> slices;

    /** What any slice has given up on, or all have been told to. One that begins a stage later needn't find it out for itself. */
    private volatile List<Long> evicted = List.of();

    /** The pieces of output that have been made, and not yet removed. */
    private final Queue<SliceOutput> output = new ConcurrentLinkedQueue<>();

    private @Nullable FreePasses freePasses;

    private static final class Slice {
        final RangeDataflow dataflow;
        final int number;
        final List<StepInput.Chunk> input = new ArrayList<>();

        /** For each stage after the first, what has been sent to it. Any slice's thread may add to these. */
        final List<Queue<byte[]>> received;

        int stage;

        /** What its last stage has for each slice of the whole run. It is empty between passes. */
        List<byte[]> sent = List.of();

        boolean isFilled;

        int evictionsPassedOn;
        int evictionsTaken;

        Slice(RangeDataflow dataflow, int number, int stages) {
            this.dataflow = dataflow;
            this.number = number;
            this.received = Stream.<Queue<byte[]>>generate(ConcurrentLinkedQueue::new)
                    .limit(stages - 1L)
                    .toList();
        }
    }

    /** {@code onFailure} is called on the loop, in place of a job's {@code done}. */
    Slices(Env env, Dataflow group, KeyRange range, int count, RangeMemory memory, Consumer<Throwable> onFailure) {
        this.env = env;
        this.range = range;
        this.count = count;
        this.freeOutputBytes = Math.max(PIECE_BYTES, env.mapMemoryBytes() / 32 / count);
        this.memory = memory;
        this.scheduler = new SliceScheduler(env, count, onFailure);
        this.slices = IntStream.range(0, count)
                .mapToObj(slice -> {
                    int number = range.index() * count + slice;
                    Timesheet.Clocks clocks = new Timesheet.Clocks(env::nanoTime, () -> scheduler.runningNanos(slice));
                    return new Slice(group.open(number, memory.limitsOf(slice, clocks)), number, group.stages());
                })
                .toList();
    }

    /** Runs a pass up to its end, or up to the first exchange with other ranges. */
    void beginPass(StepInput.Portion portion, Priority priority, Runnable done) {
        portion.chunks().forEach(chunk -> slices.get(chunk.slice()).input.add(chunk));
        // What free passes have left to be flushed isn't known, and is much.
        long leastBytes = freePasses == null ? 0 : (long) count * PIECE_BYTES;
        freePasses = null;
        Stages stages = new Stages(
                portion.moment(), leastBytes, slice -> fed(slice, portion).beginPass(portion.more()));
        run(stages, Math.max(portion.bytes(), leastBytes), priority, done);
    }

    /** Whether it has several slices, and they are all of the run's. */
    boolean canRunFreely() {
        return count > 1 && range.count() == 1;
    }

    /**
     * Starts a job of passes that flush nothing, which therefore need no lockstep: a slice takes whatever has been sent to it so far. What
     * comes later waits for its next pass, of either kind. {@code onPass} is called when there may be room for another pass, or output.
     */
    void beginFreePasses(StepInput.Portion first, Priority priority, Runnable onPass, Runnable done) {
        checkDisk();
        freePasses = new FreePasses(
                env,
                scheduler,
                count,
                (place, input) -> freePass(slices.get(place), first, input),
                place -> slices.get(place).received.stream().anyMatch(rows -> !rows.isEmpty()),
                onPass,
                done);
        freePasses.add(first.chunks(), priority);
    }

    /** Whether such a job is under way, and its slowest slice has fewer passes to do than this. */
    boolean takesFreePass(int window) {
        return freePasses != null && freePasses.hasRoom(window);
    }

    void addFreePass(StepInput.Portion portion, Priority priority) {
        Check.notNull(freePasses, "a job of free passes").add(portion.chunks(), priority);
    }

    /** Whether the pass can go on only with the other ranges' rows. */
    boolean awaitsPeers() {
        return !slices.getFirst().sent.isEmpty();
    }

    /** What the last stage has for each slice of another range. */
    List<byte[]> rowsFor(int peer) {
        return IntStream.range(peer * count, (peer + 1) * count)
                .mapToObj(this::joinedFor)
                .toList();
    }

    /** Runs the next stage, given what {@link #rowsFor} gave in each of the other ranges. */
    void nextStage(Moment step, List<List<byte[]>> fromPeers, Priority priority, Runnable done) {
        long bytes = handOver();
        for (List<byte[]> rows : fromPeers) {
            bytes += receive(rows, slices.getFirst().stage);
        }
        run(new Stages(step, 0, Slices::laterStage), bytes, priority, done);
    }

    boolean stepComplete() {
        return slices.getFirst().dataflow.stepComplete();
    }

    /** Stands for a step in which no source moved. */
    void rest(Moment step, Runnable done) {
        run(
                place -> {
                    passOnEvictions(slices.get(place));
                    slices.get(place).dataflow.rest();
                    takeOutput(slices.get(place), step);
                },
                0,
                Priority.SPARE,
                done);
    }

    /** Removes the pieces of output that have been made. It may be called during a job. */
    List<SliceOutput> output() {
        return takeAll(output);
    }

    boolean hasMoreOutput() {
        return slices.stream().anyMatch(Slices::hasOutput);
    }

    /** Makes the next pieces of output. */
    void takeMoreOutput(Moment step, Priority priority, Runnable done) {
        run(
                place -> {
                    if (hasOutput(slices.get(place))) {
                        takeOutput(slices.get(place), step);
                    }
                },
                (long) count * PIECE_BYTES,
                priority,
                done);
    }

    boolean isUntidy() {
        return slices.stream().anyMatch(slice -> slice.dataflow.isUntidy());
    }

    /** Has each slice move state to files for a few milliseconds. */
    void tidy(Priority priority, Runnable done) {
        run(place -> slices.get(place).dataflow.tidy(), 0, priority, done);
    }

    /** The same for longer, and on every thread, for when no step is waiting. */
    void tidyWidely(Runnable done) {
        forEach(
                (dataflow, _) -> {
                    for (int round = 0; round < WIDE_TIDYING_ROUNDS && dataflow.isUntidy(); round++) {
                        dataflow.tidy();
                    }
                },
                Priority.BULK,
                done);
    }

    /** Looks at the first slice's dataflow, for some milliseconds. */
    void lookAtFirst(Consumer<RangeDataflow> look, Runnable done) {
        run(
                place -> {
                    if (place == 0) {
                        look.accept(slices.getFirst().dataflow);
                    }
                },
                0,
                Priority.SPARE,
                done);
    }

    /** Does long work on every slice's dataflow, which is given with its place in the range. */
    void forEach(ObjIntConsumer<RangeDataflow> work, Priority priority, Runnable done) {
        run(place -> work.accept(slices.get(place).dataflow, place), (long) count * PIECE_BYTES, priority, done);
    }

    /** It may be called during a job. */
    void setPatience(Patience patience) {
        slices.forEach(slice -> slice.dataflow.setPatience(patience));
    }

    /** Gives up on these views before the next stage. It may be called during a job. */
    synchronized void evict(List<Long> views) {
        evicted = Stream.concat(evicted.stream(), views.stream()).distinct().toList();
    }

    /** Not during a job. */
    long neededBytes() {
        return slices.stream().mapToLong(slice -> slice.dataflow.neededBytes()).sum();
    }

    /** Not during a job. */
    long diskBytes() {
        return slices.stream().mapToLong(slice -> slice.dataflow.diskBytes()).sum();
    }

    /** Not during a job. */
    Usage usage() {
        return slices.stream()
                .map(slice -> slice.dataflow.usage())
                .reduce(Usage::plus)
                .orElseThrow();
    }

    /** The CPU time of the range so far, on its loop and off it. */
    long cpuNanos() {
        return env.cpuNanos() + scheduler.poolNanos();
    }

    /** It grows whenever a slice ends some work off the loop. */
    long poolNanos() {
        return scheduler.poolNanos();
    }

    /** The part of the range's CPU time which each slice has had. */
    long[] sliceNanos() {
        return IntStream.range(0, count).mapToLong(scheduler::spentNanos).toArray();
    }

    /** Frees their files. A job that is under way may fail for that. */
    void close() {
        env.offload(() -> slices.forEach(slice -> slice.dataflow.close()), () -> {});
    }

    private void run(SliceScheduler.Job job, long bytes, Priority priority, Runnable done) {
        checkDisk();
        scheduler.run(job, bytes, priority, done);
    }

    private void checkDisk() {
        if (count > 1 && memory.isDiskCheckDue()) {
            memory.checkDisk(diskBytes());
        }
    }

    private void passOnEvictions(Slice slice) {
        List<Long> views = evicted;
        if (views.size() > slice.evictionsPassedOn) {
            slice.dataflow.evict(views);
            slice.evictionsPassedOn = views.size();
        }
    }

    /** A chunk costs much the same however few its rows, so the small ones of a table go in together. */
    private static void feed(Slice slice) {
        Map<Integer, List<RowBatch>> byInput = new TreeMap<>();
        slice.input.forEach(chunk ->
                byInput.computeIfAbsent(chunk.input(), _ -> new ArrayList<>()).add(chunk.rows()));
        slice.input.clear();
        byInput.forEach((input, batches) -> slice.dataflow.feed(input, RowBatch.concat(batches)));
    }

    private static RangeDataflow fed(Slice slice, StepInput.Portion portion) {
        if (portion.moment().frontier().has(Frontier.TIME)) {
            slice.dataflow.setTime(portion.nowMicros());
        }
        feed(slice);
        slice.stage = 0;
        return slice.dataflow;
    }

    private static List<byte[]> laterStage(Slice slice) {
        return slice.dataflow.nextStage(takeAll(slice.received.get(slice.stage++)));
    }

    private static <T> List<T> takeAll(Queue<T> queue) {
        List<T> all = new ArrayList<>();
        for (T next = queue.poll(); next != null; next = queue.poll()) {
            all.add(next);
        }
        return all;
    }

    private void freePass(Slice slice, StepInput.Portion first, List<StepInput.Chunk> input) {
        slice.input.addAll(input);
        runStage(slice, each -> fed(each, first).beginFreePass());
        while (!slice.sent.isEmpty()) {
            receive(slice.sent, slice.stage);
            runStage(slice, Slices::laterStage);
        }
        // It must all be taken or none. What is too much to hold waits for the job's end, and then goes piece by piece.
        if (slice.dataflow.isOutputWithin(freeOutputBytes)) {
            while (hasOutput(slice)) {
                takeOutput(slice, first.moment());
            }
        }
    }

    private void runStage(Slice slice, Function<Slice, List<byte[]>> stage) {
        passOnEvictions(slice);
        slice.sent = stage.apply(slice);
        List<Long> own = slice.dataflow.evicted();
        if (own.size() > slice.evictionsTaken) {
            slice.evictionsTaken = own.size();
            evict(own);
        }
    }

    /** Gives each slice what those of this range have for it, and returns the size of that. */
    private long handOver() {
        long bytes = 0;
        for (Slice from : slices) {
            bytes += receive(from.sent.subList(range.index() * count, (range.index() + 1) * count), from.stage);
        }
        return bytes;
    }

    private long receive(List<byte[]> bySlice, int sendingStage) {
        long bytes = 0;
        for (int place = 0; place < count; place++) {
            byte[] rows = bySlice.get(place);
            if (rows.length > 0) {
                slices.get(place).received.get(sendingStage).add(rows);
                bytes += rows.length;
            }
        }
        return bytes;
    }

    private byte[] joinedFor(int target) {
        if (count == 1) {
            return slices.getFirst().sent.get(target);
        }
        ByteBuffer rows = ByteBuffer.allocate(
                slices.stream().mapToInt(from -> from.sent.get(target).length).sum());
        slices.forEach(from -> rows.put(from.sent.get(target)));
        return rows.array();
    }

    /** A step gives output after each pass, but a fill is published only whole. */
    private static boolean hasOutput(Slice slice) {
        return (slice.isFilled || slice.dataflow.stepComplete()) && slice.dataflow.hasOutput();
    }

    private void takeOutput(Slice slice, Moment step) {
        RangeDataflow dataflow = slice.dataflow;
        List<RangeOutput.ViewChanges> changes = !dataflow.hasOutput()
                ? List.of()
                : dataflow.takeOutput(PIECE_BYTES).stream()
                        .map(delta -> new RangeOutput.ViewChanges(delta.viewId(), delta.rows(), delta.errors()))
                        .toList();
        boolean isLast = dataflow.stepComplete() && !dataflow.hasOutput();
        slice.isFilled |= isLast;
        output.add(new SliceOutput(slice.number, new RangeOutput(step, changes, isLast, dataflow.evicted())));
    }

    /** The stages of a pass that need nothing from other ranges: all of them, or where there are others just one. */
    private final class Stages implements SliceScheduler.Job {
        private final Moment step;
        private final long leastBytes;
        private Function<Slice, List<byte[]>> stage;

        Stages(Moment step, long leastBytes, Function<Slice, List<byte[]>> first) {
            this.leastBytes = leastBytes;
            this.step = step;
            this.stage = first;
        }

        @Override
        public void work(int place) {
            Slice slice = slices.get(place);
            runStage(slice, stage);
            if (slice.sent.isEmpty() && (slice.dataflow.stepComplete() || hasOutput(slice))) {
                takeOutput(slice, step);
            }
        }

        @Override
        public OptionalLong nextRound() {
            stage = Slices::laterStage;
            return range.count() == 1 && awaitsPeers()
                    ? OptionalLong.of(Math.max(handOver(), leastBytes))
                    : OptionalLong.empty();
        }
    }
}
