package io.freshet.gateway.cluster;

import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Property.Eras;
import io.freshet.plan.Property.FormerSource;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster that was restored as a new history from its original, in the frontiers that clients see. A built-in source's
 * positions do that by starting in a fresh range. A frontier with no such source gets an entry that names the history.
 *
 * <p>So does one at a position that an earlier source of the same name may have had, and one that was reached after a whole restart.
 *
 * @param base where the built-in sources' positions start, or 0 if the cluster was never restored
 */
public record History(
        long base,
        List<String> builtInSources,
        Function<String, Optional<FormerSource>> formerSources,
        Supplier<Eras> eras) {
    public static History of(ClusterConfig config, ControllerClient controller) {
        return new History(
                config.get(ClusterSetting.HISTORY_BASE),
                config.sources(),
                name -> FormerSource.named(name, controller.catalog()),
                () -> Eras.of(controller.catalog()));
    }

    /** The frontier as clients get it. */
    public Frontier shown(Frontier frontier) {
        long droppedIn = 0;
        for (String source : frontier.sources()) {
            FormerSource former = formerSources.apply(source).orElse(null);
            if (former != null && frontier.position(source) <= former.last()) {
                droppedIn = Math.max(droppedIn, former.droppedIn());
            }
        }
        long distinction = droppedIn + eras.get().idAt(frontier);
        return distinction == 0 && (base == 0 || builtInSources.stream().anyMatch(frontier::has))
                ? frontier
                : frontier.join(Frontier.of(Frontier.HISTORY, base + distinction));
    }

    /**
     * The frontier that a client's stands for.
     *
     * @throws SqlException 72000 if another history showed it
     */
    public @Nullable Frontier resumed(@Nullable Frontier after) {
        if (after == null) {
            return null;
        }
        Frontier positions = after.without(Frontier.HISTORY);
        if (!shown(positions).equals(after)) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "cannot resume after \"" + after
                            + "\": it is from before the cluster was restored or put back, or a source was made again, or from another copy of the cluster");
        }
        return positions;
    }

    /**
     * Refuses a {@code freshet.min_frontier} from before the restore, with 72000. Every later position is higher, so it would seem to be
     * reflected when its commits may be gone.
     */
    void checkReachable(Frontier frontier) {
        for (String source : frontier.sources()) {
            long position = frontier.position(source);
            if (position > 0 && position < base && builtInSources.contains(source)) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "freshet.min_frontier is from before source \"" + source + "\" was restored from a backup");
            }
        }
    }
}
