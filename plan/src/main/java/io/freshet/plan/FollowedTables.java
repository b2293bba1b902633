package io.freshet.plan;

import io.freshet.core.Frontier;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** Whether a plan must be bound again, because a table that it reads itself is no longer as it was. */
    public boolean isStale(Plan plan) {
        return plan.find(Plan.TableScan.class).stream().anyMatch(scan -> isChanged(scan.table()))
                && ColumnUse.ofScans(plan).entrySet().stream()
                        .anyMatch(use -> use.getKey() instanceof Plan.TableScan(TableDef bound)
                                && isStale(bound, use.getValue().stream()));
    }

    /** Whether a scan of these places no longer means what it did. */
    public boolean isStale(TableDef bound, IntStream places) {
        if (!isChanged(bound)) {
            return false;
        }
        TableDef now = catalog.table(bound.id()).orElse(null);
        return now == null
                || !now.heirs().equals(bound.heirs())
                || places.anyMatch(place -> now.dropped().contains(place)
                        || (place < now.columns().size()
                                && !now.types().get(place).equals(bound.types().get(place))));
    }

    /** A table that the view reads, at any depth, and that can't be read at this frontier. */
    public Optional<TableDef> unreadyAt(ViewDef view, Frontier frontier) {
        return catalog.followed().isEmpty()
                ? Optional.empty()
                : tablesOf(view).stream()
                        .filter(table -> !isReadyAt(table, frontier))
                        .findFirst();
    }

    public boolean isReadyAt(TableDef bound, Frontier frontier) {
        Upstream upstream = catalog.table(bound.id()).orElse(bound).upstream();
        return upstream == null
                || upstream.readyAt() <= (frontier.has(bound.source()) ? frontier.position(bound.source()) : 0);
    }

    /** Why the view fails, if it or a view that it reads at any depth can't be planned. */
    public Optional<String> failureOf(ViewDef view) {
        if (catalog.followed().isEmpty() || view.failure() != null) {
            return Optional.ofNullable(view.failure());
        }
        Optional<String> known = failures.get(view.id());
        if (known == null) {
            known = inputsOf(view).flatMap(input -> failureOf(input).stream()).findFirst();
            failures.put(view.id(), known);
        }
        return known;
    }

    private Stream<ViewDef> inputsOf(ViewDef view) {
        return view.plan().find(Plan.ViewScan.class).stream().flatMap(scan -> catalog.view(scan.viewId()).stream());
    }

    private boolean isChanged(TableDef bound) {
        return catalog.followed(bound.source()).isPresent()
                && !catalog.table(bound.id()).equals(Optional.of(bound));
    }

    private List<TableDef> tablesOf(ViewDef view) {
        List<TableDef> known = tablesOfView.get(view.id());
        if (known == null) {
            Map<Long, TableDef> tables = new LinkedHashMap<>();
            view.plan()
                    .find(Plan.TableScan.class)
                    .forEach(scan -> tables.put(scan.table().id(), scan.table()));
            inputsOf(view).forEach(input -> tablesOf(input).forEach(table -> tables.put(table.id(), table)));
            known = List.copyOf(tables.values());
            tablesOfView.put(view.id(), known);
        }
        return known;
    }
}
