package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.LostRights;
import io.freshet.catalog.Premise;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which version of the catalog each gateway has, so that DDL can be answered once they all plan with it. A gateway that is cut
 * off can't tell a missed REVOKE from a dead controller, and goes on serving. So it is the statement that must not report success.
 */
final class CatalogSpread {
    /** A gateway that takes longer is paused or cut off. Its stale plans are still safe, so nobody waits for it until it is heard again. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** Stale rights are not safe, so each change that takes some away waits this long for every gateway. */
    private static final Duration PATIENCE_FOR_RIGHTS = Duration.ofSeconds(5);

    private record Waiter(BooleanSupplier isDue, Runnable then) {}

    private final Env env;
    private final Map<Link<?>, Long> seen = new LinkedHashMap<>();

    /**
     * By gateway, the oldest version whose rights it may go by. After a restart it lets no role in until it has the latest. Only
     * its own word counts: a firewall can make one that runs look just like one that has ended.
     */
    private final Map<String, Long> enforced = new HashMap<>();

    /** By gateway, the version that it last said it has. */
    private final Map<String, Long> reported = new HashMap<>();

    private final List<Waiter> waiters = new ArrayList<>();
    private Catalog latest;

    /** The last version that took a right away. Any from before this leader's time may have. */
    private long narrowedAt;

    /** Likewise for each name, while some gateway lacks that version. A later change under the name may be a second try. */
    private final Map<String, Long> narrowedNames = new HashMap<>();

    private final long firstVersion;

    /** The catalog from just before that version, while some gateway lacks it. There, any of its objects may have had grants. */
    private @Nullable Catalog unnarrowed;

    CatalogSpread(Env env, Catalog catalog) {
        this.env = env;
        this.latest = catalog;
        this.firstVersion = catalog.version();
        this.narrowedAt = catalog.version();
    }

    void onChanged(Catalog catalog) {
        LostRights lost = new LostRights(latest, catalog);
        narrowedNames.values().removeIf(version -> lacking(version).isEmpty());
        unnarrowed = lacking(narrowedAt).isEmpty() ? null : unnarrowed;
        if (lost.areAny() || (unnarrowed != null && lost.changesAnyOf(unnarrowed)) || mayRepeatAnUnheardOne(lost)) {
            narrowedAt = catalog.version();
            unnarrowed = latest;
            lost.changedNames().forEach(name -> narrowedNames.put(name, narrowedAt));
        }
        latest = catalog;
    }

    void seen(Link<?> gateway, long version) {
        seen.put(gateway, version);
        reported.put(gateway.peer(), version);
        enforced.merge(gateway.peer(), version, Math::max);
        release();
    }

    /** The gateways that have not said that they have this version. One that has ended may start again with its saved copy. */
    List<String> behind(long version) {
        return below(reported, version);
    }

    /** Calls back once the changes that made this version have spread, with the gateways that may still go by rights which are gone. */
    void await(List<CatalogChange> changes, long version, Consumer<List<String>> then) {
        if (changes.isEmpty()) {
            then.accept(List.of());
        } else if (changes.getFirst() instanceof Premise.FoundNothingNamed(List<String> names)) {
            whenEnforced(
                    names.stream()
                            .map(name -> narrowedNames.getOrDefault(name, 0L))
                            .reduce(firstVersion, Math::max),
                    then);
        } else if (revoke(changes)
                || (narrowedAt >= version && !changes.stream().allMatch(CatalogSpread::takesNothing))) {
            whenEverywhere(version, () -> whenEnforced(Math.min(version, narrowedAt), then));
        } else {
            whenEverywhere(version, () -> then.accept(List.of()));
        }
    }

    private boolean mayRepeatAnUnheardOne(LostRights change) {
        return lacking(firstVersion).isEmpty()
                ? !narrowedNames.isEmpty() && change.changedNames().stream().anyMatch(narrowedNames::containsKey)
                : change.changesAny();
    }

    /** These wait even if they change nothing, since they may be a second try. A role that they make has nothing to lose. */
    private static boolean revoke(List<CatalogChange> changes) {
        Set<Long> made = new HashSet<>();
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.ChangeRole(RoleChange.Create(RoleDef role))) {
                made.add(role.id());
            } else if (change instanceof CatalogChange.ChangeRole(RoleChange other)
                    && !other.loser().stream().allMatch(made::contains)) {
                return true;
            }
        }
        return false;
    }

    /** Such a one need not wait for what others have taken. The stores enforce a replacement, and capture is no client. */
    private static boolean takesNothing(CatalogChange change) {
        return change instanceof Premise
                || change instanceof CatalogChange.CreateTable
                || change instanceof CatalogChange.CreateView
                || change instanceof CatalogChange.AlterTable
                || change instanceof CatalogChange.PassFence
                || change instanceof CatalogChange.Replacing
                || change instanceof CatalogChange.FollowTables;
    }

    /** Waits, briefly, for the gateways that are in touch. */
    void whenEverywhere(long version, Runnable then) {
        waiters.add(new Waiter(() -> seen.values().stream().allMatch(reached -> reached >= version), then));
        env.schedule(PATIENCE, () -> {
            seen.values().removeIf(reached -> reached < version);
            release();
        });
        release();
    }

    /** Waits for every gateway of the cluster, even one that has no link, and gives the names of those that it gave up on. */
    private void whenEnforced(long version, Consumer<List<String>> then) {
        Waiter waiter = new Waiter(() -> lacking(version).isEmpty(), () -> then.accept(lacking(version)));
        waiters.add(waiter);
        env.schedule(PATIENCE_FOR_RIGHTS.minus(PATIENCE), () -> finish(waiter));
        release();
    }

    /** The gateways that may be running without this version. */
    List<String> lacking(long version) {
        return below(enforced, version);
    }

    private List<String> below(Map<String, Long> versions, long version) {
        return env.config().names(Role.GATEWAY).stream()
                .filter(gateway -> versions.getOrDefault(gateway, 0L) < version)
                .toList();
    }

    private void release() {
        seen.keySet().removeIf(link -> !link.isOpen());
        waiters.stream().filter(waiter -> waiter.isDue.getAsBoolean()).toList().forEach(this::finish);
    }

    private void finish(Waiter waiter) {
        if (waiters.remove(waiter)) {
            waiter.then.run();
        }
    }
}
