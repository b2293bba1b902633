package io.freshet.bench.data;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Views over Lumen's tables that need many workers, which Lumen's own don't. Each tries every open shipment against a different
 * few hundred depots as a detour, so they share no work, and each change costs every one of them as many joined rows.
 */
public final class HeavyViews {
    private static final int DEPOTS_A_VIEW = 500;
    private static final String CARRIER = " JOIN carriers.carriers c ON c.id = s.carrier_id";
    private static final String ORDER = " JOIN orders.orders o ON o.id = s.order_id";
    private static final List<String> JOINS = List.of("", CARRIER, ORDER, CARRIER + ORDER);
    private static final List<String> KINDS = List.of("s.status", "c.service", "o.priority", "c.service, o.priority");

    /** So many in a row read different sets of sources. */
    public static final int SHAPES = JOINS.size();

    private HeavyViews() {}

    public static List<Workload.View> of(Copy copy, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> new Workload.View("detours_" + number + copy.suffix(), copy.sql(query(number))))
                .toList();
    }

    private static String query(int number) {
        int firstDepot = 1 + number * 53 % (Dice.DEPOTS - DEPOTS_A_VIEW);
        String minutes = "((s.origin_depot * d.id + s.dest_depot * %d) %% 600)".formatted(number + 1);
        return """
                SELECT s.region, %1$s, count(*) AS detours, sum(s.cost * %2$s) AS cost
                FROM shipments.shipments s%3$s
                JOIN shipments.depots d ON s.eta + %2$s * interval '1 minute' <= s.promised_at
                WHERE s.status <> 'delivered' AND d.id BETWEEN %4$d AND %5$d
                GROUP BY s.region, %1$s""".formatted(
                        KINDS.get(number % SHAPES),
                        minutes,
                        JOINS.get(number % SHAPES),
                        firstDepot,
                        firstDepot + DEPOTS_A_VIEW - 1);
    }
}
