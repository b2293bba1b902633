package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A source that commits all the time, at the far end of a link with random delay. */
final class FakeSource implements SourceProbe {
    private final Env env;
    /** When each position was acknowledged. */
    private final List<Long> acknowledgedAt = new ArrayList<>(List.of(Long.MIN_VALUE));

    private int holds;
    Duration longestDelay = Duration.ofMillis(1);
    boolean cutOff;
    boolean honoursHolds = true;
    boolean stopsCommits;
    long commitsHeld;
    long transactionRate;

    /** It has no hold, and says so. */
    boolean isBare;

    boolean canBeTheInstant;

    FakeSource(Env env) {
        this.env = env;
        commitLater();
    }

    long head() {
        return acknowledgedAt.size() - 1L;
    }

    /** The first instant at which this was the head. */
    long from(long position) {
        return acknowledgedAt.get((int) position);
    }

    /** The first instant at which it no longer was. */
    long until(long position) {
        return position < head() ? from(position + 1) : Long.MAX_VALUE;
    }

    private void commitLater() {
        env.schedule(Duration.ofNanos(env.random().nextLong(1, 1_000_000)), () -> {
            if (holds > 0 && honoursHolds) {
                commitsHeld++;
            } else {
                acknowledgedAt.add(env.nanoTime());
            }
            commitLater();
        });
    }

    private void travel(Runnable arrival) {
        if (!cutOff) {
            env.schedule(Duration.ofNanos(env.random().nextLong(1, longestDelay.toNanos())), arrival);
        }
    }

    @Override
    public SourceProbe.Attempt begin(Duration hold, LongConsumer position) {
        return new SourceProbe.Attempt() {
            private long read;
            private boolean holding;
            private boolean abandoned;

            {
                travel(() -> {
                    read = head();
                    holding = !isBare && (!stopsCommits || !hold.isZero());
                    holds += holding ? 1 : 0;
                    env.schedule(hold, this::release);
                    answer(() -> position.accept(read));
                });
            }

            @Override
            public void confirm(Consumer<Verdict> verdict) {
                travel(() -> {
                    boolean same = head() == read;
                    release();
                    Verdict found = isBare && !same ? new Verdict.MovedTo(head()) : Verdict.of(same);
                    answer(() -> verdict.accept(found));
                });
            }

            @Override
            public void confirmAsTheInstant(Consumer<Verdict> verdict) {
                answer(() -> verdict.accept(new Verdict.Stood()));
            }

            @Override
            public void abandon() {
                abandoned = true;
                travel(this::release);
            }

            private void answer(Runnable callback) {
                travel(() -> {
                    if (!abandoned) {
                        callback.run();
                    }
                });
            }

            private void release() {
                if (holding) {
                    holding = false;
                    holds--;
                }
            }
        };
    }

    @Override
    public void summarize(Duration timeout, Consumer<Optional<Summary>> callback) {
        callback.accept(Optional.empty());
    }

    @Override
    public boolean holdStopsCommits() {
        return stopsCommits;
    }

    @Override
    public long transactionRate() {
        return transactionRate;
    }

    @Override
    public boolean canBeTheInstant() {
        return canBeTheInstant;
    }

    @Override
    public @Nullable String remedy() {
        return isBare ? "install a hold" : null;
    }

    @Override
    public boolean isResponsive() {
        return true;
    }

    @Override
    public void close() {}
}
