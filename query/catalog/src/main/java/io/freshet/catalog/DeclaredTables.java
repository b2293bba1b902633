package io.freshet.catalog;

import io.freshet.core.Frontier;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The catalog's rules for the tables that have a {@link Declaration}. */
public final class DeclaredTables {
    /** The promise of a view that reads one: it shows no record without the commits that were acknowledged before that was sent. */
    public static final String CAUSAL = "causal";

    private DeclaredTables() {}

    /** The tables that a source is to have, given those that capture knows of. Statements may have made and dropped some since. */
    public static List<TableDef> reconcile(Catalog catalog, String source, List<TableDef> described) {
        Set<Long> known = described.stream().map(TableDef::relation).collect(Collectors.toSet());
        return Stream.concat(
                        described.stream()
                                .filter(table -> !table.isDeclared() || catalog.hasRelation(table.relation())),
                        catalog.tablesOf(source).stream()
                                .filter(table -> table.isDeclared() && !known.contains(table.relation())))
                .toList();
    }

    /**
     * The place of a column that every reader of the table must check. A bad record may have been a delete, or another key's, so its row
     * fails even what only counts it.
     */
    public static OptionalInt guardOf(TableDef table) {
        return table.isDeclared() && !table.primaryKey().isEmpty()
                ? OptionalInt.of(table.primaryKey().getFirst())
                : OptionalInt.empty();
    }

    /** The present copy of a declared table. */
    public static Optional<TableDef> ofRelation(Catalog catalog, long relation) {
        return catalog.tableOfRelation(relation).filter(TableDef::isDeclared);
    }

    /** Whether one of these sources has such tables, so that their frontiers are no real moments. */
    public static boolean areAmong(Catalog catalog, Collection<String> sources) {
        return sources.stream().anyMatch(source -> catalog.followed(source).isPresent())
                && catalog.tables().stream().anyMatch(table -> table.isDeclared() && sources.contains(table.source()));
    }

    /** Whether a view of these sources joins such tables with another source, which its statement must then ask for by name. */
    public static boolean areJoinedIn(Catalog catalog, Collection<String> sources) {
        return sources.stream()
                                .filter(source -> !source.equals(Frontier.TIME))
                                .distinct()
                                .count()
                        > 1
                && areAmong(catalog, sources);
    }
}
