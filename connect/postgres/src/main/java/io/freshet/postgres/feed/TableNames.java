package io.freshet.postgres.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Reference;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names a source's tables, which may be of many schemas, within its one. A view whose table is gone reads whichever has its
 * name, so a name that a view has used passes only to a table that is called the same on the server. Where an earlier release did not
 * keep that, the name passes to any, and its views are {@link #lostAmong lost}.
 *
 * @param claims the present tables' first
 */
record TableNames(List<Claim> claims) {
    static final TableNames NONE = new TableNames(List.of());

    private static final String USUAL_SCHEMA = "public";

    /** In place of a name on the server that can't be told. No table has it. */
    private static final String LOST = "";

    /**
     * A name, and the table that has or had it.
     *
     * @param oid 0 if the server may have been replaced since
     * @param guessedFor the identities of the tables that had it, if what they were called on the server is not known
     */
    record Claim(
            String name, String sqlName, long oid, @Nullable List<Long> guessedFor) {
        Claim(String name, String sqlName, long oid) {
            this(name, sqlName, oid, null);
        }
    }

    /** Those of a ledger's tables, and of the earlier ones that views still name. */
    static TableNames of(TableMapping ledger, Catalog catalog, String source) {
        List<Claim> claims = new ArrayList<>();
        ledger.tables()
                .forEach(table -> claims.add(new Claim(
                        table.table().name(),
                        table.published().sqlName(),
                        table.published().oid())));
        if (ledger.formerNames() == null) {
            return withNamesInViews(claims, catalog, source);
        }
        if (!ledger.formerNames().isEmpty()) {
            Set<String> used = namesInViews(catalog, source);
            ledger.formerNames().stream()
                    .filter(claim -> used.contains(claim.name()))
                    // Release 0.3.0 guessed the usual schema.
                    .map(claim ->
                            claim.guessedFor() == null ? claim : new Claim(claim.name(), LOST, 0, claim.guessedFor()))
                    .forEach(claims::add);
        }
        return new TableNames(claims);
    }

    /** For a log that has no ledger: those that the catalog tells of. */
    static TableNames of(Catalog catalog, SourceDef source, Layout layout) {
        List<TableDef> known = catalog.tablesOf(source.name());
        LostSchemas lost = new LostSchemas(source, known, layout);
        List<Claim> claims = new ArrayList<>();
        for (TableDef table : known) {
            Upstream.Original original = table.original();
            claims.add(Optional.ofNullable(table.sqlName())
                    .or(() -> lost.namesakeOf(table).map(Layout.Table::sqlName))
                    .map(sqlName -> new Claim(table.name(), sqlName, original == null ? 0 : original.oid()))
                    .orElseGet(() -> new Claim(table.name(), LOST, 0, List.of(table.relation()))));
        }
        return withNamesInViews(claims, catalog, source.name());
    }

    /** With those of tables that are gone or renamed. */
    private static TableNames withNamesInViews(List<Claim> present, Catalog catalog, String source) {
        Map<String, Claim> claims = new LinkedHashMap<>();
        present.forEach(claim -> claims.put(claim.name(), claim));
        Map<String, List<Long>> gone = new LinkedHashMap<>();
        referencesTo(catalog, source).forEach(reference -> {
            if (reference.sqlName() != null) {
                claims.putIfAbsent(reference.name(), new Claim(reference.name(), reference.sqlName(), 0));
            } else if (catalog.tableOfRelation(reference.relation()).isEmpty()) {
                gone.computeIfAbsent(reference.name(), _ -> new ArrayList<>()).add(reference.relation());
            }
        });
        gone.forEach((name, relations) -> claims.putIfAbsent(name, new Claim(name, LOST, 0, relations)));
        return new TableNames(List.copyOf(claims.values()));
    }

    private static Set<String> namesInViews(Catalog catalog, String source) {
        return referencesTo(catalog, source).map(Reference::name).collect(Collectors.toSet());
    }

    private static Stream<Reference> referencesTo(Catalog catalog, String source) {
        return Stream.concat(catalog.views().stream(), catalog.replacements().drafts().stream())
                .filter(view -> view.sources().contains(source))
                .map(ViewDef::meanings)
                .flatMap(List::stream)
                .filter(reference -> reference.schema().equals(source) && reference.lost() == null);
    }

    /** For a server whose oids may mean other tables. */
    TableNames withoutOids() {
        return new TableNames(claims.stream()
                .map(claim -> new Claim(claim.name(), claim.sqlName(), 0, claim.guessedFor()))
                .toList());
    }

    /** The names that can pass only to a table that is called the same on the server. */
    Set<String> claimed() {
        return claims.stream()
                .filter(claim -> claim.guessedFor() == null)
                .map(Claim::name)
                .collect(Collectors.toSet());
    }

    /** Whether one of these takes the name of a table that is not recognized. */
    boolean passesLostName(Layout layout) {
        Set<String> given = Set.copyOf(giveTo(layout).values());
        return claims.stream().anyMatch(claim -> claim.sqlName().equals(LOST) && given.contains(claim.name()));
    }

    /** The identities of tables that are gone, whose names these have taken, though they may be of another schema. */
    Stream<Long> lostAmong(List<Followed> tables) {
        Map<String, String> sqlNames = tables.stream()
                .collect(Collectors.toMap(
                        table -> table.table().name(),
                        table -> table.published().sqlName()));
        Set<Long> present =
                tables.stream().map(table -> table.table().relation()).collect(Collectors.toSet());
        return claims.stream()
                .filter(claim ->
                        !sqlNames.getOrDefault(claim.name(), claim.sqlName()).equals(claim.sqlName()))
                .flatMap(claim -> Stream.ofNullable(claim.guessedFor()).flatMap(List::stream))
                .filter(relation -> !present.contains(relation));
    }

    /** The identity of the one table that had this name, if it can't be told what that was called on the server. */
    Optional<Long> lostHolderOf(String name) {
        List<Long> holders = claims.stream()
                .filter(claim -> claim.guessedFor() != null && claim.name().equals(name))
                .flatMap(claim -> Stream.ofNullable(claim.guessedFor()).flatMap(List::stream))
                .distinct()
                .toList();
        return holders.stream().filter(_ -> holders.size() == 1).findFirst();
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
            if (claim.guessedFor() == null) {
                owners.put(claim.name(), claim.oid());
            }
        }
        Map<String, Long> namesakes =
                layout.tables().stream().collect(Collectors.groupingBy(Layout.Table::name, Collectors.counting()));
        Map<Long, String> names = new HashMap<>();
        for (Layout.Table table : layout.tables()) {
            if (bySqlName.containsKey(table.sqlName())) {
                names.put(table.oid(), bySqlName.get(table.sqlName()));
            }
        }
        Set<String> taken = new HashSet<>(names.values());
        for (Layout.Table table : layout.tables().stream()
                .sorted(Comparator.comparing(each -> !each.schema().equals(USUAL_SCHEMA)))
                .toList()) {
            boolean plain = table.schema().equals(USUAL_SCHEMA) || namesakes.getOrDefault(table.name(), 0L) == 1;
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

    static String longer(Layout.Table table, String name) {
        return table.schema() + "_" + name;
    }
}
