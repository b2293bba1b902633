package io.freshet.bench.data;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Lumen as one firm, whose every table is spread over the sources of several {@link Copy}s. Each copy has ids and regions of its own,
 * so its driver needs no other. Every view reads the union of them all.
 */
public final class Firm {
    /** Every step changes every row of it. */
    public static final String POPULAR_VIEW = "late_by_region";

    private static final int ALL_IDS = 2_000_000_000;
    private static final Pattern OF_ONE_COPY = Pattern.compile(".*_[rc]\\d\\d");
    private static final Pattern TABLE = Pattern.compile(Workload.LUMEN.tables().stream()
            .map(table -> Pattern.quote(table.qualifiedName()))
            .collect(Collectors.joining("|", "\\b(?:", ")\\b")));
    private static final Pattern REGION = Pattern.compile("'r(\\d\\d)'");
    private static final Pattern CARRIER = Pattern.compile("(?<=carrier_id = )\\d+");

    private Firm() {}

    /** Whether a view has rows of every copy. The others are of one region or carrier, so one copy's record is enough to check them. */
    public static boolean isFirmWide(String view) {
        return !OF_ONE_COPY.matcher(Copy.plain(view)).matches();
    }

    /** The plain views that stand for the tables. */
    public static List<Workload.View> unions(List<Copy> copies) {
        return Workload.LUMEN.tables().stream()
                .map(table -> new Workload.View(
                        "all_" + table.sqlName(),
                        copies.stream()
                                .map(copy -> "SELECT * FROM " + copy.table(table))
                                .collect(Collectors.joining(" UNION ALL "))))
                .toList();
    }

    /** The views of a copy's regions and carriers, and the firm-wide ones, which are the same for every copy. */
    static List<Workload.View> views(Copy copy) {
        List<Workload.View> plain = Workload.LUMEN.views();
        Set<String> own = plain.stream()
                .map(Workload.View::name)
                .filter(name -> !isFirmWide(name))
                .collect(Collectors.toSet());
        return plain.stream()
                .map(view -> new Workload.View(
                        view.name() + (own.contains(view.name()) ? copy.suffix() : ""),
                        copy.reading(own, overUnions(view.query(), copy))))
                .toList();
    }

    /** Moves a generated value into the copy's own range, if it is one that tells rows apart. */
    static int place(Copy copy, Column column, int value) {
        int before = copy.number() - 1;
        int idsOfACopy = ALL_IDS / copy.count();
        return switch (column.role()) {
            case OTHER -> value;
            case REGION -> value + before * Dice.REGIONS;
            case IDENTITY -> {
                if (value >= idsOfACopy) {
                    throw new IllegalStateException(
                            "each of " + copy.count() + " copies has only " + idsOfACopy + " ids");
                }
                yield value + before * idsOfACopy;
            }
        };
    }

    private static String overUnions(String query, Copy copy) {
        String regional = REGION.matcher(query)
                .replaceAll(
                        region -> "'" + text(copy, Column.DEPOT_REGION, Integer.parseInt(region.group(1)) - 1) + "'");
        String own =
                CARRIER.matcher(regional).replaceAll(id -> text(copy, Column.CARRIER_ID, Integer.parseInt(id.group())));
        return TABLE.matcher(own)
                .replaceAll(
                        table -> "all_" + table.group().substring(table.group().indexOf('.') + 1));
    }

    private static String text(Copy copy, Column column, int value) {
        StringBuilder text = new StringBuilder();
        copy.append(column, value, text);
        return text.toString();
    }
}
