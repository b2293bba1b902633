package io.freshet.mirror.delivery;

import io.freshet.core.Heap;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.Vector;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.mirror.contents.Filter;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The topics of one view whose filters have overspent its {@link WasteBudget}. They are served in rounds on another thread, with a rest
 * after each. A round first adds up the steps that have gathered, so however far behind it is, it tests at most twice the view's rows.
 */
final class SlowLane {
    private static final long LEAST_REST_NANOS = Duration.ofMillis(250).toNanos();

    /** So the lane takes a quarter of a core at most. */
    private static final int REST_TO_WORK = 3;

    /** Beyond this, in steps that wait or in a round's results, subscribers resume from history instead. */
    private static final long MOST_BYTES = Heap.BYTES / 64;

    private final Env env;
    private final WasteBudget budget;
    private final Set<Topic> topics = new LinkedHashSet<>();

    /** The steps since the last round began, cut wherever topics came in. A topic needs its own stretch and all later ones. */
    private List<Stretch> stretches = new ArrayList<>();

    private @Nullable Moment latest;
    private long bytes;
    private long tests;
    private long gatheringSinceNanos;
    private boolean isRunning;

    private record Stretch(List<Topic> newcomers, List<RowBatch> rows) {}

    /** What one round has found for one topic. */
    private static final class Finding {
        final Topic topic;
        final List<RowBatch> rows = new ArrayList<>();

        @Nullable
        SqlError failure;

        boolean isTooBig;

        Finding(Topic topic) {
            this.topic = topic;
        }
    }

    SlowLane(Env env, WasteBudget budget) {
        this.env = env;
        this.budget = budget;
    }

    List<Topic> topics() {
        return List.copyOf(topics);
    }

    boolean isEmpty() {
        return topics.isEmpty();
    }

    void remove(Topic topic) {
        topics.remove(topic);
    }

    /** Takes a whole step, and the topics that have had all before it and none of it. */
    void onStep(List<Topic> newcomers, List<RowBatch> changes, Moment moment) {
        topics.addAll(newcomers);
        if (topics.isEmpty()) {
            return;
        }
        if (!newcomers.isEmpty() || stretches.isEmpty()) {
            stretches.add(new Stretch(new ArrayList<>(newcomers), new ArrayList<>()));
        }
        latest = moment;
        for (RowBatch rows : changes) {
            stretches.getLast().rows.add(rows);
            bytes += rows.byteSize();
            tests += rows.size() + WasteBudget.TESTS_A_BATCH;
        }
        if (bytes > MOST_BYTES) {
            release();
        } else if (!isRunning) {
            isRunning = true;
            gatheringSinceNanos = env.nanoTime();
            env.schedule(Duration.ofNanos(LEAST_REST_NANOS), this::beginRound);
        }
    }

    /** Has every subscriber ask afresh for what it lacks. */
    void release() {
        topics().forEach(Topic::rejoin);
        var _ = takeStretches();
    }

    private List<Stretch> takeStretches() {
        List<Stretch> taken = stretches;
        stretches = new ArrayList<>();
        bytes = 0;
        tests = 0;
        return taken;
    }

    private void beginRound() {
        long start = env.nanoTime();
        long testsASecond = 1 + tests * 1_000_000_000 / Math.max(1, start - gatheringSinceNanos);
        List<Stretch> taken = takeStretches();
        Moment reached = latest;
        isRunning = reached != null && !topics.isEmpty();
        if (reached == null || !isRunning) {
            return;
        }
        gatheringSinceNanos = start;
        stretches.add(new Stretch(topics(), new ArrayList<>()));
        env.offloadBulk(() -> test(taken), findings -> {
            findings.forEach(finding -> publish(finding, reached));
            promote(testsASecond);
            long rest = Math.max(LEAST_REST_NANOS, REST_TO_WORK * (env.nanoTime() - start));
            env.schedule(Duration.ofNanos(rest), this::beginRound);
        });
    }

    private static List<Finding> test(List<Stretch> stretches) {
        List<Finding> findings = new ArrayList<>();
        long room = MOST_BYTES;
        for (Stretch stretch : stretches) {
            stretch.newcomers.forEach(topic -> findings.add(new Finding(topic)));
            for (RowBatch sum : findings.isEmpty() ? List.<RowBatch>of() : RowSum.of(stretch.rows)) {
                RowBatch rows = ErrorRows.without(sum);
                Vector[] columns = findings.getFirst().topic.filter().decode(rows);
                for (Finding finding : findings) {
                    room -= test(finding, rows, columns, room);
                }
            }
        }
        for (Finding finding : findings) {
            List<RowBatch> sum = RowSum.of(finding.rows);
            finding.rows.clear();
            finding.rows.addAll(sum);
        }
        return findings;
    }

    /** Returns how many bytes it has kept. */
    private static long test(Finding finding, RowBatch rows, Vector[] columns, long room) {
        if (finding.failure != null || finding.isTooBig || finding.topic.isDeserted()) {
            return 0;
        }
        Filter filter = finding.topic.filter();
        try {
            RowBatch passed = Effort.until(
                    finding.topic::checkWanted,
                    () -> filter.keyColumns().isEmpty() ? filter.applyResidual(rows, columns) : filter.apply(rows));
            finding.isTooBig = passed.byteSize() > room;
            if (!finding.isTooBig && !passed.isEmpty()) {
                finding.rows.add(passed);
                return passed.byteSize();
            }
        } catch (SqlException e) {
            finding.failure = e.error();
        }
        return 0;
    }

    private void publish(Finding finding, Moment reached) {
        if (finding.failure != null) {
            finding.topic.end(finding.failure);
        } else if (finding.isTooBig) {
            finding.topic.rejoin();
        } else {
            Mailbox.Entry entry = Batches.byteSize(finding.rows) == 0
                    ? null
                    : Mailbox.Entry.of(new Update(reached, List.copyOf(finding.rows)));
            List.copyOf(finding.topic.subscribers()).forEach(subscriber -> subscriber.catchUp(entry, reached));
        }
    }

    /** Sends back as many topics as would take a quarter of the budget. */
    private void promote(long testsASecond) {
        budget.refill(env.nanoTime());
        if (budget.hasSpare()) {
            topics().stream()
                    .limit(WasteBudget.TESTS_A_SECOND / 4 / testsASecond)
                    .forEach(Topic::rejoin);
        }
    }
}
