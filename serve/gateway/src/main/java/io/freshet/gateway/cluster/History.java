package io.freshet.gateway.cluster;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Property;
import io.freshet.catalog.Property.Eras;
import io.freshet.catalog.Property.FormerSource;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Labels the frontiers that clients see, where the same positions may stand for other rows in another history. A frontier resumes only
 * if it would get the same label again. It gets one:
 *
 * <ul>
 *   <li>in a restored cluster, unless it has a built-in source, whose positions start in a fresh range;
 *   <li>at a position that an earlier source of the same name may have had;
 *   <li>if it was reached, or its view was made, after a whole restart;
 *   <li>if its view's name got a new meaning just there, which a copy from before lacks.
 * </ul>
 *
 * @param base where the built-in sources' positions start, or 0 if the cluster was never restored
 */
public record History(long base, Supplier<Catalog> catalogs) {
    public static History of(ClusterConfig config, ControllerClient controller) {
        return new History(config.get(ClusterSetting.HISTORY_BASE), controller::catalog);
    }

    /** A view's frontier as clients get it. */
    public Frontier shown(Frontier frontier, ViewDef view) {
        return shown(frontier, List.of(view));
    }

    /** The same, for a statement that read these views. */
    public Frontier shown(Frontier frontier, Collection<ViewDef> views) {
        Catalog catalog = catalogs.get();
        long era = Eras.of(catalog).idAt(frontier);
        boolean isRedefined = false;
        for (ViewDef view : views) {
            era = Math.max(era, Property.MadeIn.eraOf(view.relation(), catalog));
            isRedefined |= wasRedefinedAt(frontier, view.relation(), catalog);
        }
        long distinction = lastDropAt(frontier, catalog) + era + (isRedefined ? 1 : 0);
        return distinction == 0 && (base == 0 || frontier.sources().stream().anyMatch(this::isBuiltIn))
                ? frontier
                : frontier.join(Frontier.of(Frontier.HISTORY, base + distinction));
    }

    /** Whether this history showed, or may show, that source's position under the frontier's label. */
    boolean hasEraOf(Frontier labelled, String source) {
        Catalog catalog = catalogs.get();
        Eras eras = Eras.of(catalog);
        Frontier position = labelled.restrict(List.of(source));
        return isOf(labelled, eras.current(), catalog)
                || eras.ended().stream()
                        .anyMatch(era -> isOf(labelled, era.id(), catalog)
                                && era.reached().covers(position));
    }

    /** Whether the frontier's label may be of an era that the catalog has yet to get. */
    boolean mayLackEraOf(Frontier labelled) {
        return labelled.position(Frontier.HISTORY) - base
                > Eras.of(catalogs.get()).current();
    }

    /** A label exceeds its era's id by a version of the catalog at most, and by one for a new definition. */
    private boolean isOf(Frontier labelled, long era, Catalog catalog) {
        long excess = labelled.position(Frontier.HISTORY) - base - era;
        return excess >= 0 && excess <= catalog.version() + 1;
    }

    boolean isBuiltIn(String source) {
        Catalog catalog = catalogs.get();
        return catalog.sources().contains(source) && catalog.followed(source).isEmpty();
    }

    private static long lastDropAt(Frontier frontier, Catalog catalog) {
        long droppedIn = 0;
        for (String source : frontier.sources()) {
            FormerSource former = FormerSource.named(source, catalog).orElse(null);
            if (former != null && frontier.position(source) <= former.last()) {
                droppedIn = Math.max(droppedIn, former.droppedIn());
            }
        }
        return droppedIn;
    }

    /** A later switch or renaming takes this label away again, but the frontiers that had it could not be resumed anyway. */
    private static boolean wasRedefinedAt(Frontier frontier, long relation, Catalog catalog) {
        ViewDef.Switch since = catalog.viewOfRelation(relation)
                .filter(view -> view.sources().equals(frontier.sources()))
                .map(ViewDef::since)
                .orElse(null);
        return (since != null && frontier.covers(since.frontier()) && since.mayHaveEarlierRows(frontier))
                || isWithin(frontier, Property.Naming.of(relation, catalog).map(Property.Naming::heads))
                || isWithin(frontier, Property.MadeAgain.of(relation, catalog).map(Property.MadeAgain::heads));
    }

    private static boolean isWithin(Frontier frontier, Optional<Frontier> heads) {
        return heads.filter(each -> each.hasAll(frontier.sources()) && each.covers(frontier))
                .isPresent();
    }

    /**
     * The frontier that a client's stands for.
     *
     * @throws SqlException 72000 if another history showed it
     */
    public @Nullable Frontier resumed(@Nullable Frontier after, ViewDef view) {
        return resumed(after, List.of(view));
    }

    /** The same, for a subscription that reads these views. */
    public @Nullable Frontier resumed(@Nullable Frontier after, Collection<ViewDef> views) {
        if (after == null) {
            return null;
        }
        Frontier positions = after.without(Frontier.HISTORY);
        if (!shown(positions, views).equals(after)) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "cannot resume after \"" + after
                            + "\": since then the cluster was restored or put back, or the view or a source was made again");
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
            if (position > 0 && position < base && isBuiltIn(source)) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "freshet.min_frontier is from before source \"" + source + "\" was restored from a backup");
            }
        }
    }
}
