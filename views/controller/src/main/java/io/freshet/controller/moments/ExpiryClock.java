package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One voter's copy of the time that has surely come. Once set, it gains what monotonic clocks and uptimes measure, and looks at
 * no wall clock. The leader logs {@link Mark}s of it, so that an outage which nothing measured makes it late, and never early.
 */
public final class ExpiryClock {
    /**
     * The clock has shown this.
     *
     * @param era what it was last set to. Only readings of one era can be compared.
     */
    public record Mark(long era, long micros) {}

    private final Env env;
    private final LongSupplier sleptMicros;
    private final ClockNote note;

    /** What an earlier process noted, less {@link #localMicros}. */
    private final ClockNote.@Nullable Reading recalled;

    /** 0 until it is set. */
    private long era;

    private long offsetMicros;

    ExpiryClock(Env env, LongSupplier sleptMicros) {
        this.env = env;
        this.sleptMicros = sleptMicros;
        this.note = new ClockNote(env, "expiry-clock");
        this.recalled = note.recall()
                .map(noted -> new ClockNote.Reading(noted.micros() - localMicros(), noted.era()))
                .orElse(null);
    }

    long micros() {
        return offsetMicros + localMicros();
    }

    Mark mark() {
        return new Mark(era, micros());
    }

    /** Begins an era at this time. */
    void set(long micros) {
        enter(Math.max(micros, 1));
        offsetMicros = micros - localMicros();
    }

    void advance(long micros) {
        offsetMicros += micros;
    }

    /** The log has this mark, from who knows how long ago. */
    public void passed(Mark mark) {
        long logged = mark.micros() - localMicros();
        offsetMicros = mark.era() == era ? Math.max(offsetMicros, logged) : logged;
        enter(mark.era());
        if (recalled != null && recalled.era() == era) {
            offsetMicros = Math.max(offsetMicros, recalled.micros());
        }
    }

    private void enter(long next) {
        if (era == 0) {
            note.keep(() -> Optional.of(new ClockNote.Reading(micros(), era)));
        }
        era = next;
    }

    private long localMicros() {
        return env.nanoTime() / 1000 + sleptMicros.getAsLong();
    }
}
