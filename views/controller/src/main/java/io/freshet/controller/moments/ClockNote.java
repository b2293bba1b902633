package io.freshet.controller.moments;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.runtime.Env;
import io.freshet.runtime.Uptime;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that says what a clock showed at some uptime of this machine. Until the machine boots again, it tells how long
 * the voters were down without a look at any wall clock. So it need not survive a loss of power.
 */
final class ClockNote {
    private static final Logger LOG = LoggerFactory.getLogger(ClockNote.class);
    private static final Pattern LINE = Pattern.compile("(\\S+) (\\d{1,18}) (\\d{1,18})(?: (\\d{1,18}))?\n");
    private static final int MAX_BYTES = 200;
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final long TOLERANCE_MICROS = 500_000;

    /** @param era tells apart the settings of a clock that can be set anew, and is 0 for any other */
    record Reading(long micros, long era) {}

    private final Env env;
    private final String path;

    /** What was last written, less the uptime. */
    private @Nullable Reading noted;

    private boolean isWriting;

    ClockNote(Env env, String path) {
        this.env = env;
        this.path = path;
    }

    /** What the clock would show now, by an earlier process's note. */
    Optional<Reading> recall() {
        return env.uptime().flatMap(this::recall);
    }

    /** Keeps the note true from now on, whenever the clock gives a reading. */
    void keep(Supplier<Optional<Reading>> clock) {
        env.every(PERIOD, () -> clock.get().ifPresent(reading -> env.uptime().ifPresent(now -> renew(reading, now))));
    }

    private Optional<Reading> recall(Uptime now) {
        if (!env.disk().exists(path)) {
            return Optional.empty();
        }
        try (DiskFile file = env.disk().open(path)) {
            Matcher line = LINE.matcher(new String(file.read(0, MAX_BYTES), US_ASCII));
            if (!line.matches() || !line.group(1).equals(now.boot())) {
                return Optional.empty();
            }
            long elapsed = now.micros() - Long.parseLong(line.group(2));
            long era = line.group(4) == null ? 0 : Long.parseLong(line.group(4));
            return elapsed < 0
                    ? Optional.empty()
                    : Optional.of(new Reading(Long.parseLong(line.group(3)) + elapsed, era));
        }
    }

    private void renew(Reading reading, Uptime now) {
        long offset = reading.micros() - now.micros();
        boolean isTrue =
                noted != null && noted.era() == reading.era() && Math.abs(offset - noted.micros()) <= TOLERANCE_MICROS;
        if (!isTrue && !isWriting) {
            noted = new Reading(offset, reading.era());
            isWriting = true;
            String line = now.boot() + " " + now.micros() + " " + reading.micros()
                    + (reading.era() == 0 ? "" : " " + reading.era());
            env.offload(() -> write(line + "\n"), () -> isWriting = false);
        }
    }

    private void write(String line) {
        try (DiskFile file = env.disk().open(path)) {
            file.truncate(0);
            file.write(0, US_ASCII.encode(line));
        } catch (DiskException e) {
            LOG.warn("The next start will have only wall clocks to tell how long the outage was: {}", e.getMessage());
        }
    }
}
