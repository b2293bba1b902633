package io.freshet.postgres.feed;

import io.freshet.plan.Catalog;
import io.freshet.plan.Reference;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.postgres.server.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names a source's tables, which may be of many schemas, within its one. A view whose table is gone reads whichever has its
 * name, so a name that a view has used passes only to a table that is called the same on the server.
 *
 * @param claims the present tables' first
 * @param familiar names that an earlier release gave to tables, and didn't say to which
 */
record TableNames(List<Claim> claims, Set<String> familiar) {
    static final TableNames NONE = new TableNames(List.of(), Set.of());

    private static final String USUAL_SCHEMA = "public";

    /** @param oid 0 if the server may have been replaced since */
    record Claim(String name, String sqlName, long oid) {}

    /** Those of a ledger's tables, and of the earlier ones that views still name. */
    static TableNames of(Ledger ledger, Catalog catalog, String source) {
        List<Claim> claims = new ArrayList<>();
        ledger.tables()
                .forEach(table -> claims.add(new Claim(
                        table.table().name(),
                        table.published().sqlName(),
                        table.published().oid())));
        if (ledger.formerNames() != null && !ledger.formerNames().isEmpty()) {
            Set<String> used = Stream.concat(catalog.views().stream(), catalog.replacements().drafts().stream())
                    .filter(view -> view.sources().contains(source))
                    .map(ViewDef::meanings)
                    .flatMap(List::stream)
                    .filter(reference -> reference.schema().equals(source))
                    .map(Reference::name)
                    .collect(Collectors.toSet());
            ledger.formerNames().stream()
                    .filter(claim -> used.contains(claim.name()))
                    .forEach(claims::add);
        }
        return new TableNames(claims, Set.of());
    }

    /** For a server whose oids may mean other tables, and a log that may have no ledger of these. */
    TableNames withoutOids(List<TableDef> known) {
        List<Claim> all = new ArrayList<>();
        claims.forEach(claim -> all.add(new Claim(claim.name(), claim.sqlName(), 0)));
        Set<String> unclaimed = new HashSet<>();
        for (TableDef table : claims.isEmpty() ? known : List.<TableDef>of()) {
            String sqlName = table.upstream() == null ? null : table.upstream().sqlName();
            if (sqlName == null) {
                unclaimed.add(table.name());
            } else {
                all.add(new Claim(table.name(), sqlName, 0));
            }
        }
        return new TableNames(all, unclaimed);
    }

    /** The claims that are left once these names have been given. */
    List<Claim> besides(Set<String> given) {
        return claims.stream().filter(claim -> !given.contains(claim.name())).toList();
    }

    /** Each table's name, by its oid. */
    Map<Long, String> giveTo(Layout layout) {
        Map<String, String> bySqlName = new HashMap<>();
        Map<String, Long> owners = new HashMap<>();
        for (Claim claim : claims) {
            bySqlName.putIfAbsent(claim.sqlName(), claim.name());
            owners.put(claim.name(), claim.oid());
        }
        Map<String, Long> namesakes =
                layout.tables().stream().collect(Collectors.groupingBy(Layout.Table::name, Collectors.counting()));
        Map<Long, String> names = new HashMap<>();
        for (Layout.Table table : layout.tables()) {
            String longer = longer(table, table.name());
            if (bySqlName.containsKey(table.sqlName())) {
                names.put(table.oid(), bySqlName.get(table.sqlName()));
            } else if (familiar.contains(longer)
                    && !owners.containsKey(longer)
                    && !namesakes.containsKey(longer)
                    && !names.containsValue(longer)) {
                names.put(table.oid(), longer);
            }
        }
        Set<String> taken = new HashSet<>(names.values());
        for (Layout.Table table : layout.tables().stream()
                .sorted(Comparator.comparing(each -> !each.schema().equals(USUAL_SCHEMA)))
                .toList()) {
            boolean plain = table.schema().equals(USUAL_SCHEMA)
                    || namesakes.getOrDefault(table.name(), 0L) == 1
                    || familiar.contains(table.name());
            names.computeIfAbsent(
                    table.oid(),
                    oid -> Stream.iterate(
                                    plain ? table.name() : longer(table, table.name()), name -> longer(table, name))
                            .filter(name -> oid.equals(owners.getOrDefault(name, oid)) && taken.add(name))
                            .findFirst()
                            .orElseThrow());
        }
        return names;
    }

    private static String longer(Layout.Table table, String name) {
        return table.schema() + "_" + name;
    }
}
