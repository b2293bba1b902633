package io.freshet.controller.moments;

import io.freshet.core.Frontier;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import io.freshet.source.SourceProbe.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One try at a real moment. Round one reads each source's position and holds its acknowledgements. Round two starts
 * only when round one has ended everywhere, and asks whether the source has moved. Every source that says no stood at
 * its position at the instant between the rounds, so together they are a real moment, whatever the others did.
 *
 * <p>Round one goes in waves, the slow sources first, so that the prompt ones are held only briefly.
 *
 * <p>Among many sources some primary is nearly always paused, and holding the others for it would delay every commit. So there each tells
 * of every position that it acknowledges, and the last that it told stands in for an answer that is late. It acknowledges nothing while it is
 * paused, and reads round two first when it wakes. So it makes the moment late, and doesn't spoil it.
 */
final class Attempt {
    /**
     * Sources that are asked together, and left out if they take longer than {@code patience}.
     *
     * @param isInstant whether it is the last, and its one source's reading is {@linkplain SourceProbe#canBeTheInstant the instant}
     * @param isThorough whether no told position stands in for an answer until the patience has run out
     */
    record Wave(List<Source> sources, Duration patience, boolean isInstant, boolean isThorough) {
        Wave(List<Source> sources, Duration patience, boolean isInstant) {
            this(sources, patience, isInstant, false);
        }

        Wave(List<Source> sources, Duration patience) {
            this(sources, patience, false);
        }
    }

    interface Listener {
        /** Every source has answered round one or been left out, and none has been asked round two. */
        void onInstant();

        /** The positions were real. It may be called again: with more sources, or with one that had moved. */
        void onMoment(Frontier frontier);

        /** The attempt held nothing, and has probably failed. True gives it up for another, and nothing more is called. */
        boolean tryAgain();

        /** The attempt no longer holds any source, and has waited for round two as long as is worth it. */
        void onSettled();
    }

    /** With no more sources than this, pauses are too rare to be worth a message for each of their entries. */
    static final int FEW = 6;

    /** Beyond twice the round trip, how long round one waits for a source that tells of its positions. */
    private static final Duration SLACK = Duration.ofMillis(1);

    /** A source may answer round two this late and still be logged. */
    private static final Duration LAST_WORD = Duration.ofSeconds(2);
    /** How long the sources that have confirmed wait for those whose verdicts are deferred. */
    private static final Duration GRACE = Duration.ofMillis(40);

    private final Env env;
    private final List<Wave> waves;
    private final List<Source> instant;
    private final Duration confirmPatience;
    private final boolean resting;
    private final boolean isWide;
    private final Listener listener;
    private final Map<Source, SourceProbe.Attempt> parts = new LinkedHashMap<>();
    private final Map<Source, Long> positions = new LinkedHashMap<>();
    private final Set<Source> unanswered = new LinkedHashSet<>();
    private final Map<Source, Verdict.Deferred> deferred = new LinkedHashMap<>();
    private final Map<String, Long> confirmed = new TreeMap<>();
    private @Nullable Timer deadline;
    private int reported = -1;
    private boolean settled;

    /** @param resting whether sources whose commits a hold would stop are only to be read */
    Attempt(Env env, List<Wave> waves, Duration confirmPatience, boolean resting, Listener listener) {
        this.resting = resting;
        this.isWide = waves.stream().mapToInt(wave -> wave.sources().size()).sum() > FEW;
        this.env = env;
        this.waves = new ArrayList<>(waves);
        this.instant = waves.stream()
                .filter(Wave::isInstant)
                .flatMap(wave -> wave.sources().stream())
                .toList();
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
            if (isWide) {
                source.probe().watchHead();
            }
            parts.put(
                    source,
                    source.probe()
                            .begin(
                                    (resting || wave.isInstant())
                                                    && source.probe().holdStopsCommits()
                                            ? Duration.ZERO
                                            : hold,
                                    position -> {
                                        source.answered(Duration.ofNanos(env.nanoTime() - askedAt));
                                        positions.put(source, position);
                                        if (positions.keySet().containsAll(wave.sources())) {
                                            endWave();
                                        }
                                    }));
        }
        long roundTripNanos =
                wave.sources().stream().mapToLong(Source::roundTripNanos).max().orElse(0);
        Duration brief = SLACK.plusNanos(2 * roundTripNanos);
        if (wave.sources().isEmpty()) {
            await(Duration.ZERO, this::endWave);
        } else if (isWide && !wave.isThorough() && brief.compareTo(wave.patience()) < 0) {
            await(brief, () -> doWithoutAnswers(wave, wave.patience().minus(brief)));
        } else {
            await(wave.patience(), isWide ? () -> doWithoutAnswers(wave, Duration.ZERO) : this::endWave);
        }
    }

    private void doWithoutAnswers(Wave wave, Duration patienceLeft) {
        for (Source source : wave.sources()) {
            SourceProbe.Attempt part = parts.get(source);
            if (part != null && !positions.containsKey(source)) {
                source.doWithoutAnswer(part).ifPresent(position -> positions.put(source, position));
            }
        }
        if (patienceLeft.isZero() || positions.keySet().containsAll(wave.sources())) {
            endWave();
        } else {
            await(patienceLeft, this::endWave);
        }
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
        unanswered.addAll(parts.keySet());
        await(parts.isEmpty() ? Duration.ZERO : confirmPatience, () -> {
            report();
            settle();
            await(LAST_WORD, () -> unanswered.forEach(this::abandon));
        });
        parts.forEach((source, part) -> {
            if (instant.contains(source)) {
                part.confirmAsTheInstant(verdict -> onVerdict(source, verdict));
            } else {
                part.confirm(verdict -> onVerdict(source, verdict));
            }
        });
    }

    private void onVerdict(Source source, Verdict verdict) {
        unanswered.remove(source);
        deferred.remove(source);
        switch (verdict) {
            case Verdict.Stood _ -> confirmed.put(source.name(), positions.get(source));
            case Verdict.Moved _ -> {}
            case Verdict.MovedTo(long position) -> report(Map.of(source.name(), position));
            case Verdict.Deferred later -> deferred.put(source, later);
            case Verdict.StoodAt(long position) -> confirmed.put(source.name(), position);
        }
        if (reported >= 0 || (unanswered.isEmpty() && deferred.isEmpty())) {
            report();
        }
        if (!unanswered.isEmpty()) {
            return;
        }
        if (deferred.isEmpty()) {
            cancelDeadline();
            settle();
        } else if (!settled && isCheapAndDoubtful() && listener.tryAgain()) {
            cancelDeadline();
            List.copyOf(parts.keySet()).forEach(this::abandon);
        } else if (!settled) {
            await(GRACE, this::report);
            settle();
        }
    }

    /** Reading twice succeeds by luck, so it is worth repeating as long as that delays nobody's commits. */
    private boolean isCheapAndDoubtful() {
        return parts.size() > 1
                && resting
                && deferred.size() == parts.size()
                && deferred.values().stream().noneMatch(Verdict.Deferred::held)
                && deferred.values().stream().anyMatch(Verdict.Deferred::doubtful);
    }

    private void report() {
        if (confirmed.size() > reported) {
            reported = confirmed.size();
            report(confirmed);
        }
    }

    private void report(Map<String, Long> real) {
        Frontier frontier = Frontier.of(real);
        // A dropped source's name may be another's by now.
        listener.onMoment(frontier.restrict(parts.keySet().stream()
                .filter(source -> !source.isDropped())
                .map(Source::name)
                .toList()));
    }

    private void settle() {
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
