package io.freshet.pgcatalog;

import io.freshet.core.row.RowBatch;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Knows how to fill each of the catalogs' relations that has rows. */
public final class Listings {
    private static final Map<String, List<Listing>> OF_USERS = new HashMap<>();
    private static final Map<String, List<Listing>> OF_BUILT_INS = new HashMap<>();
    private static final Image BUILT_INS = Image.ofBuiltIns();

    @FunctionalInterface
    interface Listing {
        void fill(Image image, Sheet sheet);
    }

    static {
        RelationListings.define();
        Sequence.define();
        TypeListings.define();
        RoutineListings.define();
        RoleListings.define();
        ServerListings.define();
        Comments.define();
        Dependencies.define();
        StandardListings.define();
    }

    private Listings() {}

    /** Rows for the objects that statements have made. Several relations may be named, with spaces between. */
    static void define(String relations, Listing listing) {
        add(OF_USERS, relations, listing);
    }

    /** Rows that are the same in every catalog. */
    static void defineBuiltIn(String relations, Consumer<Sheet> listing) {
        add(OF_BUILT_INS, relations, (_, sheet) -> listing.accept(sheet));
    }

    /** Rows for the catalogs' own schemas and relations too. */
    static void defineForAll(String relations, Listing listing) {
        add(OF_USERS, relations, listing);
        add(OF_BUILT_INS, relations, listing);
    }

    private static void add(Map<String, List<Listing>> listings, String relations, Listing listing) {
        for (String name : relations.split(" ", -1)) {
            listings.computeIfAbsent(SystemTables.named(name).name(), _ -> new ArrayList<>())
                    .add(listing);
        }
    }

    /** Whether {@link #rows} has nothing left to compute. */
    public static boolean isReady(Image image, String relation, BitSet columns) {
        return image.has(Contents.of(relation, columns));
    }

    /** The rows of a relation, of which only these columns are read. */
    public static List<RowBatch> rows(Image image, String relation, BitSet columns) {
        Contents key = Contents.of(relation, columns);
        return image.once(
                key,
                () -> Lists.concat(
                        BUILT_INS.once(key, () -> key.fill(BUILT_INS, OF_BUILT_INS)), key.fill(image, OF_USERS)));
    }

    /** Writing a view's query takes far longer than the rest of its row, so it is left out unless it is read. */
    private record Contents(String relation, boolean withQueries) {
        static Contents of(String relation, BitSet read) {
            return new Contents(
                    relation,
                    SystemTables.named(relation).columns().stream()
                            .anyMatch(column -> read.get(column.number() - 1)
                                    && column.name().endsWith("definition")));
        }

        List<RowBatch> fill(Image image, Map<String, List<Listing>> listings) {
            Sheet sheet = new Sheet(relation, withQueries);
            listings.getOrDefault(relation, List.of()).forEach(listing -> listing.fill(image, sheet));
            return sheet.finish();
        }
    }
}
