package io.freshet.bench.scenario;

import io.freshet.bench.drive.BigStatement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The big statements of a run, one after another.
 *
 * @param blows what happens while the last so many of them run, one to each
 * @param blowAfter counted from the statement's start
 */
public record BigPlan(List<BigStatement> statements, int rows, List<Blow> blows, Duration blowAfter) {
    public static final BigPlan NONE = new BigPlan(List.of(), 0, List.of(), Duration.ZERO);

    /** The statement is cancelled, or a node is killed. */
    public enum Blow {
        ABORT,
        HOLDER,
        STANDBY,
        /** A shard's leader. */
        SHARD,
        /** Not the statement's own, whose loss would abort it. */
        GATEWAY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Whether the batch is loaded before the views exist, so that the first statement is the cluster's first big step. */
    public boolean startsLoaded() {
        return statements.getFirst() != BigStatement.COPY;
    }

    public boolean kills() {
        return blows.stream().anyMatch(blow -> blow != Blow.ABORT);
    }

    public @Nullable Blow blowAt(int statement) {
        int place = statement - (statements.size() - blows.size());
        return place < 0 ? null : blows.get(place);
    }

    /** Whether a statement that is cancelled leaves the batch as the next expects it. */
    public boolean outlastsAborts() {
        return IntStream.range(0, statements.size() - 1)
                .allMatch(place -> blowAt(place) != Blow.ABORT || statements.get(place) == BigStatement.UPDATE);
    }

    /** Whether each COPY finds the batch gone, and each other statement finds it there. */
    public boolean isPossible() {
        for (int i = 1; i < statements.size(); i++) {
            if ((statements.get(i) == BigStatement.COPY) != (statements.get(i - 1) == BigStatement.DELETE)) {
                return false;
            }
        }
        return true;
    }
}
