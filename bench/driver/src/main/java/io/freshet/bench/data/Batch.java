package io.freshet.bench.data;

/**
 * The booked shipments of a big transaction. Their ids and their cost tell them from all others, and the traffic doesn't know
 * them, so a batch of any size takes none of the driver's memory.
 *
 * <p>Read its pieces, on any threads, before the traffic begins.
 */
public final class Batch {
    public static final int MOST_ROWS = 1_000_000_000;
    public static final int FIRST_ID = 1_000_000_001;

    private static final int LEAST_COST = 1_000_000;

    /** True of these rows and no others. No index serves it. */
    public static final String CONDITION = "cost >= " + LEAST_COST;

    private static final int PIECE_ROWS = 50_000;

    private final LumenData data;
    private final long seed;
    private final int rows;

    /** From now on the traffic deletes none of the orders that the batch may belong to. */
    public Batch(LumenData data, long seed, int rows) {
        this.data = data;
        this.seed = seed;
        this.rows = rows;
        data.keepEveryOtherOrder();
    }

    public int pieces() {
        return Math.ceilDiv(rows, PIECE_ROWS);
    }

    /** In COPY's text format. */
    public String piece(int number) {
        Dice dice = data.dice().withSeed(31 * seed + number + 1);
        StringBuilder lines = new StringBuilder();
        for (int index = number * PIECE_ROWS; index < Math.min(rows, (number + 1) * PIECE_ROWS); index++) {
            int[] row = data.drawShipment(dice, FIRST_ID + index, data.drawKeptOrder(dice), Status.BOOKED);
            row[Column.SHIPMENT_COST.index()] += 100 * LEAST_COST;
            Table.SHIPMENTS.appendLine(row, lines);
        }
        return lines.toString();
    }
}
