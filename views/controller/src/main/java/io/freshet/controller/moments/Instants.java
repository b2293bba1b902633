package io.freshet.controller.moments;

import io.freshet.controller.moments.Attempt.Wave;
import io.freshet.controller.moments.Source.Pace;
import io.freshet.source.SourceProbe;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses for each attempt the source whose reading is {@linkplain SourceProbe#canBeTheInstant the instant}. Several take turns. All the others
 * are held while it is read, so one that is not prompt is chosen only in a turn of the {@linkplain HoldTurns holds}, or if it is alone.
 * If none needs that place in a turn, the source with most of the commits gets it, and is spared its hold.
 */
final class Instants {
    /** Transactions a second. Fewer keep a hold waiting no longer than one more reading does. */
    private static final long WORTH_SPARING = 1000;

    private long inTurns;
    private long betweenTurns;
    private @Nullable Source spared;

    /** Whether the source may get no moment with others, unless there are turns. */
    static boolean needsTurns(Source source) {
        return source.probe().canBeTheInstant() && source.pace() != Pace.PROMPT;
    }

    /** Of the sources whose holds stop commits, those that the next turn must hold. */
    List<Source> toHold(List<Source> stoppable, List<Source> all) {
        long rate = stoppable.stream()
                .mapToLong(source -> source.probe().transactionRate())
                .sum();
        boolean isFree = stoppable.size() > 1
                && all.stream().noneMatch(source -> source.probe().canBeTheInstant());
        spared = stoppable.stream()
                .filter(source ->
                        isFree && source.isClose() && 2 * source.probe().transactionRate() > rate)
                .filter(source -> source.probe().transactionRate() >= WORTH_SPARING)
                .findFirst()
                .orElse(null);
        return stoppable.stream().filter(source -> !source.equals(spared)).toList();
    }

    /** The waves, with the chosen source in a last one of its own. */
    List<Wave> arrange(List<Wave> waves, boolean inTurn) {
        List<Source> all =
                waves.stream().flatMap(wave -> wave.sources().stream()).toList();
        List<Source> able = all.stream()
                .filter(source -> source.probe().canBeTheInstant()
                        ? inTurn || all.size() == 1 || !needsTurns(source)
                        : inTurn && source.equals(spared))
                .toList();
        if (able.isEmpty()) {
            return waves;
        }
        Source chosen = able.get(Math.floorMod(inTurn ? inTurns++ : betweenTurns++, able.size()));
        List<Wave> arranged = new ArrayList<>();
        for (Wave wave : waves) {
            List<Source> others = wave.sources().stream()
                    .filter(source -> !source.equals(chosen))
                    .toList();
            if (!others.isEmpty()) {
                arranged.add(new Wave(others, wave.patience()));
            }
        }
        waves.stream()
                .filter(wave -> wave.sources().contains(chosen))
                .forEach(wave -> arranged.add(new Wave(List.of(chosen), wave.patience(), true)));
        return arranged;
    }
}
