package io.freshet.controller;

import io.freshet.plan.CatalogChange;
import io.freshet.plan.InlinedDef;
import io.freshet.plan.Premise;
import io.freshet.plan.Property;
import io.freshet.plan.access.RoleChange;
import io.freshet.plan.access.RoleDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Knows which version of the catalog each gateway has, so that DDL can be answered once they all plan with it. */
final class CatalogSpread {
    /** A gateway that takes longer is paused or cut off. Its stale plans are still safe, so nobody waits for it until it is heard again. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** Stale rights are not safe, so each change that takes some away waits this long for every gateway. */
    private static final Duration PATIENCE_FOR_RIGHTS = Duration.ofSeconds(5);

    private record Waiter(BooleanSupplier isDue, Runnable then) {}

    private final Env env;
    private final Map<Link<?>, Long> seen = new LinkedHashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    CatalogSpread(Env env) {
        this.env = env;
    }

    void seen(Link<?> gateway, long version) {
        seen.put(gateway, version);
        release();
    }

    /** Calls back once the changes that made this version have spread, with the gateways that the client must be warned of. */
    void await(List<CatalogChange> changes, long version, Consumer<List<String>> then) {
        if (changes.isEmpty()) {
            then.accept(List.of());
        } else if (takeRights(changes)) {
            whenEnforced(version, then);
        } else {
            whenEverywhere(version, () -> then.accept(List.of()));
        }
    }

    /** A role that they make has none to lose, and an object no earlier owner. */
    private static boolean takeRights(List<CatalogChange> changes) {
        Set<Long> made = new HashSet<>();
        Set<Long> existing = new HashSet<>();
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.ChangeRole(RoleChange.Create(RoleDef role))) {
                made.add(role.id());
            } else if (change instanceof Premise.AtVersion known) {
                existing.add(known.object());
            } else if (change instanceof CatalogChange.DefineInlined(InlinedDef definition)
                    && existing.contains(definition.id())) {
                // Its new query may show fewer rows.
                return true;
            } else if (madeBy(change) != 0) {
                made.add(madeBy(change));
            } else if (change instanceof CatalogChange.SetProperty(Property.Owner owner)
                    && !made.contains(owner.object())) {
                return true;
            } else if (change instanceof CatalogChange.ChangeRole(RoleChange other)
                    && !other.loser().stream().allMatch(made::contains)) {
                return true;
            }
        }
        return false;
    }

    private void whenEverywhere(long version, Runnable then) {
        waiters.add(new Waiter(() -> seen.values().stream().allMatch(reached -> reached >= version), then));
        env.schedule(PATIENCE, () -> {
            seen.values().removeIf(reached -> reached < version);
            release();
        });
        release();
    }

    /** The id of the object that it makes, or 0. */
    private static long madeBy(CatalogChange change) {
        return switch (change) {
            case CatalogChange.CreateView create -> create.view().relation();
            case CatalogChange.CreateTable create -> create.table().id();
            case CatalogChange.CreateSchema create -> create.schema().id();
            case CatalogChange.DefineInlined define -> define.definition().id();
            default -> 0;
        };
    }

    /** Waits for every gateway of the cluster, even one that has no link, and gives the names of those that it gave up on. */
    private void whenEnforced(long version, Consumer<List<String>> then) {
        Waiter waiter = new Waiter(() -> lacking(version).isEmpty(), () -> then.accept(lacking(version)));
        waiters.add(waiter);
        env.schedule(PATIENCE_FOR_RIGHTS, () -> finish(waiter));
        release();
    }

    private List<String> lacking(long version) {
        List<String> gateways = new ArrayList<>(env.config().names(Role.GATEWAY));
        seen.forEach((link, reached) -> {
            if (reached >= version) {
                gateways.remove(link.peer());
            }
        });
        return gateways;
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
