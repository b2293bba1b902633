package io.freshet.catalog;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How plans stand to the tables of PostgreSQL sources, which change under them. It belongs to one thread. */
public final class FollowedTables {
    private final Catalog catalog;
    private final Map<Long, List<TableDef>> tablesOfView = new HashMap<>();
    private final Map<Long, Optional<String>> failures = new HashMap<>();

    public FollowedTables(Catalog catalog) {
        this.catalog = catalog;
    }

    public Catalog catalog() {
        return catalog;
    }

    /** Whether a view's plan must be bound again, because a table that it reads itself is no longer as it was. */
    public boolean isStale(Plan plan) {
        return plan.find(Plan.TableScan.class).stream().anyMatch(scan -> isChanged(scan.table()))
                && (usesAlteredRows(plan, FollowedTables::isOfThisRelease)
                        || ColumnUse.ofScans(plan).entrySet().stream()
                                .anyMatch(use -> use.getKey() instanceof Plan.TableScan(TableDef bound)
                                        && isStale(bound, use.getValue().stream())));
    }

    /**
     * Whether a statement's text may mean something else now than when it was bound to this table. Unlike a view, it does
     * not follow renamings, and its {@code *} gains columns.
     */
    public boolean isAltered(TableDef bound) {
        return isChanged(bound)
                && catalog.table(bound.id())
                        .filter(now -> now.name().equals(bound.name())
                                && now.columns().equals(bound.columns())
                                && now.dropped().equals(bound.dropped())
                                && now.heirs().equals(bound.heirs())
                                && !hasLostKey(bound, now))
                        .isEmpty();
    }

    /** Whether a plan may use the whole rows of a table, of any source, that has other columns now. */
    public boolean usesAlteredRows(Plan plan) {
        return usesAlteredRows(plan, _ -> true);
    }

    /** Whether a scan of these places no longer means what it did. */
    public boolean isStale(TableDef bound, IntStream places) {
        if (!isChanged(bound)) {
            return false;
        }
        TableDef now = catalog.table(bound.id()).orElse(null);
        return now == null
                || !now.heirs().equals(bound.heirs())
                || hasOtherConventions(bound)
                || hasLostKey(bound, now)
                || (bound.onlyGrows() && !now.onlyGrows())
                || places.anyMatch(place -> now.dropped().contains(place)
                        || (place < now.columns().size() && isRetyped(bound, now, place)));
    }

    /** Whether a database that the view reads, at any depth, has another default collation or encoding than it was planned for. */
    public boolean hasOtherConventions(ViewDef view) {
        return tablesOf(view).stream().anyMatch(this::hasOtherConventions);
    }

    private boolean hasOtherConventions(TableDef bound) {
        Upstream then = bound.upstream();
        Upstream now = catalog.table(bound.id())
                .filter(FollowedTables::isOfThisRelease)
                .map(TableDef::upstream)
                .orElse(null);
        return then != null
                && now != null
                && !(Objects.equals(then.collation(), now.collation())
                        && Objects.equals(then.encoding(), now.encoding()));
    }

    private static boolean hasLostKey(TableDef bound, TableDef now) {
        return !now.groupingKeys().containsAll(bound.groupingKeys());
    }

    /** An enum whose labels only have other ids counts, or its views could not follow a later renaming. */
    private static boolean isRetyped(TableDef bound, TableDef now, int place) {
        SqlType type = now.columns().get(place).type();
        SqlType was = bound.columns().get(place).type();
        return !type.equals(was)
                || (isOfThisRelease(now)
                        && was.scalar().detail() instanceof TypeDetail.Enumeration labels
                        && !labels.isSameVersion(type.scalar().detail()));
    }

    /** A table that the view reads, at any depth, and that can't be read at this frontier. */
    public Optional<TableDef> unreadyAt(ViewDef view, Frontier frontier) {
        return catalog.followed().isEmpty()
                ? Optional.empty()
                : tablesOf(view).stream()
                        .filter(table -> !isReadyAt(table, frontier))
                        .findFirst();
    }

