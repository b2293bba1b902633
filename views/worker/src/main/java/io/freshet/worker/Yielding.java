package io.freshet.worker;

import io.freshet.core.Moment;
import io.freshet.source.SourceChanges;
import java.util.function.Consumer;

/** The big step that a run leaves to its group's shadow, from when it is told to until it has made up for it. */
final class Yielding {
    private final Runnable onLifted;
    private long leftAt;
    private long stopMicros = Long.MAX_VALUE;
    private long midnightAt;
    private Consumer<Moment> onStop = _ -> {};

    Yielding(Runnable onLifted) {
        this.onLifted = onLifted;
    }

    /** The step to this moment has a seal that the shadow is expected to publish. */
    void leave(Moment step) {
        leftAt = step.seq();
    }

    /** The version of the last step that was left. */
    long leftAt() {
        return leftAt;
    }

    /** See {@link Lead#stopAt}. */
    SourceChanges.Stop stopAt(long nowMicros, Moment released, Consumer<Moment> onMet) {
        stopMicros = released.nowMicros() < nowMicros ? nowMicros : Long.MAX_VALUE;
        onStop = onMet;
        return () -> {
            stopMicros = stopMicros == nowMicros ? Long.MAX_VALUE : stopMicros;
            onLifted.run();
        };
    }

    boolean awaitsMidnight(long computed) {
        return stopMicros < Long.MAX_VALUE || computed < midnightAt;
    }

    /** The furthest version before the time that it is to stop at. */
    long limit(Timetable timetable) {
        Moment met = stopMicros == Long.MAX_VALUE
                ? null
                : timetable.firstFrom(stopMicros).orElse(null);
        if (met == null) {
            return Long.MAX_VALUE;
        }
        midnightAt = met.seq();
        onStop.accept(met);
        return met.seq() - 1;
    }
}
