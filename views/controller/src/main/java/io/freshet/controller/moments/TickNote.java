package io.freshet.controller.moments;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.runtime.Env;
import io.freshet.runtime.Uptime;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that says what the {@link TickClock} showed at some uptime of this machine. Until the machine boots again, it
 * tells how long the voters were down without a look at any wall clock. So it need not survive a loss of power.
 */
final class TickNote {
    private static final Logger LOG = LoggerFactory.getLogger(TickNote.class);
    private static final String PATH = "clock";
    private static final Pattern LINE = Pattern.compile("(\\S+) (\\d{1,18}) (\\d{1,18})\n");
    private static final int MAX_BYTES = 200;
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final long TOLERANCE_MICROS = 500_000;

    private final Env env;
    private final TickClock ticks;

    /** The tick less the uptime, as last written. */
    private OptionalLong notedMicros = OptionalLong.empty();

    private boolean isWriting;

    private TickNote(Env env, TickClock ticks) {
        this.env = env;
        this.ticks = ticks;
    }

    /** Tells the clock what an earlier process noted, and keeps the note true from now on. */
    static void keep(Env env, TickClock ticks) {
        TickNote note = new TickNote(env, ticks);
        env.uptime().flatMap(note::recall).ifPresent(ticks::recall);
        env.every(PERIOD, note::renew);
    }

    private Optional<Long> recall(Uptime now) {
        if (!env.disk().exists(PATH)) {
            return Optional.empty();
        }
        try (DiskFile file = env.disk().open(PATH)) {
            Matcher line = LINE.matcher(new String(file.read(0, MAX_BYTES), US_ASCII));
            if (!line.matches() || !line.group(1).equals(now.boot())) {
                return Optional.empty();
            }
            long elapsed = now.micros() - Long.parseLong(line.group(2));
            return elapsed < 0 ? Optional.empty() : Optional.of(Long.parseLong(line.group(3)) + elapsed);
        }
    }

    /** The next process would take a guess for a measurement. */
    private void renew() {
        if (ticks.isSet() && !ticks.isGuess() && !isWriting) {
            env.uptime().ifPresent(this::renew);
        }
    }

    private void renew(Uptime now) {
        long tick = ticks.micros();
        if (notedMicros.isEmpty() || Math.abs(tick - now.micros() - notedMicros.getAsLong()) > TOLERANCE_MICROS) {
            notedMicros = OptionalLong.of(tick - now.micros());
            isWriting = true;
            env.offload(() -> write(now.boot() + " " + now.micros() + " " + tick + "\n"), () -> isWriting = false);
        }
    }

    private void write(String line) {
        try (DiskFile file = env.disk().open(PATH)) {
            file.truncate(0);
            file.write(0, US_ASCII.encode(line));
        } catch (DiskException e) {
            LOG.warn("The next start will have only wall clocks to tell how long the outage was: {}", e.getMessage());
        }
    }
}
