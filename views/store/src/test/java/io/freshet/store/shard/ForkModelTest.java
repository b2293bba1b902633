package io.freshet.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.store.ViewRef;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.LogEntry;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.shard.Lineage.Transition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random holders and forks against plain maps, with netting and checkpoints at random times. Run more with {@code -Dseeds=N}.
 */
class ForkModelTest {
    private static final Result APPLIED = new Result.Applied();
    private static final History.Limits LIMITS =
            new History.Limits(1 << 30, Duration.ofDays(1), Duration.ofDays(1), 1 << 30);
    private static final ShardListener NOBODY = new ShardListener() {
        @Override
        public void onStep(AppliedStep step) {}

        @Override
        public void onRegrouped(Collection<StoredView> views) {}
    };

    /** A lease or a fork, as its run believes it to stand. */
    private static final class Run {
        FencingToken token;
        long version;
        final Map<Long, Map<Long, Long>> rows = new TreeMap<>();

        /** Those of a step of which some pieces have been sent. */
        final Deque<Command.Apply> unsent = new ArrayDeque<>();

        Map<Long, Map<Long, Long>> afterStep;
    }

    /** Every version that each view has been shown at. */
    private final Map<Long, TreeMap<Long, Map<Long, Long>>> shown = new TreeMap<>();

    private Shard shard = new Shard(LIMITS, NOBODY);
    private Random random;
    private Run holder;
    private Run shadow;
    private long catalog;
    private int switches;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSwitchShowsTheDraftsAndHistoryLeadsToThem(long seed) {
        random = new Random(seed);
        LongStream.rangeClosed(1, 4).forEach(view -> shown.put(view, new TreeMap<>(Map.of(0L, Map.of()))));
        declare();
        takeOver();
        fill();
        for (int i = 0; i < 400 || switches == 0; i++) {
            act();
            check();
        }
    }

    @Test
    void aDraftIsLoadedThoughItsCountsOverflowOnTheWay() {
        random = new Random(1);
        shown.put(1L, new TreeMap<>(Map.of(0L, Map.of())));
        declare();
        takeOver();
        List<ViewDelta> most = deltasOf(1, Map.of(7L, Long.MAX_VALUE));
        apply(new Command.Apply(holder.token, 0, at(1), true, 0, 1, List.of()));
        FencingToken fork = ((Result.Granted) apply(new Command.Fork(2, new long[] {1}))).token();
        apply(new Command.Apply(fork, 1, at(3), false, 0, 1, most));
        apply(new Command.Apply(holder.token, 1, at(2), false, 0, 1, most));
        restart();
        assertThat(apply(new Command.Switch(fork, 3, 0))).isEqualTo(APPLIED);
        assertThat(sum(shard.directory().find(1).snapshot().toList())).isEqualTo(Map.of(7L, Long.MAX_VALUE));
    }

    private void act() {
        switch (random.nextInt(40)) {
            case 0 -> takeOver();
            case 1 -> fill();
            case 2, 3 -> restart();
            case 4, 5, 6 -> net();
            case 7 -> dropAView();
            case 8, 9, 10 -> {
                if (shadow == null || random.nextInt(4) == 0) {
                    fork();
                }
            }
            case 11, 12 -> switchOver();
            case 13 -> endTheFork();
            default -> sendAPiece(shadow != null && random.nextInt(5) < 3 ? shadow : holder);
        }
    }

    private void declare() {
        List<ViewRef> views = shown.keySet().stream()
                .map(id -> new ViewRef(id, "v" + id, null))
                .toList();
        apply(new Command.Declare(++catalog, views, List.of(), Command.Moves.NONE));
    }

    private void dropAView() {
        if (shown.size() > 2) {
            shown.remove(shown.keySet().iterator().next());
            declare();
        }
    }

    private Run granted(Command request) {
        Result.Granted grant = (Result.Granted) apply(request);
        Run run = new Run();
        run.token = grant.token();
        run.version = grant.versions()[0];
        shown.forEach((view, past) -> run.rows.put(view, past.lastEntry().getValue()));
        return run;
    }

