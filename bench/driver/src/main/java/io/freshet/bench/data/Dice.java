package io.freshet.bench.data;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Lumen's distributions. The first rows and the later traffic draw from the same ones, so the data keeps its shape. */
public final class Dice {
    public static final int REGIONS = 24;
    public static final int DEPOTS = 2000;
    public static final int HOT_CARRIER = 1;
    /** The carriers that have views of their own, and are never suspended. */
    public static final int NAMED_CARRIERS = 20;

    public static final int MAX_WEIGHT_KG = 2000;

    static final double HOT_SHARE = 0.4;
    static final int MINUTE = 60;
    static final int HOUR = 60 * MINUTE;
    static final int DAY = 24 * HOUR;

    private static final Weights TIERS = Weights.of(75, 20, 5);
    private static final Weights TRUCK_STATUSES = Weights.of(20, 65, 12, 3);
    private static final Weights SHIPMENTS_PER_ORDER = Weights.of(20, 45, 25, 10);
    private static final Weights DEPOT_RANKS = Weights.zipf(DEPOTS, 0.5);

    private final RandomGenerator random;
    private final Weights customerRanks;
    private final Weights otherCarrierRanks;
    private final List<IntArrayList> fleets;
    private int trucks;

    public Dice(long seed, int customers, int carriers) {
        random = new SplittableRandom(seed);
        customerRanks = Weights.zipf(customers, 0.8);
        otherCarrierRanks = Weights.zipf(carriers - 1, 1.0);
        fleets = Stream.generate(IntArrayList::new).limit(carriers).toList();
    }

    private Dice(long seed, Dice shapes) {
        random = new SplittableRandom(seed);
        customerRanks = shapes.customerRanks;
        otherCarrierRanks = shapes.otherCarrierRanks;
        fleets = shapes.fleets;
        trucks = shapes.trucks;
    }

    /** The same distributions, for another thread. */
    Dice withSeed(long seed) {
        return new Dice(seed, this);
    }

    public static int regionOf(int depot) {
        return (depot - 1) % REGIONS;
    }

    public RandomGenerator random() {
        return random;
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** A value from {@code least} to {@code most}, both included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** A value from {@code least} to {@code most} other than {@code current}, so that an update changes its row. */
    public int otherThan(int current, int least, int most) {
        int value = between(least, most - 1);
        return value >= current ? value + 1 : value;
    }

    public int customer() {
        return 1 + customerRanks.draw(random);
    }

    public int tier() {
        return TIERS.draw(random);
    }

    /** In cents. */
    public int amount() {
        return between(10_00, 5000_00);
    }

    public int shipmentsPerOrder() {
        return SHIPMENTS_PER_ORDER.draw(random);
    }

    public int depot() {
        return 1 + DEPOT_RANKS.draw(random);
    }

    public int carrier() {
        return carrier(HOT_SHARE);
    }

    int carrier(double hotShare) {
        return chance(hotShare) ? HOT_CARRIER : HOT_CARRIER + 1 + otherCarrierRanks.draw(random);
    }

    /** One of the carrier's own trucks 95% of the time, or else any truck. */
    public int truck(int carrier) {
        IntArrayList fleet = fleets.get(carrier - 1);
        return chance(0.95) ? fleet.getInt(random.nextInt(fleet.size())) : between(1, trucks);
    }

    void addToFleet(int carrier, int truck) {
        fleets.get(carrier - 1).add(truck);
        trucks++;
    }

    public int truckStatus() {
        return TRUCK_STATUSES.draw(random);
    }

    /** Late one time in ten. */
    public int eta(int promisedAt) {
        return chance(0.1) ? promisedAt + between(1, 3 * HOUR) : promisedAt - between(0, 10 * HOUR);
    }

    public int deliveredAt(int eta) {
        return eta + between(-30 * MINUTE, 30 * MINUTE);
    }

    public int freeKg() {
        return between(0, 50_000);
    }
}
