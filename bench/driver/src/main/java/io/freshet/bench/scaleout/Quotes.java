package io.freshet.bench.scaleout;

import io.freshet.bench.data.Dice;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A heavy join and aggregate, its rows, and its right answer. Every shipment is priced at each of its carrier's rates
 * that can take it. Neither table is small enough to copy to every worker, and carriers are drawn as in Lumen, so one
 * value of the join's key has 40% of the work.
 */
final class Quotes {
    static final String SHIPMENTS = HotJoin.SOURCE + ".shipments";
    static final String RATES = HotJoin.SOURCE + ".rates";
    static final String TABLES = """
            CREATE TABLE %s (id integer PRIMARY KEY, carrier_id integer NOT NULL, weight_kg integer NOT NULL);
            CREATE TABLE %s (id integer PRIMARY KEY, carrier_id integer NOT NULL, max_kg integer NOT NULL, cents_a_kg integer NOT NULL)
            """.formatted(SHIPMENTS, RATES);
    static final String VIEW = """
            CREATE MATERIALIZED VIEW quotes AS
            SELECT s.carrier_id, count(*) AS offers, sum(s.weight_kg * r.cents_a_kg) AS cents
            FROM %s s JOIN %s r ON r.carrier_id = s.carrier_id AND s.weight_kg <= r.max_kg
            GROUP BY s.carrier_id
            """.formatted(SHIPMENTS, RATES);

    private static final int CARRIERS = 5000;
    private static final int RATES_A_CARRIER = 200;
    private static final int MOST_CENTS_A_KG = 500;
    private static final int REWEIGHT_STEP = 701;

    /** A row of the view. */
    record Totals(long offers, long cents) {}

    private final RandomGenerator random;
    private final int[] carrierOf;
    private final int[] weightOf;
    private final int[] maxKgOf;
    private final int[] centsOf;

    Quotes(long seed, int shipments) {
        Dice dice = new Dice(seed, 1, CARRIERS);
        random = new SplittableRandom(seed);
        carrierOf = IntStream.range(0, shipments).map(_ -> dice.carrier()).toArray();
        weightOf = random.ints(shipments, 1, Dice.MAX_WEIGHT_KG + 1).toArray();
        maxKgOf = random.ints(rates(), 1, Dice.MAX_WEIGHT_KG + 1).toArray();
        centsOf = random.ints(rates(), 1, MOST_CENTS_A_KG).toArray();
    }

    int shipments() {
        return carrierOf.length;
    }

    static int rates() {
        return CARRIERS * RATES_A_CARRIER;
    }

    String shipmentLine(int id) {
        return id + "\t" + carrierOf[id] + "\t" + weightOf[id] + "\n";
    }

    String rateLine(int id) {
        return id + "\t" + (1 + id / RATES_A_CARRIER) + "\t" + maxKgOf[id] + "\t" + centsOf[id] + "\n";
    }

    /** Changes the weights of some shipments here, and gives the statement that does the same. */
    String reweighSome(int count) {
        return reweigh() + " WHERE id IN ("
                + random.ints(count, 0, shipments())
                        .distinct()
                        .mapToObj(id -> Integer.toString(reweigh(id)))
                        .collect(Collectors.joining(","))
                + ")";
    }

    String reweighAll() {
        IntStream.range(0, shipments()).forEach(this::reweigh);
        return reweigh();
    }

    /** The view's rows by carrier, worked out the plain way. */
    Map<Integer, Totals> recompute() {
        long[] offers = new long[CARRIERS + 1];
        long[] cents = new long[CARRIERS + 1];
        for (int id = 0; id < shipments(); id++) {
            int carrier = carrierOf[id];
            for (int rate = (carrier - 1) * RATES_A_CARRIER; rate < carrier * RATES_A_CARRIER; rate++) {
                if (weightOf[id] <= maxKgOf[rate]) {
                    offers[carrier]++;
                    cents[carrier] += (long) weightOf[id] * centsOf[rate];
                }
            }
        }
        Map<Integer, Totals> rows = new TreeMap<>();
        IntStream.rangeClosed(1, CARRIERS)
                .filter(carrier -> offers[carrier] > 0)
                .forEach(carrier -> rows.put(carrier, new Totals(offers[carrier], cents[carrier])));
        return rows;
    }

    private int reweigh(int id) {
        weightOf[id] = (weightOf[id] + REWEIGHT_STEP) % Dice.MAX_WEIGHT_KG + 1;
        return id;
    }

    private static String reweigh() {
        return "UPDATE %s SET weight_kg = (weight_kg + %d) %% %d + 1"
                .formatted(SHIPMENTS, REWEIGHT_STEP, Dice.MAX_WEIGHT_KG);
    }
}
