package io.freshet.bench.data;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The contents of Chorus's tables: 2.7 million rows at scale 1. The traffic adds rows of the same kinds. */
public final class ChorusData extends Dataset {
    /** The state of a play that is still going, and of a payment that is pending. The other two states are final. */
    public static final int OPEN = 0;

    public static final int COUNTRIES = 20;
    public static final int GENRES = 12;
    public static final int LABELS = 200;
    public static final int PLANS = 4;
    public static final int MAX_SECONDS = 480;

    private static final double OPEN_SHARE = 0.1;
    private static final Weights COUNTRY_RANKS = Weights.zipf(COUNTRIES, 0.8);
    private static final Weights GENRE_RANKS = Weights.zipf(GENRES, 0.7);
    private static final Weights DEVICES = Weights.of(55, 20, 10, 10, 5);
    private static final Weights PLAN_SHARES = Weights.of(50, 30, 15, 5);
    private static final Weights METHODS = Weights.of(60, 25, 10, 5);
    private static final Weights STARS = Weights.of(8, 7, 15, 30, 40);

    private final RandomGenerator random;
    private final Weights trackRanks;
    private final Weights listenerRanks;

    private ChorusData(long seed, int tracks, int listeners) {
        super(Workload.CHORUS);
        random = new SplittableRandom(seed);
        trackRanks = Weights.zipf(tracks, 0.9);
        listenerRanks = Weights.zipf(listeners, 0.5);
    }

    public static ChorusData generate(long seed, double scale) {
        int tracks = scaled(300_000, scale, 200);
        int listeners = scaled(200_000, scale, 200);
        ChorusData data = new ChorusData(seed, tracks, listeners);
        data.addLibrary(scaled(20_000, scale, 20), tracks);
        data.addListeners(listeners);
        for (int i = scaled(1_500_000, scale, 2000); i > 0; i--) {
            data.addPlay(data.firstState(), data.random.nextInt(Dice.DAY));
        }
        for (int i = scaled(400_000, scale, 1000); i > 0; i--) {
            data.addPayment(data.firstState());
        }
        for (int i = scaled(300_000, scale, 500); i > 0; i--) {
            data.addRating();
        }
        return data;
    }

    public RandomGenerator random() {
        return random;
    }

    /** Adds a play and returns its slot. */
    public int addPlay(int state, int startedAt) {
        Rows plays = rows(Table.PLAYS);
        int listener = listenerRanks.draw(random);
        int country = rows(Table.LISTENERS).get(listener, Column.LISTENER_COUNTRY);
        int seconds = state == OPEN ? 0 : secondsPlayed();
        int track = 1 + trackRanks.draw(random);
        return plays.add(plays.nextId(), listener + 1, track, DEVICES.draw(random), country, state, seconds, startedAt);
    }

    /** Adds a payment and returns its slot. */
    public int addPayment(int state) {
        Rows payments = rows(Table.PAYMENTS);
        int listener = 1 + random.nextInt(rows(Table.LISTENERS).slots());
        return payments.add(payments.nextId(), listener, random.nextInt(499, 2000), METHODS.draw(random), state);
    }

    /** Adds a rating and returns its slot. */
    public int addRating() {
        Rows ratings = rows(Table.RATINGS);
        return ratings.add(
                ratings.nextId(), 1 + listenerRanks.draw(random), 1 + trackRanks.draw(random), 1 + STARS.draw(random));
    }

    /** One play in five is skipped, and as many payments are refused. */
    public int finalState() {
        return random.nextInt(5) == 0 ? 2 : 1;
    }

    public int secondsPlayed() {
        return random.nextInt(1, MAX_SECONDS);
    }

    private int firstState() {
        return random.nextDouble() < OPEN_SHARE ? OPEN : finalState();
    }

    private void addLibrary(int artistCount, int trackCount) {
        Rows artists = rows(Table.ARTISTS);
        for (int id = 1; id <= artistCount; id++) {
            artists.add(id, id, random.nextInt(LABELS), COUNTRY_RANKS.draw(random));
        }
        Weights artistRanks = Weights.zipf(artistCount, 0.6);
        for (int id = 1; id <= trackCount; id++) {
            rows(Table.TRACKS)
                    .add(
                            id,
                            1 + artistRanks.draw(random),
                            GENRE_RANKS.draw(random),
                            random.nextInt(60, MAX_SECONDS),
                            random.nextInt(6) == 0 ? 1 : 0,
                            random.nextInt(1970, 2027));
        }
    }

    private void addListeners(int count) {
        for (int id = 1; id <= count; id++) {
            rows(Table.LISTENERS).add(id, COUNTRY_RANKS.draw(random), PLAN_SHARES.draw(random), random.nextInt(14, 80));
        }
    }
}