    /** Whether the view reads, at any depth, a table that is being copied. */
    public boolean awaitsCopy(ViewDef view) {
        return tablesOf(view).stream()
                .flatMap(bound -> catalog.table(bound.id()).stream())
                .anyMatch(table -> table.copiedAt() == Upstream.COPYING);
    }

    /** Whether the log may now have changes that the view's plan can't follow: a copy's rows, or deletes where it counts on none. */
    public boolean cannotStep(ViewDef view) {
        return awaitsCopy(view)
                || tablesOf(view).stream()
                        .anyMatch(bound -> bound.onlyGrows()
                                && catalog.table(bound.id())
                                        .filter(now -> !now.onlyGrows())
                                        .isPresent());
    }

    public boolean isReadyAt(TableDef bound, Frontier frontier) {
        TableDef now = catalog.table(bound.id()).orElse(null);
        if (now == null) {
            // Only a retired definition still reads it, and the replicas may never have had it.
            return catalog.followed(bound.source()).isEmpty();
        }
        Upstream upstream = now.upstream();
        return upstream == null
                || upstream.readyAt() <= (frontier.has(bound.source()) ? frontier.position(bound.source()) : 0);
    }

    /** Why the view fails, if it or a view that it reads at any depth can't be planned. */
    public Optional<String> failureOf(ViewDef view) {
        if (catalog.followed().isEmpty() || view.failure() != null) {
            return Optional.ofNullable(view.failure());
        }
        return bottomUp(
                view,
                failures,
                (each, ofInputs) -> Optional.ofNullable(each.failure())
                        .or(() -> ofInputs.stream().flatMap(Optional::stream).findFirst()));
    }

    /** Works something out for a view from what it is for the views that it reads. A chain may be too deep for recursion. */
    private <T> T bottomUp(ViewDef view, Map<Long, T> known, BiFunction<ViewDef, List<T>, T> rule) {
        Deque<ViewDef> open = new ArrayDeque<>(List.of(view));
        while (!known.containsKey(view.id())) {
            ViewDef next = open.element();
            List<ViewDef> inputs = inputsOf(next).toList();
            inputs.stream().filter(input -> !known.containsKey(input.id())).forEach(open::push);
            if (open.element().id() == next.id()) {
                known.put(
                        open.pop().id(),
                        rule.apply(
                                next,
                                inputs.stream()
                                        .map(input -> Check.notNull(known.get(input.id()), "an input"))
                                        .toList()));
            }
        }
        return Check.notNull(known.get(view.id()), "what was worked out");
    }

    private Stream<ViewDef> inputsOf(ViewDef view) {
        return view.plan().find(Plan.ViewScan.class).stream().flatMap(scan -> catalog.view(scan.viewId()).stream());
    }

    private boolean usesAlteredRows(Plan plan, Predicate<TableDef> among) {
        return plan.find(Plan.TableScan.class).stream()
                        .map(Plan.TableScan::table)
                        .anyMatch(bound -> catalog.table(bound.id())
                                .filter(among)
                                .filter(now -> !now.visibleColumns().equals(bound.visibleColumns()))
                                .isPresent())
                && ColumnUse.usesWholeRows(plan);
    }

    /** Earlier releases planned fewer views again, and their changes to the catalog may be replayed. */
    private static boolean isOfThisRelease(TableDef table) {
        return table.upstream() != null && Boolean.TRUE.equals(table.upstream().guardsWholeRows());
    }

    private boolean isChanged(TableDef bound) {
        return catalog.followed(bound.source()).isPresent()
                && catalog.table(bound.id())
                        .filter(now -> now.equals(bound)
                                && ColumnDef.labelIds(now.types()).equals(ColumnDef.labelIds(bound.types())))
                        .isEmpty();
    }

    /** The tables that it reads at any depth, of any source, as it was planned for them. */
    public List<TableDef> tablesOf(ViewDef view) {
        return bottomUp(view, tablesOfView, (each, ofInputs) -> {
            Map<Long, TableDef> tables = new LinkedHashMap<>();
            each.plan()
                    .find(Plan.TableScan.class)
                    .forEach(scan -> tables.put(scan.table().id(), scan.table()));
            ofInputs.forEach(inherited -> inherited.forEach(table -> tables.put(table.id(), table)));
            return List.copyOf(tables.values());
        });
    }
}
