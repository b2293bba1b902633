package io.freshet.bench.scenario;

import io.freshet.bench.measure.Durations;
import io.freshet.bench.measure.Heaps;
import io.freshet.bench.measure.Worst;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one big statement cost.
 *
 * @param seconds until it was acknowledged, or its cancel was
 * @param blow what was done to the cluster meanwhile, and when
 * @param before the waits that ended while it ran
 * @param after the waits that ended from then on, until the cluster had been left in peace for a while
 * @param views from its acknowledgement until each view of its source had shown it
 * @param commits the times of the bystanders' commits
 */
public record BigFigures(
        String statement,
        int rows,
        boolean committed,
        double seconds,
        @Nullable String blow,
        Worst before,
        Worst after,
        Durations.Summary views,
        SequencedMap<String, Durations.Summary> commits,
        SortedMap<String, Heaps.Course> heaps) {

    /** A few lines. */
    public String text() {
        return String.format(
                Locale.ROOT,
                """
                %s of %,d rows: %s after %.1f s%s
                  worst before/after that, ms: freshness %.0f/%.0f (%s), read %.0f/%.0f, Lumen's commit %.0f/%.0f
                  views had it, ms: half %.0f, 90%% %.0f, last %.0f
                  worst commit of 1 row/10 statements/3,000 rows, ms: other table %s, same table %s; conflicting %s
                  heaps before/peak/after, MB: %s""",
                statement,
                rows,
                committed ? "acknowledged" : "aborted",
                seconds,
                blow == null ? "" : "; " + blow,
                before.freshnessMs(),
                after.freshnessMs(),
                (before.freshnessMs() > after.freshnessMs() ? before : after).view(),
                before.readMs(),
                after.readMs(),
                before.commitMs(),
                after.commitMs(),
                views.halfMs(),
                views.mostMs(),
                views.lastMs(),
                worstCommits("other_table"),
                worstCommits("same_table"),
                worstCommits("conflicting"),
                heaps.entrySet().stream()
                        .map(role -> "%s %d/%d/%d"
                                .formatted(
                                        role.getKey(),
                                        role.getValue().beforeMb(),
                                        role.getValue().peakMb(),
                                        role.getValue().afterMb()))
                        .collect(Collectors.joining(", ")));
    }

    private String worstCommits(String family) {
        return commits.entrySet().stream()
                .filter(kind -> kind.getKey().startsWith(family))
                .map(kind -> kind.getValue().count() == 0
                        ? "none"
                        : Long.toString(Math.round(kind.getValue().lastMs())))
                .collect(Collectors.joining("/"));
    }
}
