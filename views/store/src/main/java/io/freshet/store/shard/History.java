package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.protocol.FencingToken;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every kept step of a shard, oldest first, and the limits on them. Age is measured between the moments' ticks, because
 * their times leap when two of the controller's clocks do.
 */
public final class History {
    private static final int SAVED_FRACTION = 4;

    private final Limits limits;
    private final Long2ObjectLinkedOpenHashMap<Kept> kept = new Long2ObjectLinkedOpenHashMap<>();
    private final Deque<AppliedStep> withDifferences = new ArrayDeque<>();
    private long byteSize;
    private long newestMicros;
    private long evicted;

    /** The number of the first step that a checkpoint has yet to finish with. Only one is written at a time. */
    private long firstBeingSaved = Long.MAX_VALUE;

    /**
     * How much history a voter keeps.
     *
     * @param minAge steps this young are kept beyond {@code maxBytes}, so that a burst doesn't strand every follower
     * @param maxStepBytes the most that one step counts for, since the rest of it is in files. Twice this is all that a burst may add.
     */
    public record Limits(long maxBytes, Duration maxAge, Duration minAge, long maxStepBytes) {

        public static Limits of(ClusterConfig config) {
            return new Limits(
                    config.get(ClusterSetting.STORE_HISTORY_BYTES),
                    config.get(ClusterSetting.STORE_HISTORY),
                    config.get(ClusterSetting.STORE_LEAST_HISTORY),
                    config.get(ClusterSetting.STORE_STEP_BYTES));
        }
    }

    /** The steps for a checkpoint, and for each timeline where the last step that it leaves out ended. */
    record Saved(List<AppliedStep> steps, Map<FencingToken, Moment> leftOut) {}

    private record Kept(Timeline timeline, AppliedStep step) {}

    History(Limits limits) {
        this.limits = limits;
    }

    public long byteSize() {
        return byteSize;
    }

    public long maxStepBytes() {
        return limits.maxStepBytes;
    }

    void append(Timeline timeline, AppliedStep step) {
        timeline.append(step);
        kept.put(evicted + kept.size(), new Kept(timeline, step));
        byteSize += weightOf(step);
        if (step.hasDifferences()) {
            withDifferences.addLast(step);
        }
        newestMicros = Math.max(newestMicros, step.moment().tickMicros());
        while (kept.size() > 1 && isExpired(kept.get(evicted).step)) {
            AppliedStep oldest = kept.remove(evicted++).timeline.evictOldest();
            byteSize -= weightOf(oldest);
            if (oldest.equals(withDifferences.peekFirst())) {
                withDifferences.removeFirst();
            }
        }
    }

    Stream<Difference> differences() {
        return withDifferences.stream().flatMap(step -> step.differences().values().stream());
    }

    void keepDifferencesOf(LongPredicate views) {
        withDifferences.forEach(step -> step.keepDifferencesOf(views));
    }

    private long weightOf(AppliedStep step) {
        return step.repeats() ? Math.min(step.byteSize(), limits.maxStepBytes) : step.byteSize();
    }

    /**
     * Divides the steps into the newest, which a checkpoint holds, and the rest. The log between two checkpoints grows as
     * long as one of them, so saving every step would make a restart replay several times as much. A step
     * that would not fit the heap is left out too, with the earlier ones of its lease.
     */
    Saved save() {
        List<AppliedStep> steps = kept.values().stream().map(Kept::step).toList();
        Map<FencingToken, Moment> leftOut = new HashMap<>();
        int first = 0;
        for (long bytes = byteSize; first < steps.size() && bytes > limits.maxBytes / SAVED_FRACTION; first++) {
            AppliedStep step = steps.get(first);
            if (!isOlderThan(step, limits.minAge)) {
                break;
            }
            leftOut.put(step.token(), step.moment());
            bytes -= weightOf(step);
        }
        for (AppliedStep step : steps.subList(first, steps.size())) {
            if (step.byteSize() > weightOf(step)) {
                leftOut.put(step.token(), step.moment());
            }
        }
        firstBeingSaved = evicted + first;
        return new Saved(
                steps.subList(first, steps.size()).stream()
                        .filter(step -> !isLeftOut(step, leftOut))
                        .toList(),
                leftOut);
    }

    private static boolean isLeftOut(AppliedStep step, Map<FencingToken, Moment> leftOut) {
        Moment last = leftOut.get(step.token());
        return last != null && step.moment().seq() <= last.seq();
    }

    /** The checkpoint will read no more of its steps. */
    void onSaved() {
        firstBeingSaved = Long.MAX_VALUE;
    }

    boolean isSavingAnyBefore(long number) {
        return firstBeingSaved < number;
    }

    long maxBytes() {
        return limits.maxBytes;
    }

    /** How many steps have gone. Steps are numbered from 0 as they come, so this is the number of the oldest. */
    long evicted() {
        return evicted;
    }

    /** The step with this number, if it is kept and has the age. */
    @Nullable
    AppliedStep ifOlderThan(Duration age, long number) {
        Kept found = kept.get(number);
        return found != null && isOlderThan(found.step, age) ? found.step : null;
    }

    private boolean isExpired(AppliedStep step) {
        return byteSize - limits.maxBytes > 2 * limits.maxStepBytes
                || isOlderThan(step, byteSize > limits.maxBytes ? limits.minAge : limits.maxAge);
    }

    private boolean isOlderThan(AppliedStep step, Duration age) {
        return newestMicros - step.moment().tickMicros() >= TimeUnit.MICROSECONDS.convert(age);
    }
}