    private long[] ids() {
        return shown.keySet().stream().mapToLong(id -> id).toArray();
    }

    private void takeOver() {
        Run old = holder;
        holder = granted(
                new Command.Acquire(1, 0, List.of(new Command.Claim(ids(), old == null ? null : old.token, null))));
        assertFenced(old);
    }

    private void fork() {
        Run old = shadow;
        shadow = granted(new Command.Fork(2, ids()));
        assertFenced(old);
    }

    private void fill() {
        takeOver();
        List<ViewDelta> all = new ArrayList<>();
        holder.rows.replaceAll((_, rows) -> changed(rows));
        holder.rows.forEach((view, rows) -> all.addAll(deltasOf(view, rows)));
        assertThat(apply(new Command.Apply(holder.token, holder.version, at(++holder.version), true, 0, 1, all)))
                .isEqualTo(APPLIED);
        show(holder);
        forgetTheFork();
    }

    private void endTheFork() {
        if (shadow != null) {
            Fork fork = shard.forks().find(shadow.token);
            assertThat(apply(new Command.Expire(shadow.token, fork.uses() - 1))).isEqualTo(new Result.Contested());
            switch (random.nextInt(3)) {
                case 0 -> apply(new Command.Release(shadow.token));
                case 1 -> apply(new Command.Expire(shadow.token, fork.uses()));
                default -> switchWithANegativeCount();
            }
            forgetTheFork();
        }
    }

    private void switchWithANegativeCount() {
        while (!shadow.unsent.isEmpty()) {
            sendAPiece(shadow);
        }
        long to = Math.max(shadow.version, holder.version) + 1;
        apply(new Command.Apply(
                shadow.token, shadow.version, at(to), false, 0, 1, deltasOf(ids()[0], Map.of(-1L, -1L))));
        assertThat(apply(new Command.Switch(shadow.token, to, 0))).isInstanceOf(Result.NegativeCount.class);
    }

    private void switchOver() {
        if (shadow == null) {
            return;
        }
        Command.Switch request = new Command.Switch(shadow.token, shadow.version, 0);
        Result result = apply(request);
        boolean isMidStep = !shadow.unsent.isEmpty();
        if (isMidStep || shadow.version <= holder.version) {
            assertThat(result).isInstanceOf(isMidStep ? Result.OutOfOrder.class : Result.Contested.class);
            forgetTheFork();
            return;
        }
        assertThat(result).isEqualTo(APPLIED);
        assertThat(apply(request)).isEqualTo(new Result.AlreadyApplied());
        assertFenced(holder);
        holder = shadow;
        shadow = null;
        switches++;
        show(holder);
    }

    private void forgetTheFork() {
        assertFenced(shadow);
        shadow = null;
    }

    private void assertFenced(Run run) {
        if (run != null) {
            assertThat(apply(new Command.Apply(run.token, run.version, at(run.version + 1), false, 0, 1, List.of())))
                    .isEqualTo(new Result.Fenced());
        }
    }

    private void sendAPiece(Run run) {
        if (run.unsent.isEmpty()) {
            planAStep(run);
        }
        Command.Apply piece = run.unsent.remove();
        assertThat(apply(piece)).isEqualTo(APPLIED);
        if (random.nextInt(8) == 0) {
            assertThat(apply(piece)).isEqualTo(new Result.AlreadyApplied());
        }
        if (piece.isLast()) {
            run.version = piece.to().seq();
            run.rows.putAll(run.afterStep);
            if (run.equals(holder)) {
                show(run);
            }
        }
    }

    /** A streamed step takes away a row that isn't there, and its last piece makes up for that. */
    private void planAStep(Run run) {
        List<ViewDelta> deltas = new ArrayList<>();
        run.afterStep = new TreeMap<>();
        run.rows.forEach((view, before) -> {
            Map<Long, Long> after = random.nextBoolean() ? before : changed(before);
            run.afterStep.put(view, after);
            deltas.addAll(deltasOf(view, minus(after, before)));
        });
        Moment to = at(run.version + 1 + random.nextInt(3));
        if (random.nextInt(3) > 0) {
            run.unsent.add(new Command.Apply(run.token, run.version, to, false, 0, 1, deltas));
            return;
        }
        long view = ids()[ids().length - 1];
        deltas.addAll(0, deltasOf(view, Map.of(-5L, -1L)));
        deltas.addAll(deltasOf(view, Map.of(-5L, 1L)));
        for (int index = 0; index < deltas.size(); index++) {
            int count = index == deltas.size() - 1 ? deltas.size() : Command.Apply.UNCOUNTED;
            run.unsent.add(new Command.Apply(
                    run.token, run.version, to, false, index, count, List.of(deltas.get(index)), true));
        }
    }

