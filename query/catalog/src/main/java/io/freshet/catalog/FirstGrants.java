package io.freshet.catalog;

import io.freshet.catalog.access.RoleChange;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives default privileges to the tables that appear in a PostgreSQL source. A table may only seem new: it has come back to the publication, or
 * the source now follows a copy of its database. So a default that a departing table lacked, or that was made while it was away, is withheld
 * from any that may be that table.
 */
final class FirstGrants {
    /** Scratch tables upstream must not fill the catalog. Earlier departures are remembered together. */
    static final int MAX_DEPARTURES = 1000;

    private final Catalog catalog;
    private final SourceDef source;

    FirstGrants(Catalog catalog, SourceDef source) {
        this.catalog = catalog;
        this.source = source;
    }

    /** The grants for a source that is about to have these tables. It also notes the tables that depart. */
    List<RoleChange> on(List<TableDef> tables) {
        List<TableDef> before = catalog.tablesOf(source.name());
        Set<Long> staying = tables.stream().map(TableDef::relation).collect(Collectors.toSet());
        Set<String> known = before.stream().map(FirstGrants::databaseOf).collect(Collectors.toSet());
        List<Property.Departed> departed = new ArrayList<>(departures());
        departed.forEach(each -> catalog.properties.remove(each.key()));
        before.stream()
                .filter(table -> !staying.contains(table.relation()))
                .map(this::departure)
                .forEach(departed::add);
        List<RoleChange> grants = new ArrayList<>();
        Set<Property.Departed> settled = new HashSet<>();
        for (TableDef table : tables) {
            if (!catalog.hasRelation(table.relation())) {
                List<Property.Departed> suspects = departed.stream()
                        .filter(each -> mayBe(table, each, known))
                        .toList();
                suspects.stream().filter(each -> isBack(table, each)).forEach(settled::add);
                defaults(table).stream()
                        .filter(grant -> suspects.stream().noneMatch(each -> lacked(each, grant)))
                        .forEach(grants::add);
            }
        }
        departed.removeAll(settled);
        bounded(departed).forEach(catalog::set);
        return grants;
    }

    /** Call it before the catalog has this new rule, which the tables that are away must not get. */
    void withhold(Property.DefaultGrant rule) {
        if (Rights.applies(rule, catalog.rights().ownerOf(source.id()), source.id())) {
            for (Property.Departed each : departures()) {
                var grant = new RoleChange.SetPrivileges(
                        rule.grantee(), List.of(each.table()), List.of(rule.privilege()), true);
                catalog.set(lacking(each, each.table(), each.oid(), each.name(), List.of(grant)));
            }
        }
    }

    private List<Property.Departed> departures() {
        return catalog.properties(Property.Departed.class)
                .filter(each -> each.object() == source.id())
                .toList();
    }

    /** Oids are given in rising order, so a table that is really new comes after those that are remembered together. */
    private static List<Property.Departed> bounded(List<Property.Departed> departed) {
        int excess = departed.size() - MAX_DEPARTURES;
        if (excess <= 0) {
            return departed;
        }
        Property.Departed together = departed.get(excess);
        for (Property.Departed each : departed.subList(0, excess + 1)) {
            long oid =
                    each.database().equals(together.database()) ? Math.max(each.oid(), together.oid()) : together.oid();
            together = lacking(together, 0, oid, null, each.lacked());
        }
        return Stream.concat(Stream.of(together), departed.stream().skip(excess + 1))
                .toList();
    }

    private static Property.Departed lacking(
            Property.Departed departed,
            long table,
            long oid,
            @Nullable String name,
            List<RoleChange.SetPrivileges> more) {
        return new Property.Departed(
                departed.object(),
                table,
                departed.database(),
                oid,
                Stream.concat(departed.lacked().stream(), more.stream().filter(grant -> !lacked(departed, grant)))
                        .toList(),
                name);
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
                        .toList(),
                table.name());
    }

    /** Any table that another database had when the source came to it may be the one that departed, whenever it is published. */
    private static boolean mayBe(TableDef table, Property.Departed departed, Set<String> known) {
        String database = databaseOf(table);
        Upstream.Original original = originalOf(table);
        return isBack(table, departed)
                || (database.equals(departed.database())
                        ? departed.table() == 0 && original != null && original.oid() <= departed.oid()
                        : !known.contains(database) || isOld(original));
    }

    private static boolean isOld(Upstream.@Nullable Original original) {
        return original != null && original.lastOldOid() != null && original.oid() <= original.lastOldOid();
    }

    /** In another database, only its name tells. */
    private static boolean isBack(TableDef table, Property.Departed departed) {
        Upstream.Original original = originalOf(table);
        return table.relation() == departed.table()
                || (databaseOf(table).equals(departed.database())
                        ? departed.table() != 0 && original != null && original.oid() == departed.oid()
                        : table.name().equals(departed.name()));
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
