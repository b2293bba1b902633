package io.freshet.controller.moments;

import io.freshet.core.Frontier;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One try at a real moment. Round one reads each source's position and holds its acknowledgements. Round two starts
 * only when round one has ended everywhere, and asks whether the source has moved. Every source that says no stood at
 * its position at the instant between the rounds, so together they are a real moment, whatever the others did.
 *
 * <p>Round one goes in waves, the slow sources first, so that the prompt ones are held only briefly.
 */
final class Attempt {
    /** Sources that are asked together, and left out if they take longer than {@code patience}. */
    record Wave(List<Source> sources, Duration patience) {}

    interface Listener {
        /** Every source has answered round one or been left out, and none has been asked round two. */
        void onInstant();

        /** The positions were real. It may be called again, with more sources, if some confirm late. */
        void onMoment(Frontier frontier);

        /** The attempt no longer holds any source, and has waited for round two as long as is worth it. */
        void onSettled();
    }

    /** A source may confirm this late and still be logged. */
    private static final Duration LAST_WORD = Duration.ofSeconds(2);

    private final Env env;
    private final List<Wave> waves;
    private final Duration confirmPatience;
    private final Listener listener;
    private final Map<Source, SourceProbe.Attempt> parts = new LinkedHashMap<>();
    private final Map<Source, Long> positions = new LinkedHashMap<>();
    private final Map<String, Long> confirmed = new TreeMap<>();
    private @Nullable Timer deadline;
    private int unconfirmed;
    private int reported;
    private boolean settled;

    Attempt(Env env, List<Wave> waves, Duration confirmPatience, Listener listener) {
        this.env = env;
        this.waves = new ArrayList<>(waves);
        this.confirmPatience = confirmPatience;
        this.listener = listener;
    }

    void start() {
        if (waves.isEmpty()) {
            beginRoundTwo();
            return;
        }
        Wave wave = waves.getFirst();
        // The hold only has to outlast round one; the same again allows for round two's journey.
        Duration hold = waves.stream()
                .map(Wave::patience)
                .reduce(Duration.ZERO, Duration::plus)
                .multipliedBy(2);
        long askedAt = env.nanoTime();
        for (Source source : wave.sources()) {
            parts.put(source, source.probe().begin(hold, position -> {
                source.answered(Duration.ofNanos(env.nanoTime() - askedAt));
                positions.put(source, position);
                if (positions.keySet().containsAll(wave.sources())) {
                    endWave();
                }
            }));
        }
        await(wave.sources().isEmpty() ? Duration.ZERO : wave.patience(), this::endWave);
    }

    private void endWave() {
        Wave wave = waves.removeFirst();
        for (Source source : wave.sources()) {
            if (!positions.containsKey(source)) {
                source.missed(wave.patience());
                // Its answer must not count if it comes after round two has begun.
                abandon(source);
            }
        }
        start();
    }

    private void beginRoundTwo() {
        listener.onInstant();
        unconfirmed = parts.size();
        await(parts.isEmpty() ? Duration.ZERO : confirmPatience, () -> {
            report();
            await(LAST_WORD, () -> List.copyOf(parts.keySet()).forEach(this::abandon));
        });
        parts.forEach((source, part) -> part.confirm(stillTheHead -> {
            if (stillTheHead) {
                confirmed.put(source.name(), positions.get(source));
            }
            if (--unconfirmed == 0) {
                cancelDeadline();
                report();
            }
        }));
    }

    private void report() {
        if (!settled || confirmed.size() > reported) {
            reported = confirmed.size();
            listener.onMoment(Frontier.of(confirmed));
        }
        if (!settled) {
            settled = true;
            listener.onSettled();
        }
    }

    private void abandon(Source source) {
        SourceProbe.Attempt part = parts.remove(source);
        if (part != null) {
            part.abandon();
        }
    }

    private void await(Duration patience, Runnable giveUp) {
        cancelDeadline();
        deadline = env.schedule(patience, giveUp);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel();
        }
    }
}