    private Map<Long, Long> changed(Map<Long, Long> rows) {
        Map<Long, Long> next = new TreeMap<>(rows);
        for (int changes = random.nextInt(10) == 0 ? 300 : 5; changes > 0; changes--) {
            next.put(random.nextLong(300), random.nextLong(3));
        }
        next.values().removeIf(count -> count == 0);
        return next;
    }

    private void net() {
        List<Difference.Netting> jobs = shard.forks().all().stream()
                .flatMap(fork -> fork.differences().stream())
                .map(Difference::startNetting)
                .toList();
        if (random.nextBoolean()) {
            sendAPiece(holder);
            switchOver();
        }
        for (Difference.Netting job : jobs) {
            job.compute();
            job.finish(random.nextBoolean() ? 0 : Long.MAX_VALUE);
        }
    }

    private void restart() {
        ShardCheckpoint checkpoint = new ShardCheckpoint(shard);
        ShardLoader loader = new ShardLoader(LIMITS, NOBODY);
        for (byte[] piece = checkpoint.nextPiece(); piece != null; piece = checkpoint.nextPiece()) {
            loader.accept(piece);
        }
        shard = loader.shard();
    }

    private void show(Run run) {
        shown.forEach((view, past) -> past.put(run.version, run.rows.get(view)));
    }

    private void check() {
        shown.forEach((id, past) -> {
            StoredView view = shard.directory().find(id);
            Map<Long, Long> rows = past.lastEntry().getValue();
            assertThat(view.version()).isEqualTo(past.lastKey());
            assertThat(sum(view.snapshot().toList())).isEqualTo(rows);
            assertThat(view.fork() != null).isEqualTo(shadow != null);
            if (shadow != null && shadow.unsent.isEmpty()) {
                assertThat(sum(view.forkedDifference().snapshot().toList()))
                        .isEqualTo(minus(shadow.rows.get(id), rows));
            }
            long earlier = past.floorKey(Math.max(1, past.lastKey() - random.nextInt(12)));
            if (earlier < past.lastKey()) {
                List<Transition> path = view.lineage().backTo(at -> at.seq() == earlier, at -> at.seq() < earlier);
                assertThat(sum(path.stream()
                                .flatMap(each -> each.step().changesOf(id).stream())
                                .toList()))
                        .isEqualTo(minus(rows, past.get(earlier)));
            }
        });
    }

    private Result apply(Command command) {
        return shard.apply(LogEntry.decode(LogEntry.encode(command)));
    }

    private static Moment at(long seq) {
        return new Moment(seq, seq, seq, Frontier.of("s", seq));
    }

    private static List<ViewDelta> deltasOf(long view, Map<Long, Long> rows) {
        RowBatch.Builder batch = RowBatch.builder();
        rows.forEach((row, count) -> batch.add(count, new RowBuilder().addWord(row)));
        return rows.isEmpty() ? List.of() : List.of(new ViewDelta(view, batch.build()));
    }

    private static Map<Long, Long> minus(Map<Long, Long> rows, Map<Long, Long> less) {
        Map<Long, Long> rest = new TreeMap<>(rows);
        less.forEach((row, count) -> rest.merge(row, -count, Long::sum));
        rest.values().removeIf(count -> count == 0);
        return rest;
    }

    private static Map<Long, Long> sum(List<RowBatch> batches) {
        Map<Long, Long> sum = new TreeMap<>();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                sum.merge(new RowReader().wrap(row).word(0), row.diff(), Long::sum);
            }
        }
        return minus(sum, Map.of());
    }
}
