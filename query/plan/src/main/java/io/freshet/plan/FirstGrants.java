package io.freshet.plan;

import io.freshet.plan.access.RoleChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives default privileges to the tables that appear in a PostgreSQL source. A table may only seem new: it has come back to the publication, or
 * the source now follows a copy of its database. So a default that a departing table lacked is withheld from any that may be that table.
 */
final class FirstGrants {

    private final Catalog catalog;
    private final PostgresSourceDef source;

    FirstGrants(Catalog catalog, PostgresSourceDef source) {
        this.catalog = catalog;
        this.source = source;
    }

    /** The grants for a source that is about to have these tables. It also notes the tables that depart. */
    List<RoleChange> on(List<TableDef> tables) {
        List<TableDef> before = catalog.tablesOf(source.name());
        Set<Long> staying = tables.stream().map(TableDef::relation).collect(Collectors.toSet());
        Set<String> known = before.stream().map(FirstGrants::databaseOf).collect(Collectors.toSet());
        List<Property.Departed> departed = new ArrayList<>(catalog.properties(Property.Departed.class)
                .filter(each -> each.object() == source.id())
                .toList());
        departed.forEach(each -> catalog.properties.remove(each.key()));
        before.stream()
                .filter(table -> !staying.contains(table.relation()))
                .map(this::departure)
                .filter(each -> !each.lacked().isEmpty())
                .forEach(departed::add);
        List<RoleChange> grants = new ArrayList<>();
        List<Property.Departed> settled = new ArrayList<>();
        for (TableDef table : tables) {
            if (!catalog.hasRelation(table.relation())) {
                List<Property.Departed> suspects = departed.stream()
                        .filter(each -> mayBe(table, each, known))
                        .toList();
                settled.addAll(suspects);
                defaults(table).stream()
                        .filter(grant -> suspects.stream().noneMatch(each -> lacked(each, grant)))
                        .forEach(grants::add);
            }
        }
        departed.removeAll(settled);
        departed.forEach(catalog::set);
        return grants;
    }

    private Property.Departed departure(TableDef table) {
        Upstream.Original original = originalOf(table);
        return new Property.Departed(
                source.id(),
                table.relation(),
                databaseOf(table),
                original == null ? 0 : original.oid(),
                defaults(table).stream()
                        .filter(grant -> catalog.roles().find(grant.role()).stream()
                                .noneMatch(role -> role.grants()
                                        .getOrDefault(catalog.relationOf(table), List.of())
                                        .containsAll(grant.privileges())))
                        .toList());
    }

    /** Among the first tables of another database, any may be the one that departed. */
    private static boolean mayBe(TableDef table, Property.Departed departed, Set<String> known) {
        String database = databaseOf(table);
        Upstream.Original original = originalOf(table);
        return table.relation() == departed.table()
                || (database.equals(departed.database())
                        ? original != null && original.oid() == departed.oid()
                        : !known.contains(database));
    }

    private static boolean lacked(Property.Departed departed, RoleChange.SetPrivileges grant) {
        return departed.lacked().stream()
                .anyMatch(
                        each -> each.role() == grant.role() && each.privileges().equals(grant.privileges()));
    }

    private List<RoleChange.SetPrivileges> defaults(TableDef table) {
        return catalog.rights().defaultGrants(catalog.rights().ownerOf(source.id()), source.id(), table.relation());
    }

    /** Empty if it is not known. */
    private static String databaseOf(TableDef table) {
        Upstream.Original original = originalOf(table);
        return original == null ? "" : original.database();
    }

    private static Upstream.@Nullable Original originalOf(TableDef table) {
        Upstream upstream = table.upstream();
        return upstream == null ? null : upstream.original();
    }
}
